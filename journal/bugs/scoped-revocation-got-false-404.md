# A scoped admin was told that its key did not exist

**Found by** an independent tester, which is a model, during a partition.

**Symptom.** The revocation of a key got a final 404 on a replica that had not received the key.

**Cause.** That replica cannot check the scope of the key, and treated it like a key of another scope.

**Fix.** An unknown id with valid check digits gets `behind_token`, so clients try the other replicas.

**Cost.** The id of a key that a restore has lost gets that refusal too.

**Test.** `test_a_scoped_admin_can_retry_the_revocation_of_an_unreplicated_key` in `tools/regressions/security/test_request_guards.py`.
