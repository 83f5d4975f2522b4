# A write was both acknowledged and declared lost

**Found by** the simulator, in seed 17116014 on 3dd7ccfd. The scenario for it then found the third and worst case.

**How it showed.** A bit flip destroyed the only copy of a write while its origin's stream to the peer stalled. The client got a receipt, and then `session_write_lost`.

**Causes.** All three need a corruption and its repair within the 2 s for which a write waits for its second copy.

| Order of events | Fix |
|---|---|
| The peer answers that it has no copy while one is in transit to it. | A member neither refuses nor ends a round of its search while one of its streams has sent the entry and the receiver has not reported it. |
| The peer refuses, then receives the entry from the frame cache and confirms it. The result of the search is reused for 3 s. | A search starts again whenever the peers that report the entry change. |
| The loss is declared first. The peer then confirms a late copy, or **the compacted range that replaces the entry**. In the latter case a write without any copy was acknowledged. | A write with an entry in a loss record gets `replication_timeout`, so its client repeats it. |

**The checker missed the third case,** because W1 accepted any compacted range as a second copy. It now demands a whole copy of a frame that a loss record names. The planted bug `lost-write-acknowledged` shows that.

**Rejected.**

- Emptying the frame cache at the declaration was the first guess for the third case. Its test still failed, which exposed the confirmed range. It would also discard a copy that can still be recovered.
- Waiting for every entry that the frame cache has can deadlock: the stream stops at an earlier corrupt entry, whose repair needs the result of the later search.
- Letting the peer drop the frames in transit when it refuses destroys the last intact copy.

**Tests.** `an_entry_in_transit_is_not_declared_lost`, `a_refusal_does_not_count_after_its_sender_has_received_the_entry` and `an_entry_that_is_declared_lost_is_not_acknowledged_afterwards` in the simulator. Each fails without its own fix.
