# An oversized line ended `import --skip-invalid`

**Found by** an independent tester, which is a model, with variants of an import file.

**Symptom.** The import stopped at a line of over 32 MiB.

**Cause.** The reader reported the line as an error of the whole input.

**Fix.** The reader passes it on as an invalid line, and then discards its remainder.

**Cost.** None.

**Test.** The second test of `tools/regressions/commands/test_large_command_inputs.py`.
