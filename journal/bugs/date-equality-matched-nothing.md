# A filter for one day matched nothing

**Found by** a review of ordinary requests, made by a model.

**Symptom.** `{"$created_at": "2027-01-10"}` returned no memory of that day, and `{"$created_at": "banana"}` was accepted. With `$ne` or `$nin`, both matched
every memory, so a delete by such a filter also removed the day that it was meant to keep.

**Cause.** Only range operators checked their operands. An equality compared a string with an instant, and values of different types never match.

**Fix.** The parser converts each operand of `$created_at` and `$updated_at` to the period that it names. `$eq`, `$ne`, `$in` and `$nin` test membership in those periods.
Any other operand gets 400, also a day that the calendar lacks. Ranges keep their documented meaning, in which a period orders before its instants.

**A second gain.** A range with a day compared text, so it formatted the date of every memory. It is now a binary search, like a range with a timestamp.
With 200,000 memories and no match, a search took 22.5 to 24.5 ms of CPU in 0.4.0 and takes 0.6 to 1.0 ms (three concurrent runs on a busy machine).

**Test.** `crates/model/tests/filter` compares random conditions with a reference that tests prefixes of the formatted date, and counts the values that a condition decodes.
