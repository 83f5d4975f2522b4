# One memory with many patched keys broke all backups

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** After two regions had each patched 1,500 keys of one memory, `backup create` panicked on every replica.

**Cause.** The temporary records of the verifier stored the size of the field revisions in 16 bits, which hold 2,730 keys.

**Fix.** The size is a `usize`.

**Cost.** Six more bytes of temporary space for each entry.

**Test.** The first test of `tools/regressions/commands/test_large_command_inputs.py`.
