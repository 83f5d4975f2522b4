# Searches among equal embeddings

## Problem

Ties order by id, and the bound of a copy is above its score, so a search had to read every copy of a vector that reached its last hit. Among 30,000 copies it took 20 times as long as among distinct vectors.
An earlier shortcut trusted an unkeyed hash, and was removed because collisions can be constructed (`bugs/hash-collision-hid-result.md`).

## Options

| Option | Outcome |
|---|---|
| BLAKE3 of each embedding | Not built. It is estimated at over 1 µs for each write on each replica, and needs 128 bits against a birthday attack, where the slot has 64. |
| A key that is stored with the cluster | Not built. The index would depend on a secret, and on its rotation. |
| Learn at query time which slots are equal | Not built. Each cold search would still read all copies. |
| **SipHash with a random key for each process** | Chosen. |

The key needs no storage, because unequal hashes prove nothing: records of an earlier process cost one more batch of reads. The hash replaces the unkeyed one in the slot, and is never sent to a client.
An audit cannot recompute it, and so no longer compares a hash of the embedding. It still compares the code and its two factors. A rebuilt run no longer has the same bytes as the original.
That was overlooked for the simulator, whose fingerprint covers its files and then differed between processes. It now selects a fixed key.
With that key, audits do compare the hash, so the simulator and the index's model test check every stored one.

A search remembers the scores of the hashes from its second batch on, so one that ends after its first batch builds no table. A candidate with a known score is decided by its id.
After 128 such candidates, one pass over the groups with that bound drops the other copies without heap operations. That part was not measured by itself.

## Measurements

A search among 30,000 copies took 16.5 to 17.6 ms of CPU in 0.4.0 with LTO, and takes 2.4 to 2.6 ms without LTO (three runs each, at the same time, on a busy machine).
The test with 3,000 copies reads under 50 entries instead of 3,000.

A hybrid search combines the hash with the keyword score. Vectors that differ only below the code's precision are all read too.
