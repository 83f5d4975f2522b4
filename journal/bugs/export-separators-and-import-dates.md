# Exports had raw line separators, and imports a wrong date

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** httpx's `iter_lines` split an exported memory at U+2028. A memory that was imported with only `created_at` was listed as the newest.

**Cause.** JSON allows these characters unescaped. An import had the default dates of any other write.

**Fix.** An export escapes the three characters that Unicode also counts as line ends. The `updated_at` of an import defaults to its `created_at`. Its fingerprint is unchanged, so a repeat after an upgrade is the same version.

**Cost.** Three more passes over each exported line.

**Test.** `test_export_has_one_unicode_line_for_each_record` in `tools/regressions/security/test_protocol_limits.py`, and `test_updated_at_defaults_to_created_at` in `test_import_lines.py`.
