package replication_test

import "testing"

func TestReplicaUsesItsHostsRetentionTotal(t *testing.T) {
	t.Parallel()
	if _, host := startCluster(t, 1, smallLimits).findLeader(testGroup); !host.SharesRetentionTotal(testGroup) {
		t.Error("the replica has its own RetentionTotal, expected the host's")
	}
}
