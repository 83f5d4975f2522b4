# mem0's locators are spread over 64 assistants

## Problem

mem0 gets, updates and deletes by id alone, so the adapter keeps a locator for each memory. All locators of a collection were one assistant. A shard split cannot divide an assistant, so one shard took two writes for every add of the collection.

## Options

| Option | Why not |
|---|---|
| The partition in the id | mem0 chooses the ids, and returns them to callers. |
| No locators, and a filter on `$id` over the prefix | Each get would scan the collection on every shard. |
| 256 or more assistants | An insert writes one batch for each assistant that its ids hash to, twice. |

None of these was built. The choice is `locators/NN`, where NN is the CRC-32 of the id modulo 64, which Python and Rust both have.

## Cost

These are counted from the code.

- An insert of n memories makes up to 2 x min(n, 64) locator writes instead of 2. An add of one memory is unchanged.
- Old locators stay in `locators`. A lookup that misses reads that too, which every insert does once for each id, and so does a delete.
- Clients of 0.4.0 do not find the new locators.
- The default boundary of a split does not aim at the locators, so they move apart only when a boundary falls among them.

## Tests

`test_locators_are_spread_over_assistants` and `test_locators_of_release_0_4_0_are_read_and_removed`. `test_export_derives_only_missing_mem0_locators` compares the hash of the command with that of the adapter.
