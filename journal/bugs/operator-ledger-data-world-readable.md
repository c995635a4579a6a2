# Every local user could read a ledger node's data

Found by a model tester. With umask 022, a data directory on a volume had mode 0755.

**Cause.** Pebble created the directory with its default mode.

**Fix.** `ledger init`, `restore apply` and `ledger run` create it with mode 0700, and remove others' access to an existing one.
On another user's volume, whose mode they cannot change, they remove that access from its entries instead.

**Cost.** A node refuses a directory that is shared like `/tmp`.

**Test.** `TestRestrictDirectory`, `TestRestrictDirectoryOnAVolumeOfAnotherUser` and `init.txtar`.
