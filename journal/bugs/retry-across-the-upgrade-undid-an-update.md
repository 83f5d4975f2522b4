# The retry of an add across the upgrade undid an update or an erase

**Found by** upgrading real processes of 0.4.0 one region at a time, as the runbook says.

**How it showed.** An add reached a region on 0.4.0, where the memory was then patched or erased, and its retry reached an upgraded region. After the upgrade the patch was lost with either kind of key, and the erased memory was back with an opaque key (T3).

**Cause.** 0.4.0 gives adds and imports the generation 0. [An add now has a greater one](../import-generations.md), so the retry won as a whole.

| Option | Why not |
|---|---|
| Keep the generation 0 until all members are upgraded | The members learn that at different times, so the mismatch only moves. |
| Read the generation 0 as that of an add | An import of 0.4.0 would undo the updates of its repeat (W6). |
| **The generation 0 equals both that of an add and that of an import** | Chosen. |

**Fix.** A new import never stores 0, and 0 equals each initial generation without a horizon. A replica that holds a version joins its generation, so a cycle needs three concurrent creations of one id: one by 0.4.0, an add and an import.

**Test.** `a_generation_of_format_4_merges_with_an_add_and_with_an_import`. On real processes, 3 of the cases across the upgrade failed before the fix, and none after it. They cover both directions, both kinds of key and imports.
