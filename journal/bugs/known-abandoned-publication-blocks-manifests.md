# A failed publication blocked every later manifest

Found by a model tester. `publish` failed during an outage, but its digest was committed. Once the draft expired, neither it nor any other
could be published.

**Cause.** Recording the digest and adopting the manifest were separate steps.

**Fix.** The command carries the file, and nodes adopt it from the catalog, so recording is publishing. A digest that version 2 left may be
replaced once every node has answered that it lacks that manifest.

**Cost.** Replacing such a digest waits for nodes that are down, until they return or are removed.

**Test.** `TestDigestThatNoNodeAdoptedIsReplaced` and `TestRecordManifestReplacesOnlyUnconfirmedDigests`.
