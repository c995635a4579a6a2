# The access log, and salted digests

## Problem

Both faults were reproduced at 47448c2. A hospital that imported a token could read the names of that patient's studies and
withdraw the patient, and nothing recorded it. The audit log, which every hospital reads, had three unsalted digests of
patients, and 131,072 guesses found the patient of a small transaction.

## Salts

| Option | Result |
| --- | --- |
| The receiving node salts the request's digest | A retry at another node gets another digest, and is a conflict. |
| A random salt in each opening command | 16 more bytes in each command, and a second stored value, because the chained record must not contain it. |
| Remove the digests from the hospitals' view | The record's hash, which the next record contains, confirms a guess equally well. |
| **One secret key for each decision group, and a salt derived for each subject** | No stored bytes. `AuditRecord` is unchanged, so the existing verifier accepts the chain. |

Only the last was built. Digests are salted when they enter the history, so a transaction that was undecided at the upgrade is
salted too, and a retry matches either form.

Existing records cannot change, so they are restricted to auditors. Two leaks remained in the first design. The first salted
record contains the hash of the last unsalted one, so a separator record with secret content now ends the prefix. A round that is
charged before the upgrade and released after it repeats its unsalted digests, so that release extends the prefix.

A hospital can therefore no longer prove that the log continues a copy from before the upgrade: any proof would need the
restricted records. It gets the ledger's comparison, which detects a restore from backup, and an auditor gets the proof.

## The access log

One log in its own Raft group would add a commit to each action, put one group on every path, and let an action be durable without
its record. So each group records the commands that it already applies, and the reader merges the groups by time. Only a statement
read needs a new commit. A direct transaction stores one record at its decision, which refers to the audit record for the key, time
and state; until then it is listed from memory.

Measured on a shared 32-core machine under other load, three runs each:

| `BenchmarkDirectTransaction`, one patient, state machine only | Time | Stored |
| --- | --- | --- |
| Neither | 14.6, 11.6, 12.3 µs | 193 B |
| Salts | 14.8, 16.0, 17.2 µs | 193 B |
| Salts and the access record | 17.6, 16.6, 18.6 µs | 260 B |

`BenchmarkEnroll14MPatients`, alternating, took 11.2, 9.0 and 11.9 s before, and 11.7, 11.5 and 10.2 s after. New patients have
consecutive slots, so the record of 32,768 of them is at most 64 bytes.

## Statements

Removing only the names is insufficient: a line's spend divided by its rounds is the study's cost per round, which hospitals know.
Callers other than auditors get one total.

That total, like the balance, is still exact, and can identify the study of a patient who is in few. Rounding balances for hospitals
would hide this from reads, but it would end the exact balances that their programs check, and admission to a reservation would
still reveal the remaining allowance. It was not built; the [threat model](../docs/privacy-officer/threat-model.md#not-covered) lists the inference.
