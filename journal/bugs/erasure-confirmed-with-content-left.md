# `compact --wait` confirmed an erasure that had left content

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** The command exited with 0 while files had the erased text. That happened after a patch on a lagging member, with replicas of 0.2.0, and after a killed `restore replica`.

**Cause.** Each member purged as soon as it alone held the target. A member that lacked the erase still accepted updates, which store the whole text, and these reached members that were confirmed.
Release 0.2.0 writes no merging updates, and the command did not check the release. Nothing but another restore removed `restore.partial`.

**Fix.** The members go through the steps together. All hold the first target, then all hold what any held at that point, and then all purge.
The command starts again after a restart or an addition, and confirms no release before 0.3.0. One failed member leaves all unconfirmed. `serve` removes `restore.partial` while it holds the lock of the directory.
At first a removed replica among the URLs made all members wait for it, which a second tester found. The command now skips removed names.

**Cost.** A cut-off member delays the purge of the others until `--wait-timeout`. `compact` without `--wait` still purges at once. A restart of one member makes all purge again.

**Test.** `tools/regressions/erasure/test_erasure_confirmation.py`. It has mock members for release 0.2.0, the restart and the addition, so the fix has not run against a build of 0.2.0.
The black-box check no longer excuses a dead value that a later update has only copied.
