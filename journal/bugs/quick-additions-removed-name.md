# Two quick additions removed a name for good

**Found by** an independent reviewer, a model, and then shown on real processes.

**How it showed.** A different addition of a name that had just been acknowledged got 200 instead of 412, and the two entries removed the name.

**Cause.** A committed change was applied only at the next tick.

**Fix.** The member routes first apply the committed changes, and a replica checks and commits one addition at a time. Additions on replicas that lack each other's entry still remove the name (M1).

**Cost.** Concurrent additions on one replica wait for each other.

**Test.** `test_conflicting_addition_of_acknowledged_name_is_refused`.
