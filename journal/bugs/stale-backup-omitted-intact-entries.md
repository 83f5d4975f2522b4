# A lone survivor's backup omitted the entries after a corrupt one

**Found by** an independent tester, a model, on real processes of release 0.3.0.

**How it showed.** With one corrupt byte, `backup create --allow-stale` succeeded with 9 of 200 memories. If the entry was flushed, it always failed.

**Cause.** The backup copied only the log, without the salvage files, and only a repair with all members could pass a corrupt entry.

**Fix.** A salvaging replica refuses a plain stale backup. If its repair fails, the command reads the log and the salvage files, and writes a skip and a loss record for each gap. The replica itself declares nothing, because a member with a copy may return. A stale backup also accepts a bare winner, which the restored cluster replaces.

**Failed attempt.** The first version preferred any damaged replica, and so saved nothing from one with read errors beside healthy peers. Now only a salvaging one is preferred, as `test_stale_backup_uses_intact_replica` checks.

**Cost.** Such a backup reads the log twice.

**Test.** `test_backup_of_lone_survivor_has_all_intact_entries` in `tools/regressions/repair/test_damage_with_member_down.py`.
