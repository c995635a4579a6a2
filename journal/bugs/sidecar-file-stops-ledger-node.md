# A NAS's metadata file stopped a ledger node

Found by a model tester, who added foreign entries to every directory of a stopped cluster. No node started:
`parsing format major version: strconv.ParseUint: parsing "024@SynoEAStream"`.

**Cause.** Pebble keeps values in the names of marker files, and finds those by a prefix. A copy through a NAS or a desktop adds
`NAME@SynoEAStream` or `NAME:Zone.Identifier` beside each file, and that has the same prefix.

**Fix.** The file system that Pebble gets lists only names of portable characters.

**Test.** `TestOpenIgnoresForeignEntries`.
