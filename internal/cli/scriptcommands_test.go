package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
)

func makeTestToken(number int) client.Token { return sha256.Sum256([]byte(strconv.Itoa(number))) }

// setTokenVariables sets TOKEN1 to TOKEN9 to the hex of makeTestToken.
func setTokenVariables(environment *testscript.Env) {
	for number := 1; number <= 9; number++ {
		token := makeTestToken(number)
		environment.Setenv(fmt.Sprint("TOKEN", number), hex.EncodeToString(token[:]))
	}
}

// expandFiles implements "expand FILE...", which replaces the variables in each file.
func expandFiles(script *testscript.TestScript, _ bool, names []string) {
	for _, name := range names {
		script.Check(os.WriteFile(script.MkAbs(name), []byte(os.Expand(script.ReadFile(name), script.Getenv)), 0o600))
	}
}

// writeTokens implements "write-tokens FILE FIRST LAST", with makeTestToken of each number in that range.
func writeTokens(script *testscript.TestScript, _ bool, arguments []string) {
	var first, last int
	_, err := fmt.Sscan(strings.Join(arguments[1:], " "), &first, &last)
	script.Check(err)
	text := bytes.NewBufferString("token\n")
	for number := first; number <= last; number++ {
		token := makeTestToken(number)
		fmt.Fprintf(text, "%x\n", token[:])
	}
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), text.Bytes(), 0o600))
}

// writeWeights implements "write-weights FILE", with one tensor of four zeros.
func writeWeights(script *testscript.TestScript, _ bool, arguments []string) {
	weights, err := client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{2, 2}}})
	script.Check(err)
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), weights.EncodeSafetensors(), 0o600))
}

// trainStudy implements "train STUDY HASH_FILE HOSPITAL...". It runs one agent with one patient for
// each hospital, in the background, until the study or the script ends.
func trainStudy(script *testscript.TestScript, _ bool, arguments []string) {
	hash, err := hex.DecodeString(strings.TrimSpace(script.ReadFile(arguments[1])))
	script.Check(err)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	var group errgroup.Group
	script.Defer(func() {
		cancel()
		_ = group.Wait() // The script checks the study's outcome.
	})
	for index, hospital := range arguments[2:] {
		config, err := client.LoadConfig(script.MkAbs("cluster/" + hospital + ".toml"))
		script.Check(err)
		ledger, err := client.NewLedger(config)
		script.Check(err)
		// A round needs patients of three hospitals, so they share none. The first has TOKEN1.
		enrolled, err := ledger.EnrollTokens(ctx, client.Enrollment{Policy: "standard", Tokens: []client.Token{makeTestToken(1 + 100*index)}})
		ledger.Close()
		script.Check(err)
		agent, err := client.NewAgent(issueClientConfig(script, hospital))
		script.Check(err)
		group.Go(func() error {
			defer agent.Close()
			approval := client.Approval{Study: arguments[0], SpecHash: [32]byte(hash)}
			return agent.Run(ctx, approval, enrolled.Patients, func(_ context.Context, _ *client.Model, update *client.Update) error {
				return update.AddClippedSumAt(0, nil, len(update.GetPatients()))
			})
		})
	}
}

func issueClientConfig(script *testscript.TestScript, hospital string) client.Config {
	config, err := client.LoadConfig(script.MkAbs("cluster/" + hospital + ".toml"))
	script.Check(err)
	manifest, err := identity.ParseManifest([]byte(script.ReadFile("cluster/manifest.json")))
	script.Check(err)
	authority, err := identity.FindAuthority(manifest, []byte(script.ReadFile("cluster/keys/"+hospital+"-ca.key")))
	script.Check(err)
	credential, err := authority.IssueCredential(identity.Principal{Role: identity.RoleClient, Name: "client", Hospital: hospital},
		identity.IssueOptions{})
	script.Check(err)
	config.CertificatePEM, config.PrivateKeyPEM = credential.EncodeCertificatePEM(), credential.EncodePrivateKeyPEM()
	config.DiscardAccount, config.Timing.SendImmediately = true, true
	return config
}

// waitForStdout implements "wait-for-stdout PATTERN COMMAND [ARGUMENT...]", which repeats the command until
// its output matches.
func waitForStdout(script *testscript.TestScript, _ bool, arguments []string) {
	pattern := regexp.MustCompile(arguments[0])
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		script.Check(script.Exec(arguments[1], arguments[2:]...))
		if pattern.MatchString(script.ReadFile("stdout")) {
			return
		}
	}
	script.Fatalf("stdout did not match %q within a minute", pattern)
}

// writeOversizedFile implements "write-oversized FILE", with one line of 8 MiB.
func writeOversizedFile(script *testscript.TestScript, _ bool, arguments []string) {
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), bytes.Repeat([]byte("x"), 8<<20), 0o600))
}

// killCluster implements "kill-cluster DIRECTORY", which sends SIGKILL to every process that the script's
// "dev up" started there.
func killCluster(script *testscript.TestScript, _ bool, arguments []string) {
	var record struct{ Processes []struct{ PID int } }
	script.Check(json.Unmarshal([]byte(script.ReadFile(arguments[0]+"/processes.json")), &record))
	for _, process := range record.Processes {
		if process.PID <= 0 {
			script.Fatalf("processes.json has pid %d, expected a running process", process.PID)
		}
		script.Check(syscall.Kill(process.PID, syscall.SIGKILL))
	}
}
