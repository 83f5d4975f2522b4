# A cluster audit and two TLS checks accepted too much

**Found by** independent testers, models, on real processes of release 0.3.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `audit --cluster` passed without a new member. | It followed a running audit, which had listed the members at its start. | A member that was added meanwhile counts as skipped. | `test_cluster_audit_fails_without_added_member` |
| After a rotation, no client could connect. | A reload checked only the replica's name. | A certificate must keep the host of an `https://` URL. | `test_certificate_without_host_is_not_loaded` |
| The peer port accepted TLS 1.2. | It shared the versions of the client port. | It accepts only TLS 1.3. | `test_peer_port_refuses_tls_1_2` |

Requiring the host always was rejected, because a replica behind a TLS proxy could then never rotate its certificate.

**Cost.** An audit must be repeated after an addition.
