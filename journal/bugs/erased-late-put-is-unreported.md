# The losses to an erased late put had no report

- **Found by:** The simulator, with seed 2,637, and an independent tester, which is a model, on real processes.
- **Symptom:** A late put whose key preceded an erase hid a later import and the update of its embedding, and no conflict named them.
- **Cause:** The put had arrived superseded in all fields, so it never counted as the next write, and the erase preceded the import.
- **Fix:** Such a put counts as the next write for generation 0, unless its erase hides that too. No other generation can be below a put and have a later creation. The reports are then those of a late put without an erase, so an import that the put's replica held is not concurrent and has none.
- **Checkers:** The simulator's C5 requires these reports, until compaction removes that erase.
- **A correct report that a checker refused:** An independent checker of histories on 12 replicas, which a model wrote, flagged one such report, because it never counts a late write as the next one. The import and the put had not seen each other. A read returned the import until the put arrived, and none did afterwards. A replay of those three writes loses the import with and without this fix, and only the fix reports it.
- **Cost:** One more pass over the history of an added or imported memory.
- **Test:** The last test of `tools/regressions/conflicts/test_erased_late_put_reports.py`, and `an_import_after_an_erase_and_its_update_lose_to_an_erased_put` in the simulator's `conflict_reports.rs`.
