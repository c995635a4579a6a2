# `pomona init --manifest` bypassed the checks of `publish` and `pin`

Found by a model tester. Repeating `init` with a manifest that `publish` had refused put it into force, and a charged round was lost.

**Cause.** `init` wrote the manifest to every machine's directory without any check.

**Fix.** A manifest that is later than the directory's must pass the checks of `pin`, and `pin` treats that file as a server's.

**Cost.** If the directory has missed such a manifest, pin it there with `--in-force` first.

**Test.** `identity.txtar`.
