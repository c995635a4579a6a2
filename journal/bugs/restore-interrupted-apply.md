# A `restore apply` that was killed near its end could not be repeated

Found by a model tester. The repeated command said "already initialized", and a cluster of such nodes never served.

**Cause.** The groups were committed before the placement was written, and a restored catalog has no other copy of it.

**Fix.** The layout and the placement precede the commit. A record in the data directory stays unfinished until the last step; until then the command can
be repeated, and the node refuses to start. It costs nothing.

**Test.** `TestInterruptedImportCanBeRepeated`.
