# `Recall-Shard` named the child for an answer of its parent

**Found by** an independent tester, a model, in the [growth check](../growth-check.md).

**Symptom.** A search of both halves of `s` had `Recall-Shard: s1` and one `watermark`. The Python client assigns a watermark to the shard of that header, so it would not compare this one with what it requires of `s0`.

**Cause.** The header was chosen when the response was sent, and an activation had followed the read's snapshot. The token was right, because it takes its shard from that snapshot.

**Fix.** A response with a token names the shard of that token. The shard at the request's arrival would be simpler, but could give the parent's id to a child's watermark, which has entries that the sibling never receives.

**Test.** `a_read_that_an_activation_overtakes_names_the_parent` in `crates/cli/tests/cluster/splits.rs`.
