# A node that was cut off made `status` advise a restore

- **Found by:** a model tester, twice.
- **How it showed:** With two of five nodes cut off, about one `status` in four said that no group had a leader and advised `pomona restore`, while rounds ran. A standby of the previous version,
  which the members refuse after an upgrade, made `status --wait` say the same until its timeout.
- **Cause:** The command printed one node's view. Such a node sees what the last survivor of a lost ledger would.
- **Fix:** If an answer lacks a node or a leader, the library also asks each running node that no answer has reached, and returns the answer with the most leaders. A node that another answer reaches
  is *cut off*: the report advises neither a restore nor an excuse for it, and `node excuse` refuses it. `GetReadiness` carries the mark of an isolated node, and the library then asks up to five others.
- **Rejected:** Asking every node, which makes a status quadratic in their number. Taking any response at a node's address as a sign of that node, because its replacement may have the same address. That counts only when no time is left to ask it.
- **Cost:** With a silent node, `status` takes about 3 s instead of 1.5 s. An operator who is cut off together with a minority still sees that side alone, and the advice stays conditional on lost disks.
- **Tests:** `TestStatusAndReadinessComeFromTheSideWithAQuorum`, `TestAdviceForAGroupWithoutALeader`.
