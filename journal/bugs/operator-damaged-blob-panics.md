# A damaged blob file made a node panic

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** Pebble panics when a read meets such a file.

**Fix.** That panic becomes the storage error, which stops the node. It was fixed with [the damaged manifest](storage-damaged-manifest.md).

**Test.** `TestDamagedFileStopsNodeOrIsHarmless`, for `*.blob`.
