# The full size: 400 million memories

## The questions that one machine cannot answer

The largest run so far held 12.5 million memories. The full size needs 6 TB of disk and 750 GiB of RAM for its six copies.

1. **Does one cluster of 64 shards load and hold 400 million memories of 3 million assistants,** with the product's own boundaries and heavy-tailed sizes, in 96 MiB plus 320 B for each memory?
2. **Does it serve the peak for ten minutes within the limits,** and where does the time go when nearly every assistant is cold?
3. **Does the rebuild of 30 million vectors keep their ids,** and what do callers notice?
4. **Does a revocation reach 384 machines in 2 s?**
5. **What do a kill, a pause and the loss of a region cost at that size,** at what rate does the cluster fail, and does it recover unaided?

The smallest cluster that answers them has 384 machines with one core, because a machine has 25 GB of disk.
