# A full temporary directory hung a restore

A model tester found it, also in version 4. With under about 4 kB free in `TMPDIR`, `restore prepare` and `backup verify` printed nothing, never ended, and ignored SIGTERM.

Pebble's goroutine blocks for good after it has reported a fatal error. The scratch store was opened on the goroutine that should have received that report. It is now opened beside it, as a node's stores are.

Test: `TestFullScratchDirectoryFailsTheCommand`.
