# A loss was listed with zero bytes as its names

- **Found by:** An independent tester, which is a model, in a test of the fix for a corrupt last entry.
- **Symptom:** A lost last delete whose end was zeroed was listed under an assistant of zero bytes, instead of as unknown writes that may include deletes.
- **Cause:** `from_corrupt_entry` accepts names that no checksum confirms.
- **Fix:** An assistant name that ends with a zero byte is illegible, unless the checksum confirms it. A first version lacked that exception, although such a name is valid.
- **Cost:** None.
- **Test:** `tools/regressions/repair/test_zeroed_loss_name.py`.
