# A node without Pebble's marker file deleted its tables

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** Pebble created a new store in such a directory.

**Fix.** The node refuses the directory. It was fixed with [the damaged manifest](storage-damaged-manifest.md).

**Test.** `TestDamagedFileStopsNodeOrIsHarmless`, for `marker.*`.
