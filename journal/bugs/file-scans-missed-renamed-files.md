# Scans of data files read a renamed file as empty

**Found by** an independent reviewer, which is a model, by reading.

**Symptom.** A test could conclude that no file has an erased text, although one had it.

**Cause.** A replica renames and removes files while a test reads its directory. The scan treated a file that had disappeared as empty, and had not listed its new name.

**Fix.** The scan starts again when a listed file disappears.

**Cost.** A scan can read the directory several times.

**Test.** The erasure tests use these scans. No test forces the race.
