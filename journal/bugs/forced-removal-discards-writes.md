# A forced removal silently discarded acknowledged writes

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** A cut-off region acknowledged writes, was removed with mode `force`, and returned with intact disks. The writes never arrived, nothing reported that, and the command advised deleting the directories.

**Cause.** No member links to a removed replica.

**Fix, in part.** A member's refusal says how many entries it holds of each removed replica. The removed one logs the difference, and names it in its errors. The command says what `force` discards,
and a runbook returns the writes through a backup. A second tester showed that such a backup can remove all remaining members, so `restore replica` refuses a forced removal of a listed member.

**Remains.** The writes do not arrive by themselves. The region must acknowledge them (W4) and cannot learn of its removal. Afterwards M3 forbids the link:
a removal must also exclude a stolen machine, and such a replica's updates can carry erased text. For the same reason, members store no loss that it claims.

**Cost.** A greeting grows by up to 32 entry counts. `restore replica` refuses a backup with a forced removal of a listed member.

**Test.** `test_removed_region_reports_its_writes_and_a_backup_recovers_them`. `test_write_of_forcibly_removed_region_arrives_or_is_reported` is expected to fail.
