# An earlier erase hid a recovered add

**Found by** the simulator, in seeds 18008426 and 18013919. No release had the bug.

**How it showed.** An add that followed an erase was lost and then recovered. The loss left the list, but the memory stayed absent.

**Cause.** The recovery wrote its update in the generation of the repair's delete. The earliest creation in a generation is compared with the erase, and the delete that replaces an add has the timestamp 1.

**Fix.** The update starts the next generation if the delete's creation is below its own. No client can have updated the absent memory, so nothing has to merge with it.

**Cost.** None.

**Test.** `test_recovered_add_is_not_hidden_by_earlier_erase` in `tools/regressions/repair/test_loss_repair.py`.
