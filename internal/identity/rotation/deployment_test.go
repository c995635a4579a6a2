package rotation_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	studyName        = "heart"
	machineDirectory = "operator/cluster/machines/127.0.0.1/"
)

// consortium is the deployment of docs/operator/deployment.md, with one study that never stops training.
type consortium struct {
	*pageShell
	operator *client.Ledger
	approval client.Approval
}

func (consortium *consortium) loadConfig(path string) client.Config {
	loaded := testutil.Must(client.LoadConfig(consortium.getPath(path)))
	loaded.Logger = slog.New(slog.DiscardHandler)
	return loaded
}

func (consortium *consortium) openLedger(configPath string) *client.Ledger {
	ledger := testutil.Must(client.NewLedger(consortium.loadConfig(configPath)))
	consortium.t.Cleanup(ledger.Close)
	return ledger
}

func (consortium *consortium) submitStudy() {
	consortium.operator = consortium.openLedger("operator/cluster/admin.toml")
	consortium.approval = testutil.Must(consortium.openLedger("ada/ada.toml").SubmitStudy(consortium.t.Context(), &pomonav1.StudySpec{
		Name:                 studyName,
		RoundCount:           1000,
		ClipNorm:             1,
		NoiseMultiplier:      50,
		SamplingRate:         1,
		MaxAllowanceShare:    1,
		MaxCohortSize:        100,
		ClientCount:          5,
		RetainedVersionCount: 1000,
		JoinTimeout:          durationpb.New(500 * time.Millisecond),
		UploadTimeout:        durationpb.New(3 * time.Second),
		Optimizer:            &pomonav1.OptimizerSpec{LearningRate: 1, Divisor: 100},
	}, testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{8}}})), client.AllowNoisyRounds()))
}

// startAgent trains with the files that "pomona agent init" wrote, until the test ends.
func (consortium *consortium) startAgent(hospital string) {
	t := consortium.t
	enrolled := testutil.Must(consortium.openLedger(hospital+"/admin.toml").EnrollTokens(t.Context(),
		client.Enrollment{Policy: "standard", Tokens: []client.Token{sha256.Sum256([]byte(hospital))}}))
	agent := testutil.Must(client.NewAgent(consortium.loadConfig(hospital + "/agent/agent.toml")))
	var running sync.WaitGroup
	t.Cleanup(func() {
		running.Wait()
		agent.Close()
	})
	running.Go(func() {
		// A revoked agent may end with an error. waitForRound checks the others.
		_ = agent.Run(
			t.Context(),
			consortium.approval,
			enrolled.Patients,
			func(ctx context.Context, _ *client.Model, update *client.Update) error {
				if err := update.AddClippedSumAt(0, nil, len(update.GetPatients())); err != nil {
					return err
				}
				return transport.Sleep(ctx, 200*time.Millisecond)
			},
			client.WithTiming(client.Timing{SendImmediately: true}),
		)
	})
}

// waitForRound waits for a round that opens after the call and has exactly these hospitals' agents.
// It returns the trustees that signed it.
func (consortium *consortium) waitForRound(hospitals ...string) (signers []string) {
	t := consortium.t
	t.Helper()
	startTime := time.Now()
	getLatest := func() *pomonav1.GetModelResponse {
		return testutil.Must(consortium.operator.GetModel(t.Context(),
			&pomonav1.GetModelRequest{Study: studyName, MetadataOnly: true, IncludeSurvivors: true}))
	}
	firstVersion, version := getLatest().Model.Version+2, uint64(0)
	testutil.WaitUntil(t, fmt.Sprint("a round is released with the agents of ", hospitals), func() bool {
		latest := getLatest()
		version = latest.Model.Version
		return version >= firstVersion &&
			strings.Join(slices.Sorted(slices.Values(latest.Survivors)), " ") == strings.Join(hospitals, "/cardiology ")+"/cardiology"
	})
	t.Logf("version %d has %v after %s", version, hospitals, time.Since(startTime).Round(time.Millisecond))
	for _, signature := range testutil.Must(consortium.operator.GetReceipt(t.Context(), &pomonav1.GetReceiptRequest{Study: studyName, Version: version})).Receipt.Certificate.Signatures {
		signers = append(signers, signature.Trustee)
	}
	return signers
}

// waitForManifest waits until the processes of the operator and of hospitals have saved a manifest.
func (consortium *consortium) waitForManifest(sequence uint64, hospitals ...string) {
	paths := []string{machineDirectory + "manifest.json", "operator/cluster/manifest.json"}
	for _, hospital := range hospitals {
		paths = append(paths, hospital+"/manifest.json", hospital+"/agent/agent-manifest.json")
	}
	for _, path := range paths {
		testutil.WaitUntil(consortium.t, fmt.Sprintf("%s has manifest %d", path, sequence),
			func() bool { return testutil.Must(config.ReadManifest(consortium.getPath(path))).Sequence == sequence })
	}
}

// waitForServedCertificate waits until a server presents the certificate that is now in its file.
func (consortium *consortium) waitForServedCertificate(configPath string) {
	server, caller := testutil.Must(config.Load(consortium.getPath(configPath))),
		testutil.Must(config.Load(consortium.getPath("north/admin.toml")))
	testutil.WaitUntil(consortium.t, configPath+" serves its new certificate", func() bool {
		conn := testutil.Must(caller.NewDialer().DialTLS(consortium.t.Context(), server.Server.AdvertisedAddress,
			transport.Peer{Role: server.Identity.GetPrincipal().Role}))
		defer conn.Close()
		return bytes.Equal(conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw,
			server.Identity.GetCredential().ToTLSCertificate().Certificate[0])
	})
}

func (consortium *consortium) readCertificates() map[string]string {
	contentsByPath := map[string]string{}
	testutil.RequireNoError(consortium.t, filepath.WalkDir(consortium.directory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Name() == "data" {
			return filepath.SkipDir
		}
		if filepath.Ext(path) == ".crt" {
			contentsByPath[path] = string(testutil.Must(os.ReadFile(path)))
		}
		return err
	}))
	return contentsByPath
}

func TestDeploymentPage(t *testing.T) {
	t.Parallel()
	consortium := &consortium{pageShell: startPageShell(t, filepath.Join("..", "..", "..", "docs", "operator", "deployment.md"))}
	for _, heading := range []string{"Create the keys", "Agree on the first manifest", "Start the operator's servers"} {
		consortium.runSection(heading)
	}
	consortium.expectRefusal("pomona status --skip-trustees", "--name-ledger")
	for _, heading := range []string{"Name the ledger", "Start the hospitals", "Add a researcher"} {
		consortium.runSection(heading)
	}
	consortium.submitStudy()
	for _, hospital := range []string{"east", "north", "south", "west"} {
		consortium.startAgent(hospital)
	}
	consortium.waitForRound("east", "north", "south", "west")
	consortium.runScript(
		"pomona audit export > first.jsonl; pomona audit receipt heart 1 > first-receipt.json; cp north/manifest.json first-manifest.json")

	consortium.runSection("Add a hospital")
	consortium.startAgent("lake")
	everyHospital := []string{"east", "lake", "north", "south", "west"}
	consortium.waitForManifest(3, everyHospital...)
	// A draft follows the ledger's manifest, also if the configuration's file has missed it.
	consortium.runScript(`mkdir stale; cp north/admin.* stale; cp first-manifest.json stale/manifest.json
pomona manifest draft --revoke researcher/bob --config stale/admin.toml --out stale/draft.json`)
	if draft := testutil.Must(identity.ParseDraft(testutil.Must(os.ReadFile(consortium.getPath("stale/draft.json"))))); draft.Sequence != 4 {
		t.Errorf("the draft's sequence is %d, expected 4", draft.Sequence)
	}
	// A trustee whose file has missed it is told how to update that file.
	const staleSignCommand = `pomona manifest sign stale/draft.json --key stale/trustee-manifest.key --manifest stale/manifest.json ` +
		`--digest $(pomona manifest show stale/draft.json | sed -n 's/^Digest: //p')`
	consortium.runScript("cp north/trustee-manifest.key stale; cp first-manifest.json stale/manifest.json")
	consortium.expectRefusal(staleSignCommand, "pomona manifest show --config FILE")
	consortium.runScript("pomona manifest show --config stale/admin.toml; " + staleSignCommand)
	testutil.RequireNoError(t, os.RemoveAll(consortium.getPath("stale")))
	consortium.waitForRound(everyHospital...)

	consortium.runSection("Replace a trustee")
	consortium.waitForManifest(4, "east", "lake", "north", "south")
	consortium.waitForRound(everyHospital...)
	// Without one of the trustees that stayed, a quorum needs the new one.
	consortium.runScript(`east_trustee=$(jobs -p | sed -n 7p); kill -STOP $east_trustee`)
	if signers := consortium.waitForRound(everyHospital...); !slices.Contains(signers, "lake-1") || slices.Contains(signers, "west-1") {
		t.Errorf("the round's signers are %v, expected lake-1 and not west-1", signers)
	}
	consortium.runScript(`kill -CONT $east_trustee`)

	oldCertificates := consortium.readCertificates()
	consortium.runSection("Renew every certificate")
	for path, content := range consortium.readCertificates() {
		if content == oldCertificates[path] {
			t.Errorf("%s was not renewed", path)
		}
	}
	for _, name := range []string{machineDirectory + "ledger-1", machineDirectory + "ledger-3", machineDirectory + "aggregator-0", "south/trustee", "lake/trustee"} {
		consortium.waitForServedCertificate(name + ".toml")
	}
	consortium.waitForRound(everyHospital...)

	consortium.runSection("Revoke a key or a principal")
	consortium.waitForManifest(5, "north", "south", "lake")
	consortium.waitForRound("lake", "north", "south", "west")
	testutil.WaitUntil(t, "the trustee of east has manifest 5", func() bool {
		return testutil.Must(config.ReadManifest(consortium.getPath("east/manifest.json"))).Sequence == 5
	})

	consortium.runSection("Remove a hospital")
	consortium.waitForRound("lake", "north", "south")
	if len(consortium.sections) > 0 {
		t.Errorf("the sections %.40q did not run", consortium.sections)
	}

	consortium.runScript(
		"pomona audit verify first.jsonl --live; pomona audit verify-receipt first-receipt.json; pomona audit export > last.jsonl")
	consortium.expectRefusal("pomona audit verify last.jsonl --manifest first-manifest.json", "no trustee quorum")
	const initCommand = "pomona init operator/cluster.toml --dir operator/cluster --manifest operator/manifest.json --ca-key operator/ca.key"
	if output := consortium.runScript(initCommand); !strings.Contains(output, "Keep a copy of operator/cluster/backup.key") {
		t.Errorf("the output of init is %q, expected the path of the archive's key", output)
	}
	if output := consortium.runScript("mv operator/cluster/backup.key .; " + initCommand); strings.Contains(output, "backup.key") {
		t.Errorf("the output of init is %q, expected no path of a missing key", output)
	}
	consortium.waitForManifest(6)
	consortium.expectRefusal("pomona certificate issue stolen.crt --ca-key operator/ca.key", "is revoked")
	consortium.checkSecondLedger()
}

// checkSecondLedger initializes a ledger from new files, with the operator's copy of the first manifest, which names none.
func (consortium *consortium) checkSecondLedger() {
	address, release, err := loopback.ReserveAddress()
	testutil.RequireNoError(consortium.t, err)
	consortium.t.Cleanup(release)
	consortium.runScript(fmt.Sprintf(`cat > second.toml <<'END'
replica_count = 1
shard_count = 1
decision_group_count = 1
machines = [{ hosts = ["127.0.0.1"], listen_host = "127.0.0.1", port = %s, roles = ["ledger", "aggregator"] }]
END
pomona init second.toml --dir second --manifest operator/manifest.json --ca-key operator/ca.key
pomona ledger init --config second/machines/127.0.0.1/ledger-1.toml
pomona ledger run --config second/machines/127.0.0.1/ledger-1.toml 2>>servers.log &`, strings.TrimPrefix(address, "127.0.0.1:")))
	consortium.expectRefusal("pomona status --config second/admin.toml", "is new, and manifest 1 does not name it")
	consortium.expectRefusal("pomona manifest publish draft.json --config second/admin.toml", "manifest 6 names ledger")

	// The trustees have a later manifest, and a successor of that one replaces their ledger only on request.
	consortium.runScript("pomona manifest draft --name-ledger --config second/admin.toml --out fork.json")
	const signCommand = `pomona manifest sign %[1]s --key north/trustee-manifest.key --manifest north/manifest.json ` +
		`--digest $(pomona manifest show %[1]s | sed -n 's/^Digest: //p')`
	consortium.expectRefusal(fmt.Sprintf(signCommand, "fork.json"), "but the pinned one is 6")
	const draftCommand = "pomona manifest draft --config second/admin.toml --manifest north/manifest.json --out replacement.json "
	consortium.expectRefusal(draftCommand+"--name-ledger", "Pass --replace-ledger only if")
	consortium.runScript(draftCommand + "--replace-ledger")
	consortium.expectRefusal(fmt.Sprintf(signCommand, "replacement.json"), "Pass --replace-ledger only if")
	consortium.runScript(fmt.Sprintf(signCommand, "replacement.json") + " --replace-ledger")
}
