# The test harness could fill the host's disk

- **Found by:** An independent tester, which is a model.
- **Symptom:** `LoopDisk.fill_free_space` filled the file system of the test machine.
- **Cause:** It ran on a thread from before the mount namespace, which saw the bare mount point. Unlike the other faults, it did not verify the device.
- **Fix:** It verifies that its file is on the loop device.
- **Test:** `test_unmounted_disk_is_not_filled` in `tools/blackbox/tests/test_disk_faults.py`.
