# An import precedes every other write and every erase

## Problem

An import on a replica that lacked an erase survived that erase. Once old tombstones are dropped, such an import could also return a memory that was deleted before the erase. The flag bytes of the entry header and of the row are full, and the imports of older releases must stay visible.

## Options

Hiding must be monotonic. Compaction and index merges remove the content of a hidden entry, so no later entry may make it live again. That is hard only when an add and an import share an id, as after an export that is imported across a partition.

| Option | Result |
|---|---|
| A flag in the top bit of `creation`, tested on the generation's earliest entry | Not monotonic. An erase hides the import and its update, a merge drops their content, and an earlier add that followed the erase then makes that update the live winner. |
| `creation` 0 for imports, in the generation of adds | Monotonic, but the erase then hides an add that followed it, which breaks W6. |
| A flag that counts on the winner or on any update | Monotonic, but it needs another sibling role, and still loses that add if the import was updated. |
| The erase's time as the generation of a later add | The repeat of an add would undo the erase. |
| **`creation` 0 for imports, and a higher generation for adds** | Chosen. |

The first four were rejected by constructing the history, and were not built.

## Decision

- An import stores `creation` 0, which its updates inherit. `is_erased` is unchanged, and so are the layouts of entries, rows and index slots. The entry's own time is the complement of its revision.
- An add has generation 1 ms, and an import 0. So an add beats an import and its updates as a whole, as a put does. The gap leaves room for the successors of lost imports, which are 1 ns apart.
- A repeated add that meets a lower generation joins it, so it undoes no update that its replica holds.
- ETags and traces show both generations as 0.

This also ended four known faults: the text of an add mixed with the metadata of an import, the report then named the live text, an import with `replaces` undid the embedding of an add, and a purge changed the `created_at` of an id that three regions had imported.

**A wrong guess.** The first version left the generation in the ETag. The simulator's T2 checker failed at once, because two attempts of one add can have different generations.

## Cost

- An update of an imported copy now loses to the concurrent add of that id, and is reported. Before, they merged.
- An updated import keeps the default `created_at` of the attempt that the update read, which need not be the earliest.
- A row page predicts an add's creation from its revision, so the row of an import takes up to 8 more bytes (computed).
- An add from release 0.4.0 has generation 0. An erase before it can hide it, if a replica that lacks both imports its id after the upgrade. That needs a partition that lasts across the upgrade.

## Tests

`an_erase_hides_a_later_import_of_a_cut_off_region_and_its_update` and `an_erased_import_does_not_hide_the_add_that_followed_the_erase` in the simulator, and `test_erase_hides_later_import_of_cut_off_region` on real processes. Of 1,500 new seeds, one failed, without an import: a repair took a peer's compacted range for an erase, and a trace then [named the next erase](../docs/known-issues.md).
