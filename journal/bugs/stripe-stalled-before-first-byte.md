# A stripe that stalled before its first byte blocked its link without a timeout

- **Found by:** An independent tester, which is a model, with a proxy that stalled one of the eight stripes of a heal just after its handshake.
- **Symptom:** The link's bulk channel delivered nothing more. If the receiver had no other source, the check for a stalled source closed the link after 10 s. Otherwise it changed its source and converged, and the blocked link was still open, without a warning, when the run ended 35 s later.
- **Cause:** The read timeout of a stripe starts at its first byte, because a dialer can drop its stripes unused. The bulk connection's reader waited for the referenced message without any timeout.
- **Fix:** That wait fails, which closes the link, if no connection is reading the stripe after 10 s. A plain timeout would also end a long message that is arriving slowly.
- **Cost:** One timer for each striped message, which has at least 128 KiB.
- **Test:** `peer::stripes::tests::a_reference_to_a_stripe_that_never_starts_times_out` in `crates/server`.
