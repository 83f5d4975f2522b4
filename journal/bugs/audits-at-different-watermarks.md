# A membership test compared audits at different watermarks

**Found by** a reviewer, which is a model, by reading.

**Symptom.** `replacing_members_and_restarting_all_in_turn_fails_no_request` could see different digests on correct replicas.

**Cause.** The test waited for equal watermarks once. A hedged attempt can be committed after the last acknowledgement, and so between two audits.

**Fix.** The audits are repeated until the watermarks are equal before and after them. Each must now also be clean. The tests of the format fixtures use the same check after their purge.

**Cost.** One more status request for each replica.

**Test.** That test. The failure was not reproduced.
