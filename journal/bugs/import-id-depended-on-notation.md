# An import duplicated a line after `1.0` was rewritten as `1`

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A file without ids was imported, passed through a tool that rewrites whole numbers, and imported again. Its lines with such a number were stored twice.
- **Cause:** The derived id hashed the notation of a number, and a replica compared it too.
- **Fix:** `normalize_metadata` writes a whole number below 2^53 as an integer. If that changes a line's hash, the command first traces the id that older releases derived, and keeps it if it was ever written.
- **Failed attempt:** At first, one replica's 404 counted as never written, so an independent tester duplicated an unchanged line of 0.3.0 in a partition. The import now stops if two members are unreached, because an acknowledged write has two copies.
- **Cost:** One more request for each line that has no id and such a number, and that refusal. The metadata of a line without an id is parsed three times.
- **Limit:** A rewritten line does not show which of its integers were floats, so it cannot find the id that an older release derived. An older release cannot find the new ids. A connected replica can still lack what an older release has just imported. The changelog has the upgrade step.
- **Test:** The first three tests of `tools/regressions/test_import_lines.py`.
