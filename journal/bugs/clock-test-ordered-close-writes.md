# A clock test ordered writes that were milliseconds apart

**Found by** an independent reviewer, which is a model, by reading.

**Symptom.** `test_region_with_wrong_clocks_does_not_affect_the_other` could fail on correct replicas.

**Cause.** It required an order of three writes across a partition, directly after a restart. C6 orders only writes that are more than a message's delay apart, and a lag of 170 ms had been measured.

**Fix.** Before each write, the test waits until that replica's clock has passed the previous writer's. It also requires a skew below the checker's 250 ms.

**Cost.** Two short waits.

**Test.** That test.
