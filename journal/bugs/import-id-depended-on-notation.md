# An import duplicates a line after `1.0` was rewritten as `1`

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A file without ids is imported, passed through a tool that rewrites whole numbers, and imported again. Its lines with such a number are stored twice.
- **Cause:** The derived id hashes the notation of a number.
- **First failed attempt:** The id hashed `1.0` as `1`, unless a trace found the id that 0.3.0 had derived. A cut-off replica's 404 then duplicated an unchanged line, or returned an erased one.
- **Second failed attempt:** The import also stopped if two members were unreached. That refused new files in a cut-off region, and the duplicate remained until a replica had noticed the partition. An independent tester showed both, and both were undone.
- **Open:** Without a read, an id is a function of its line. Release 0.3.0 stored different ids for the two notations, so no such function gives both lines one id and also keeps the id of each unchanged line.
- **Test:** `test_line_with_rewritten_number_is_not_duplicated` in `tools/regressions/test_import_lines.py`, which is expected to fail. The next test pins the ids of 0.3.0.
