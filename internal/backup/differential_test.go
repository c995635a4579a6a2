package backup_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/frozen"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var thirdVersionBinary = flag.String("third-version-binary", "", "absolute `PATH` of version 3's pomona, from whose restores to rewrite testdata/*.golden")

// describePair returns a line with the key and the value's hash. It omits what depends on the restore's random ID and its time.
func describePair(t *testing.T, id sharding.GroupID, key, value []byte, restoreID string, startTimeUnixMs int64) string {
	value = bytes.ReplaceAll(value, []byte(restoreID), nil)
	switch {
	case id.GetKind() == pomonav1.GroupKind_GROUP_KIND_DECISION && string(key) == "#":
		// This is the hash of the marker, which has the ID.
		header := &statev1.DecisionGroupRecord{}
		testutil.RequireNoError(t, proto.Unmarshal(value, header))
		header.HistoryHeadSha256 = nil
		value = statestore.Marshal(header)
	case id.GetKind() == pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD && key[0] == 'a':
		access := &pomonav1.AccessRecord{}
		if testutil.RequireNoError(t, proto.Unmarshal(value, access)); access.TimeUnixMs == startTimeUnixMs {
			access.TimeUnixMs = 0
			key, value = key[:1], statestore.Marshal(access)
		}
	}
	hash := sha256.Sum256(value)
	return fmt.Sprintf("%d %x %x\n", id, key, hash[:8])
}

// The frozen restore must write every pair that version 3's own 'restore prepare' wrote from the same inputs.
func TestFrozenRestoreEqualsThatOfThirdVersion(t *testing.T) {
	for name, flags := range map[string][]string{
		"release-2-backup":      nil,
		"release-3-backup":      nil,
		"release-3-logs-backup": {"--no-receipts-from=_operator", "--audit-log=audit.jsonl", "--access-log=access.jsonl"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, truth := openStoredBackup(t, "testdata/"+name+".zip")
			prepare := exec.CommandContext(t.Context(), cmp.Or(*thirdVersionBinary, clustertest.BuildBinary(t)), append([]string{
				"restore", "prepare", "--json", "--config", cluster.GetConfigPath("admin"), "--repository=repository", "--key=key",
				"--receipts=cluster/receipts", "--no-receipts-from=hospital-1,hospital-2,hospital-3,hospital-4,hospital-5",
				"--lost-at=" + truth.LostAt, fmt.Sprint("--unrecorded-share=", truth.UnrecordedShare), "--unrecorded-patients=100",
			}, flags...)...)
			prepare.Dir, prepare.Stderr, prepare.Env = cluster.workDirectory, t.Output(), append(os.Environ(), clustertest.RaceEnvironment)
			output, report := testutil.Must(prepare.Output()), frozen.Report{}
			testutil.RequireNoError(t, json.Unmarshal(output, &report))

			source := cluster.openRepository()
			index := testutil.Must(source.ReadIndex(t.Context(), report.RestoreID))
			report.RestoreID = ""
			lines := []string{fmt.Sprintf("%s\n", testutil.Must(json.Marshal(report)))}
			for _, group := range index.Groups {
				source.OpenKeySpace(t.Context(), group).Scan(nil, nil, func(key, value []byte) bool {
					// This is the one pair that version 3 lacked. [fixture.checkNobodyIsUnrestated] tests its effect.
					if string(key) != "#restored" {
						lines = append(lines, describePair(t, sharding.GroupID(group.GroupId), key, value, index.Id, index.StartTimeUnixMs))
					}
					return true
				})
			}
			slices.Sort(lines)
			goldenPath := "testdata/" + name + ".golden"
			if *thirdVersionBinary != "" {
				testutil.RequireNoError(t, os.WriteFile(goldenPath, []byte(strings.Join(lines, "")), 0o644))
			}
			expectedLines := slices.Collect(strings.Lines(string(testutil.Must(os.ReadFile(goldenPath)))))
			for position := range min(len(lines), len(expectedLines)) {
				if lines[position] != expectedLines[position] {
					t.Fatalf("line %d is %q, expected %q of %s", position+1, lines[position], expectedLines[position], goldenPath)
				}
			}
			if len(lines) != len(expectedLines) {
				t.Errorf("the restore has %d lines, expected the %d of %s", len(lines), len(expectedLines), goldenPath)
			}
		})
	}
}
