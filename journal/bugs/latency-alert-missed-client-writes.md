# The latency alert missed the clients' puts and deletes

- **Found by:** A reviewer, which is a model, on the unreleased 0.4.0.
- **Symptom:** `RecallstoreRequestsSlow` did not cover the unconditional puts and the deletes of the bundled clients.
- **Cause:** The [fix for load balancers](load-balancer-repeat-hid-commit.md) sends them as batches of one. The alert leaves out `batch`, because a large one is slow on a healthy replica.
- **Fix:** A replica counts a batch of one as its operation. That also covers the Python client's updates, which were always batches.
- **Cost:** One that is refused before its body is parsed still counts as `batch`, as all do on a replica of 0.3.0.
- **Test:** `tools/regressions/writes/test_request_labels.py`.
