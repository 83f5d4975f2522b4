# A burst of searches closed a link

**Found by** an independent tester, a model, on real processes of commit 3a624cd5.

**How it showed.** An idle replica got one search with 500 keywords on each of thousands of connections at once. Meanwhile its only peer took small writes, which needed its acknowledgement.
The machine was overloaded, so the table has the slowest write of each burst, and c88518b9 as a control.

| Build | Connections | Slowest write on the peer, s | Closed links |
|---|---:|---|---:|
| c88518b9, with links on the peer threads | 4,000 | 0.04 to 0.06 | 0 |
| 3a624cd5, at the same time | 4,000 | 0.40 to 1.11 | 0 |
| 3a624cd5, with two loops | 6,000 | 0.84 to 2.03, which got 504 | 1 |
| The fix, with two loops | 6,000 | 0.08 to 0.16 | 0 |

**Cause.** A connection [on the request loop](../commit-path-cost.md) checked for spare capacity only when that loop polled it. So its first message after the start of a burst waited for the whole queue.
Admission did not bound that queue, because it allows a burst, and admits a request before its body arrives.

**Fix.** One task on the peer threads checks the loop every 100 ms. If it has no spare capacity, each connection's supervisor takes the connection's future out of a shared slot, without the loop's help.

**Failed attempt.** At first each connection had a timer for the end of the spare capacity. Its slowest write took 0.08 s, but an idle replica with eleven peers slept 313 times a second instead of 274, and took 15% more CPU.

**Cost.** That replica sleeps 10 more times a second, and takes about 1% more CPU. The cost under load was not measured. The start of a burst can still delay a link by 200 ms.

**Test.** `a_connection_leaves_a_loop_that_is_suddenly_blocked` in `crates/server/src/peer/placement.rs`.
