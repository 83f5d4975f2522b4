# An import duplicated a line after `1.0` was rewritten as `1`

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A file without ids was imported, passed through a tool that rewrites whole numbers, and imported again. Its lines with such a number were stored twice.
- **Cause:** The derived id hashed the notation of a number, and a replica compared it too.
- **Fix:** `normalize_metadata` writes a whole number below 2^53 as an integer. If that changes a line's hash, the command first traces the id that older releases derived, and keeps it if it was ever written.
- **Cost:** One more request for each line that has no id and such a number. The metadata of a line without an id is parsed three times.
- **Limit:** A rewritten line does not show which of its integers were floats, so it cannot find the id that an older release derived. An older release cannot find the new ids. The changelog has the upgrade step.
- **Test:** The first two tests of `tools/regressions/test_import_lines.py`.
