# A put in transit undid a later update of its session

- **Symptom:** A token named a put with an unknown outcome. No member had it, so an update was acknowledged. The put then arrived on a replica that lacked the update, and replaced it.
- **Cause:** The wait for all members preceded the update's commit, so it could not exclude a later arrival.
- **Fix:** [The update is confirmed](../confirmed-updates.md) once all members hold it, and is applied again if the put came first.
- **Test:** `test_put_in_transit_undoes_no_update_of_its_session` in `tools/regressions/sessions/test_unresolved_puts.py`.
