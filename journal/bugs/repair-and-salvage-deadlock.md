# A repair and a salvage waited for each other

- **Found by:** The simulator, with seed 6,012,656.
- **Symptom:** Neither of two replicas with corrupt logs became ready.
- **Cause:** The repair could use its peer's skip or header only with the superseder, which was in that peer's salvage files, behind a gap. The missing entry was in the damaged segment, and a stream stopped at any corrupt entry of its range, even an earlier one or one of another origin. Release 0.3.0 has both waits.
- **Fix:** `read_damaged_span` reads that range entry by entry. It passes the corrupt entries that the repair has located, and ships their replacements once they are known.
- **Rejected:** Fetching the dependencies of a rejected skip would not cover a header, which names no superseder.
- **Cost:** Until the repair ends, each read of a stream in that range makes one system call for each entry of about 1 MiB of the log.
- **Test:** The three scenarios that call `recover_from_repair_and_salvage` in `tools/simulator/tests/simulator/repairs.rs`.
