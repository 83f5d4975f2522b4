# A replica started on the data of the other child

**Found by** an independent tester, a model, on real processes.

**Symptom.** A member of `s1` whose `replica.toml` still named `s` was given a data directory of `s0`. It started as `s0`, stayed `catching_up`, and reconnected to a member of `s0` ten times a second. No message named the cause. No wrong answer was seen, because that member closed each link.

**Cause.** The start compared the log's shard only with `[shard]`, and a parent matches both children.

**Fix.** It also fails if an activation in the log lists the replica in another child, with the message for any other shard's data.

**Open.** A member that was added during or after the split is in no plan. Its `[shard]` normally names its child, so the older check applies.

**Test.** `the_data_of_the_other_child_is_refused_although_the_files_name_the_parent` in `crates/cli/tests/cluster/splits.rs`.
