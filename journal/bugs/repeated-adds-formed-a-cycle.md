# The repeats of an add formed a cycle in the order of versions

**Found by** reading the code, and then on real processes without any fault.

**How it showed.** A client added a memory with an opaque key, put that id, and repeated the add across several checkpoints. A replica then aborted with `no entry found for key` in the search for conflicts. Two runs with partitions aborted too, in the lookup of a conflict's rows.

**Cause.** [The order of generations](../overlapping-generations.md) is transitive only if an anchor is taken by a replica that holds no version of the id. A repeat below a put or delete took a new anchor although it created nothing.
Three repeats had the numbers n, n + 1 and n + 2, of which only the adjacent ones are equal. Two sufficed if a delete or an erase lay between their horizons.

**Fix.** Such a repeat takes a constant generation that is below all others and equals none. The rows of a history are looked up by entry id, because an erase is no version of the memory, and the two maps with generations as keys tolerate a miss.

**A wrong guess.** The first fix used the generation of an add without a horizon. That equals each anchored one before the first horizon, but not its neighbor after it, so two concurrent creations could still close a cycle.

**Why the simulator missed it.** Its model compares with the same type, and a replica writes a repeat only if it lacks the earlier attempts or has compacted them. T3 now requires a transitive order at each add.

**Test.** `the_repeats_of_an_add_below_a_put_stay_ordered_across_checkpoints` in the simulator.
