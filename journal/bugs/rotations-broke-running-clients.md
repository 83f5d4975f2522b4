# Rotations broke running clients

**Found by** an independent tester, a model, on real processes.

**Symptom.** After the token key was replaced, every call of a session got `invalid_token`. After the CA was replaced, Python clients and MCP servers could open no connection.

**Cause.** The clients kept a refused token, and read the CA file only once.

**Fix.** A call that ends with `invalid_token` discards the parts that it sent. It is not repeated silently, because the next read can miss the session's earlier writes. Each new connection checks the CA file, and keeps the previous certificates while that is unusable.

**Cost.** One check of the file for each connection.

**Tests.** `tools/regressions/security/test_rotations.py`.
