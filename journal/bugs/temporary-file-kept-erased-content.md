# The temporary file of a failed merge kept erased content

**Found by** an independent tester, which is a model, by failing chosen system calls.

**Symptom.** After `EIO` from both the sync and the removal of the output of an index merge, `compact --wait` confirmed an erasure while that file had the metadata.

**Cause.** A purge removed orphaned runs only by their final names. Only a start removed temporary files.

**Fix.** The last step of a purge removes the staged segments, and the staged index runs whose range no job has claimed.

**Cost.** One more listing of `log/` for each purge.

**Test.** `test_the_temporary_files_of_failed_jobs_are_erased` in `tools/regressions/erasure/test_erasure_confirmation.py`.
