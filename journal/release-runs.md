# The large runs of release 0.5.0

## The questions that one machine cannot answer

The earlier runs used different development builds. Since then, backlogs have got deadlines, writes slow down when compaction lags, the token merge is no longer quadratic, and a profile-guided build exists.

1. **What does an operation cost on [twelve machines](two-shards-on-twelve-machines.md), with and without the profile?** The target is 160 µs, and the last run took 213. Which rate stays within the limits?
2. **Do ten shards now meet the limits at [ten times the rate](ten-times-the-rate.md),** with the hot assistant, and through a kill, a pause, a lost region and the replay?
3. **Where do the callers' milliseconds go in that run?** Their search p50 was 14 ms, where the replicas measured 0.1 ms and the generators' own delay was 0.1 ms. The rest is either the virtual network or the wait in a replica's socket.
   So each generator now also times TCP handshakes with its region's replicas, which only the two kernels and the network take part in.
4. **Are load and bytes within 20% of the mean after a [growth](growth-under-load.md)?** The last run's samples ended too early to show that.
5. **Do [fewer hedges](small-clients.md) make many small clients cheaper** when the data does not fit in RAM?

The full size is not repeated, because it costs 330 core-hours and none of these changes concerns its nearly idle replicas.
