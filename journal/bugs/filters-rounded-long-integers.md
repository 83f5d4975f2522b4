# Filters rounded integers beyond 64 bits

**Found by** an independent tester, which is a model, through the HTTP API.

**Symptom.** A delete by the filter `{"iccid": 89014103211118510720}` also removed the memories with the next two numbers.

**Cause.** A number was its nearest f64 and a remainder, which was zero outside the range of 64-bit integers.

**Fix.** From 2^53 on, the digits of the literal break the tie between equal f64 values. So `1e30` still equals a 1 with 30 zeros.
Smaller fractions remain f64 values, because programs print one float with different numbers of digits.

**Cost.** Decoding a number of at least 2^53 allocates. A float of that size equals the integer that its digits spell, and no longer the one that it rounds to.

**Test.** `tools/regressions/search/test_filter_numbers.py` compares four operators with decimal arithmetic.
