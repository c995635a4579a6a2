# One ledger: its ID is in the manifest, and callers keep nothing

## The problem

`ledger init` from new configuration files created a second ledger with whole allowances. Version 3 had each caller pin the first ledger that answered it.
That left out exactly the callers of such an accident: new ones, earlier releases and the raw API. A test spent one patient's allowance once in each of
two ledgers. The pin also made a rehearsal dangerous, because a caller that had used one was then refused by production.

## Who decides

| Option | Why not |
| --- | --- |
| Callers' pins | A caller without one cannot refuse. |
| The first manifest names an ID that `ledger init` takes from a file | It needs no further signature, but the same files on emptied disks give the same ID. A file that `ledger init` consumes does not help, since the operator's machine has the copy that it was made from. |
| Running trustees sign the first ledger that they see | It saves a step, but the trustees' keys then sign a manifest that no person has read. |
| **A successor names an ID that is drawn after `ledger init`** | Chosen. It costs a real consortium one more signing round, once. |

The ID is the XOR of the first nodes' random nonces, as before. No manifest that existed at `ledger init` can name it, so it does not matter which
manifest file a second ledger has. The nodes enforce the rule, so it holds for every caller.

An upgraded ledger must serve under a manifest that names none, and a new one must not. The flag that separates them is in the placement, not in a node's
`init.record`: a node that is refilled from its peers has no such record, and would have served. A node without a placement serves nobody for the same reason.
A restore copies the flag, or else restoring a second ledger would make it serve.

## How the manifest names it

The first guess was a field `ledger_id` and format 3. But version 3 refuses unknown fields, and a process that cannot parse a manifest only logs that and keeps
its own. Every hospital that had not upgraded would have missed all later revocations. The alternative was to sign only after the last hospital's upgrade, which
nobody can tell.

So the name is an element of `revocations`: `operator/all-ledgers-except-ID`. It is a valid principal whom nobody has certified. With the released version 3,
its `manifest show`, `sign` and `publish` handled the draft, its trustees and agents adopted the manifest while rounds continued, and its `manifest draft` kept the
entry in a successor. The upgrade therefore has no order. The price is one odd line in version 3's output, and that its `manifest sign` does not ask for
`--replace-ledger`.

## Accidents

- Nobody types an ID: `manifest draft --name-ledger` asks the ledger.
- A ledger publishes only a manifest under which it serves. So a wrong ID cannot stop production, and a revocation cannot be published at a second ledger, where
  nobody would fetch it. `manifest pin` checks the same on a ledger node's file.
- The drafter and each trustee must pass `--replace-ledger` to change a name. A successor without the entry keeps its predecessor's.
- A ledger that is not named marks its answers to `GetManifest` as isolated. Otherwise it would confirm its outdated manifest to a starting trustee.
- The library sends its manifest's ID in the header that nodes already used among themselves. It stores nothing. A second ledger that version 3 created has no flag,
  and refuses such a caller.

**What remains.** Until an upgraded ledger is named, the trustees can name a new one in its place, since no manifest says that another exists. `status` and the manual tell them
what to confirm. A second ledger that version 3 created, with an outdated manifest, still serves callers that send no ID. A copy of all the nodes' disks has the same ID.

## Test keys

Signing a successor in every test cluster would have changed each test that counts manifests, and needs the trustees' keys where `ledger init` runs. With test keys the
first manifest names a random ID instead, and each first node gets an empty file `CONFIG.first-init`, which `ledger init` consumes. That is the second option above, with its
weakness, which suits keys that are insecure anyway. The file has no effect in a real consortium, because `manifest draft --first` names no ledger.

## Rehearsals

Nobody signs for a rehearsal, since that would fork the chain. Its nodes ignore the manifest's name, and answer a fixed list of reads, for the operator and auditors. The first plan
restricted only the roles. An operator's withdrawal that reached the rehearsal by mistake would then have been acknowledged, and lost with it.

## Receipts of calls

They went with the pins, since [the archive](archive-model.md) has what they recorded. `receipt_directory` still loads and is ignored, and the library keeps its two fields, because
hospitals upgrade when they choose, and an error would have gained them nothing.

## Versions 1 and 2

A ledger node refuses every caller that announces version 2, and every server that announces none. The first release's command line and agent announce none, just as a program
that calls the API does, so they cannot be told apart and are served as such. The other way round, the library checks the cluster version once, before the three calls that an old
ledger would accept and misread. A check before every client's first call would have cost each command a round trip.
