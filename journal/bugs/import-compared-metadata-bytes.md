# An import skipped an id's last line after a reformatted line

**Found by** an independent tester, a model, on real processes of the unreleased 0.4.0.

**How it showed.** A tool removed the spaces from an imported line's metadata, and a new version was appended. The import reported it as different and kept the old text.

**Cause.** The replica compared metadata by value, but the command hashed its bytes.

**Fix.** Both use `normalize_metadata`.

**Cost.** The command parses the metadata of each line once more. The time was not measured.

**Test.** `tools/regressions/commands/test_reformatted_import.py`.
