package studyfile

import "testing"

// This test shows an open bug, and is expected to fail: normalizing start_time would change the hashes of approved studies.
func TestStatingDefaultStartTimeKeepsHash(t *testing.T) {
	const periodicFile = minimalFile + "period = \"1m\"\n"
	if requireSpec(t, periodicFile+"start_time = 1970-01-01T00:00:00Z\n").Hash == requireSpec(t, periodicFile).Hash {
		t.Fatal("the hashes are equal: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: stating the default start_time gives another hash")
}
