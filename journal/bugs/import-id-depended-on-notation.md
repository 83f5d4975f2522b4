# An import duplicates a line after `1.0` was rewritten as `1`

- **Found by:** An independent tester, which is a model, on release 0.3.0.
- **Symptom:** A file without ids is imported, passed through a tool that rewrites whole numbers, and imported again. Its lines with such a number are stored twice.
- **Cause:** The derived id hashes the notation of a number.
- **First failed attempt:** The id hashed `1.0` as `1`, unless a trace found the id that 0.3.0 had derived. A cut-off replica's 404 then duplicated an unchanged line, or returned an erased one.
- **Second failed attempt:** The import also stopped if two members were unreached. That refused new files in a cut-off region, and the duplicate remained until a replica had noticed the partition. An independent tester showed both, and both were undone.
- **Open:** Without a read, an id is a function of its line. Release 0.3.0 stored different ids for the two notations, so no such function gives both lines one id and also keeps the id of each unchanged line.
- **Two more options, not built:** Hashing `1.0` as `1` from now on would make a job that regularly imports one unchanged file duplicate those lines after the upgrade, and return the deleted ones. That harms a documented use to help an undocumented one.
  Sending the old id as an alias, which the replica checks in the same commit, needs no read. But equal lines are numbered: of the lines `1.0` and `1`, the first would get the old id of the second, whose alias then finds it, so a new import would lose a line. It also cannot cover `--overwrite`.
- **Third failed attempt:** Hashing `1.0` as `1` without a read was [built later](../single-fault-answers.md), and returned a deleted line.
- **Test:** `test_line_with_rewritten_number_is_not_duplicated` in `tools/regressions/commands/test_import_lines.py`, which is expected to fail. The next test pins the ids of 0.3.0.
