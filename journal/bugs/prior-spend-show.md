# `prior-spend show` left no record, and printed a lower value

Found by a model tester who followed the privacy officer's page.

**No access record.** A statement's read is recorded, but that of the entries was not, although they name the person's hospitals and
studies. It now writes the same record first. `priorspend.txtar` checks it.

**Twelve digits.** The manual confirms an entry by correcting it "to its present value". For a value with more digits, such as one from
`pomona privacy cost --json`, the printed text could be lower. The correction then replaced the true value, and each later import of the
hospital's file was a conflict. An entry is now printed as a text that parses to its units: `TestPrintedEntryParsesToTheSameUnits`.
