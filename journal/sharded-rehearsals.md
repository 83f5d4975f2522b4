# Rehearsals of the sharded runs

The run at the full size needs 384 machines for most of an hour, so a fault of its tools or a wrong size is expensive. Each part was therefore tried at a smaller scale first.

## The questions that one machine cannot answer

1. **Does a shard of the full size fit its machines?** That run gives each replica one core, 2,003 MiB, 6.25 million memories and a disk of its own. How long does the load take, how much disk does it need,
   and does the shard then serve its 64th of the peak through faults? Two such shards need 12 disks and page caches, and a real partition. This machine has one disk with 37 GB free.
2. **What breaks when a hundred machines start together?** On one machine, 96 processes share their cores, their clock and a network without delay or TLS for clients, so the start, the gossip
   and the spread of a revocation say little.
3. **What do forwarding and 1,000 connections to each replica cost there?** Both are paid in packets and TLS, which loopback hides.
