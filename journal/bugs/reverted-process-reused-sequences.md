# A process that was reverted with its RAM reused sequences

**Found by** an independent reviewer, a model, and then shown on a real process that a tracer reverted.

**How it showed.** The replica acknowledged writes that no peer ever received, and differed from its peers for good.

**Cause.** An incarnation is new only at a start. The reverted process drew sequences again, and took its peers' vectors, which covered the earlier entries, for second copies.

**Fix.** A link's first heartbeat names the last heartbeat that its sender received before. If the replica never sent that one, or the vector has own entries that it lacks, it closes all links and exits.
It marks its log as filling. If it has unconfirmed entries, it marks the log as diverged instead, and no start accepts that.
Comparing only sequences was rejected, because writes that arrive before the first new link can fill the gap. An exit alone was rejected, because the next start would recover those entries.

**Remains.** A peer that has restarted or been cut off since the snapshot has no evidence, unless it holds more entries. To the process, that equals a pause. So no rule can act on the reversion alone, and two ways remain. Neither was built.
A hypervisor's generation id would show it, but the `vmgenid` device has no attribute to read, and only a real snapshot could test its event.
A process could also take a new incarnation whenever it has lost all links. It would then have to withhold the entries that it committed before it noticed, although they are visible and later entries build on them.

**Cost.** A reverted replica with writes in flight needs a refill from an empty disk. A member can stop another with a false heartbeat.

**Test.** `tools/regressions/membership/test_reverted_process.py`, whose second test is expected to fail, and `crates/replica/tests/fuzz/reversion.rs`.
