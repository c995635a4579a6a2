# A receipt below an empty mount point was lost

Found by a model tester. A withdrawal succeeded while the storage of `receipt_directory` was not mounted. The storage returned and hid the receipt,
and a restore undid the withdrawal without a warning.

**Cause.** A caller created any missing directory. A node remembered its directory only in its data directory, and so forgot it with a replaced disk.

**Fix.** Whoever uses a configured `receipt_directory` leaves a marker beside the manifest file. With a marker, a missing subdirectory is not created
again, and the call fails as for any receipt that is not stored. A withdrawal still takes effect.

**What no fix can detect.** At the first use on a machine, an empty mount point is a new directory like any other. `prepare` misses the party, unless the
storage has its earlier receipts. So the answering node now copies the receipt of each successful withdrawal, which is lost only if both are. A failed copy
is only logged, and one that hangs is awaited for 1 s. Enrollments are not copied, because that would put every import on the nodes' disks.

**Cost.** After a loss of the storage, or a cleanup that removes empty directories, the party's subdirectory must be created by hand.

**Test.** `TestWithdrawalFailsWhileTheCallersReceiptStorageIsUnmounted`, `TestEmptiedNodeWritesNoReceiptBelowAnEmptyMountPoint`,
`TestRestoreKeepsAWithdrawalWhoseCallersReceiptIsHidden` and `TestWriteCopyReturnsWhileTheStorageHangs`.
`TestNewMachineRefusesAnEmptyMountPoint` is expected to fail.
