# Gaps in the guards of the identity commands

Found by a model tester. Through a symbolic link, `sign` signed two drafts of one number, and `pin` needed no digest. `certificate issue`
wrote some files and then failed, and could not use a configuration whose certificate had expired.

**Cause.** The guards looked at paths instead of files, files were renamed one by one, and finding the manifest loaded the whole identity.

**Fix.** `sign` keeps its record beside the key's real file, under a lock, as `key create` now has too. `pin` reads the file. `issue` writes
every temporary file before the first rename, and reads only the configuration's manifest.

**Cost.** The directory of the key's real file must be writable.

**Test.** `identity.txtar` and `TestWriteSyncedFilesWritesNoneAfterAFailure`.
