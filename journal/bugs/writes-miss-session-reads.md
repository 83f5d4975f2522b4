# Writes did not wait for all that their session had read

**Found by** independent testers, which are models, on real processes.

**Symptom.** After a change of replica, an update, import or delete by filter got 200 and had no effect, or got 412 for a current ETag.

**Cause.** A token did not record added or imported memories, exported versions, the other sources of a traced memory, or the removals behind a list. It silently dropped all but 24 origins. Deletes by filter and most imports did not check its reads.

**Fix.** Reads record all of these, and those writes wait for them. A view keeps the last delete or erase of each origin, and for filters the last put or update. Beyond 48 origins, a token omits the finished ones and stores the time of that; its updates then wait until all members agree on every finished origin. `Recall-Read-For-Update` applies the same wait to a read.

**Undone.** A scan of a prefix first recorded its whole watermark, because it skips an erased assistant after a compaction. Another tenant's unreplicated write then blocked the session's updates. The scan now also visits each empty assistant that has a record which some member may lack. While a member is down, that costs one read for each assistant that was emptied since.

**A put that dropped its session's embedding.** Only a replica that holds a client embedding can refuse a put without one. A token now lists hashes of the last 16 memories to which its session gave one, in up to 130 characters, and such a put of one of them waits for the session's writes. A tester found that the erase of another assistant emptied this list, so each item now has a hash of its assistant.
A flag or a Bloom filter would cover all memories, but a cut-off region would then refuse the valid puts of every session that writes both kinds (W4). The Rust client can drop the list of a concurrent request, and a replica of 0.3.0 drops any.

**No token is exact in general.** While region B is cut off, let a session put any subset of n ids with embeddings in region A, and the others without.
Once n exceeds the bits of a token, two subsets give the same token, and some id is in only one of them. The session now puts that id in B without an embedding. B has the same state and request in both histories, so it gives one answer.
A refusal denies a valid put in a cut-off region in one history (W4), and an acknowledgement replaces the embedding in the other. Keeping that embedding after the heal would pair it with another text.

**The choice.** Release 0.4.0 forgot the oldest item, and so chose the wrong acknowledgement. A full list is now widened instead: first to all ids of an assistant that has several items, and then to all memories. So it chooses the refusal, and only for a session that mixes both kinds of embeddings and whose reads and updates that region refuses anyway.
The Rust client now keeps a concurrent request's token until the others cover its list, which the widening makes likely. 

**An embedding that the session had only read.** A put dropped that too. Making every put without an embedding wait for the session's reads would refuse valid puts in a cut-off region. So a get, list or search now adds a returned memory to the same list, if it has a client embedding that some member may lack, and a put of a listed memory waits for the session's reads as well.
The list is emptied once all members hold the session's writes and reads. An export adds nothing to it. A put whose session never saw the embedding is a concurrent write, and the loser is reported. The test is `test_put_without_embedding_is_refused_after_its_session_read_one`.

**Cost.** After a failover, more requests wait or get `behind_token`. A token can have about 1,400 characters of reads while a member is unreachable.

**Tests.** `tools/regressions/sessions/test_session_reads.py`, and `an_update_waits_for_reads_from_more_origins_than_a_token_lists` in the simulator, whose `c2_supersession.rs` now requires that the replica of an update held what its session saw.
