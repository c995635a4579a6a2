# Idle trustees lost the ledger when its nodes were replaced

Found by a model tester. After all three nodes were replaced while no round ran, no trustee could reach the ledger.

**Cause.** A client learned addresses only from the leader hints of its own calls. The client that polls the manifest got none, and started again from
the configured addresses every 30 s, so even a busy process would have stopped following revocations.

**Fix.** An answer to `GetManifest` names the five newest active nodes. All clients of a process that started with the same addresses share them, and try
them after the nodes that they already know.

**Cost.** One header in each poll. The addresses are not saved, so one configured address must still work at a start.

**Test.** `TestIdleClientFollowsNodesThatAnotherOfItsProcessHasLearned`.
