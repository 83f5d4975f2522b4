# Python 3.13 refused the documented CA

**Found by** an independent tester, which is a model, on release 0.3.0.

**Symptom.** After the procedure in `docs/security.md`, Python 3.13 and 3.14 failed with "CA cert does not include key usage extension".

**Cause.** Those versions verify strictly by default, and the `openssl` command added no key usage. The CA of `cluster init` has one.

**Fix.** The command adds the extension. Turning strict verification off in the client would have left other clients failing.

**Cost.** A CA that was made with the earlier command must be replaced before such a client can connect.

**Test.** `tools/regressions/security/test_documented_certificates.py` runs the document's commands.
