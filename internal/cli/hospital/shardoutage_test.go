package hospital

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/service"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	outageShardCount = 2
	downShard        = 0
	healthyShard     = 1
)

// outageLedger answers as a ledger does while downShard is down. Every token but foreignToken is enrolled.
type outageLedger struct {
	pomonav1connect.LedgerServiceClient

	foreignToken patient.Token
	mutex        sync.Mutex
	// withdrawalTimes is guarded by mutex.
	withdrawalTimes map[patient.Token]time.Time
}

func isOnDownShard(token patient.Token) bool {
	return token.GetDigest().GetShard(outageShardCount) == downShard
}

// visitTokens calls visit for each token of the healthy shard, and then times out if joined has another.
func (ledger *outageLedger) visitTokens(joined []byte, visit func(patient.Token)) (unknownPositions []uint32, err error) {
	tokens := testutil.Must(patient.SplitTokens(joined))
	for position, token := range tokens {
		if !isOnDownShard(token) {
			visit(token)
		}
		if token == ledger.foreignToken {
			unknownPositions = append(unknownPositions, uint32(position))
		}
	}
	if slices.ContainsFunc(tokens, isOnDownShard) {
		time.Sleep(ledgerclient.DefaultTimeout)
		return nil, apierror.New(apierror.Unavailable, "shards [%d] did not answer", downShard)
	}
	return unknownPositions, nil
}

func (*outageLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{ShardCount: outageShardCount}, nil
}

func (*outageLedger) ListPolicies(context.Context, *pomonav1.ListPoliciesRequest) (*pomonav1.ListPoliciesResponse, error) {
	return &pomonav1.ListPoliciesResponse{}, nil
}

func (ledger *outageLedger) ResolvePatients(
	_ context.Context, request *pomonav1.ResolvePatientsRequest,
) (*pomonav1.ResolvePatientsResponse, error) {
	unknownPositions, err := ledger.visitTokens(request.Tokens, func(patient.Token) {})
	indexes := slices.Repeat([]patient.Index{patient.MakeIndex(healthyShard, 0)}, len(request.Tokens)/patient.TokenSize)
	return &pomonav1.ResolvePatientsResponse{PatientIndexes: indexes, UnknownPositions: unknownPositions}, err
}

func (ledger *outageLedger) WithdrawPatients(
	_ context.Context, request *pomonav1.WithdrawPatientsRequest,
) (*pomonav1.WithdrawPatientsResponse, error) {
	unknownPositions, err := ledger.visitTokens(request.Tokens, func(token patient.Token) {
		ledger.mutex.Lock()
		defer ledger.mutex.Unlock()
		ledger.withdrawalTimes[token] = time.Now()
	})
	return &pomonav1.WithdrawPatientsResponse{UnknownPositions: unknownPositions}, err
}

func (*outageLedger) ReserveBudget(_ context.Context, request *pomonav1.ReserveBudgetRequest) (*pomonav1.ReserveBudgetResponse, error) {
	if set := request.Patients.GetPatientSet(); set != nil {
		return &pomonav1.ReserveBudgetResponse{AdmittedPatientSet: set}, nil
	}
	response := &pomonav1.ReserveBudgetResponse{UnavailableShards: []uint32{downShard}}
	for position, token := range testutil.Must(patient.SplitTokens(request.Patients.GetTokens())) {
		if isOnDownShard(token) {
			response.DeniedPositions = append(response.DeniedPositions, uint32(position))
		}
	}
	return response, nil
}

func generateShardTokens(shard uint32, count int) (tokens []patient.Token) {
	for index := 0; len(tokens) < count; index++ {
		if token := patient.Token(sha256.Sum256(fmt.Append(nil, index))); token.GetDigest().GetShard(outageShardCount) == shard {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// newOutageSession returns a hospital's session with ledger, and the path of a file of tokens without a header.
func newOutageSession(t *testing.T, ledger *outageLedger, tokens []patient.Token) (_ *common.Session, path string) {
	t.Helper()
	ledger.withdrawalTimes = map[patient.Token]time.Time{}
	directory := t.TempDir()
	files := testutil.Must(localcluster.Open(localcluster.Options{Directory: directory}))
	defer files.Close()
	config := testutil.Must(client.LoadConfig(filepath.Join(directory, "hospital-0.toml")))
	config.DiscardAccount, config.AccountDirectory = true, ""
	// Close stops the manifest's follower, so ledger receives the only calls.
	wrapper := testutil.Must(client.NewLedger(config))
	wrapper.Close()
	wrapper.LedgerServiceClient = ledger
	created := &common.Session{Ledger: wrapper, Manifest: &identity.Manifest{}}
	created.Principal.Hospital, created.Manifest.TokenEncoding = "north", identity.TokenEncodingHex
	var content []byte
	for _, token := range tokens {
		content = fmt.Appendf(content, "%x\n", token[:])
	}
	path = filepath.Join(t.TempDir(), "tokens.csv")
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return created, path
}

func TestWithdrawalFileWaitsForNoOtherShardOrRow(t *testing.T) {
	healthyTokens := generateShardTokens(healthyShard, common.ResolveBatchLength+2)
	for includesUnenrolled, expectedTexts := range map[bool][]string{
		false: {"withdrew 32769 of ", "not be withdrawn (lines [1])", "has not enrolled (lines [2])", "--include-unenrolled"},
		true:  {"withdrew 32770 of ", "not be withdrawn (lines [1])", "shards [0] did not answer"},
	} {
		ledger := &outageLedger{foreignToken: healthyTokens[0]}
		session, path := newOutageSession(t, ledger, append(generateShardTokens(downShard, 1), healthyTokens...))
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := (&application{&common.Application{Stdout: io.Discard}}).withdrawTokenFile(t.Context(), session, path, "", includesUnenrolled)
			for _, expected := range expectedTexts {
				if err == nil || !strings.Contains(err.Error(), expected) {
					t.Errorf("includesUnenrolled %t: error is %v, expected %q", includesUnenrolled, err, expected)
				}
			}
			if _, isWithdrawn := ledger.withdrawalTimes[ledger.foreignToken]; isWithdrawn != includesUnenrolled {
				t.Errorf("includesUnenrolled %t: the unenrolled token has isWithdrawn %t", includesUnenrolled, isWithdrawn)
			}
			for index, token := range healthyTokens[1:] {
				if withdrawalTime := ledger.withdrawalTimes[token]; !withdrawalTime.Equal(startTime) {
					t.Fatalf("line %d was withdrawn at %v, expected %v", index+3, withdrawalTime, startTime)
				}
			}
		})
	}
}

func TestPartialWithdrawalNamesEveryRemainingLine(t *testing.T) {
	var tokens []patient.Token
	var expectedLines []int
	for _, token := range generateShardTokens(downShard, 30) {
		tokens = append(tokens, generateShardTokens(healthyShard, 1)[0], token)
		expectedLines = append(expectedLines, len(tokens))
	}
	session, path := newOutageSession(t, &outageLedger{}, append(tokens, generateShardTokens(downShard, 2)...))
	synctest.Test(t, func(t *testing.T) {
		err := (&application{&common.Application{Stdout: io.Discard}}).withdrawTokenFile(t.Context(), session, path, "", false)
		if expected := strings.Replace(fmt.Sprint(expectedLines), "60]", "60-62]", 1); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected lines %s", err, expected)
		}
	})
}

func TestReserveCommandAdmitsHealthyShardDuringOutage(t *testing.T) {
	healthyTokens := generateShardTokens(healthyShard, 1)
	session, path := newOutageSession(t, &outageLedger{}, append(generateShardTokens(downShard, 1), healthyTokens...))
	synctest.Test(t, func(t *testing.T) {
		app := &application{&common.Application{Stdout: io.Discard}}
		options := reserveOptions{tokensPath: path, admittedPath: path + ".admitted", timeout: maxReservationTimeout}
		command := &cobra.Command{}
		options.mechanism.AddFlags(command)
		testutil.RequireNoError(t, command.Flags().Set("noise-multiplier", "10"))
		testutil.RequireNoError(t, app.reserveBudget(t.Context(), session, "survey", options))
		admitted, expected := string(testutil.Must(os.ReadFile(options.admittedPath))), fmt.Sprintf("token\n%x\n", healthyTokens[0][:])
		if admitted != expected {
			t.Errorf("admitted file is %q, expected %q", admitted, expected)
		}
	})
}

func TestLargeReservationFileNeedsNoDownShard(t *testing.T) {
	healthyTokens := generateShardTokens(healthyShard, 1)
	session, path := newOutageSession(t, &outageLedger{},
		append(generateShardTokens(downShard, service.MaxTokenCount), healthyTokens...))
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		app := &application{&common.Application{Stdout: &output}}
		options := reserveOptions{tokensPath: path, admittedPath: path + ".admitted", timeout: maxReservationTimeout}
		command := &cobra.Command{}
		options.mechanism.AddFlags(command)
		testutil.RequireNoError(t, command.Flags().Set("noise-multiplier", "10"))
		testutil.RequireNoError(t, app.reserveBudget(t.Context(), session, "survey", options))
		admitted, expected := string(testutil.Must(os.ReadFile(options.admittedPath))), fmt.Sprintf("token\n%x\n", healthyTokens[0][:])
		if admitted != expected || !strings.Contains(output.String(), "[0]") {
			t.Errorf("admitted file is %q and output %q, expected %q and shard 0 as unavailable", admitted, output.String(), expected)
		}
	})
}
