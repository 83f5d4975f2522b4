# An alert about requests fired for a stopped replica

**Found by** an independent reviewer, which is a model, on release 0.3.0.

**Symptom.** Ten errors in the last 5 s of a replica fired `RecallstoreRequestsFailing` 3.5 minutes later.

**Cause.** `irate` compares the last two samples of its range, however old they are.

**Fix.** The rule also requires a current sample.

**Cost.** A failed scrape restarts the 2 minutes of the alert.

**Test.** `test_errors_just_before_a_stop_fire_no_alert_about_requests` in `tools/console/tests/test_prometheus.py`.
