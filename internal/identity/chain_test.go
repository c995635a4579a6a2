package identity

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func signDraft(t testing.TB, draft *Draft, signers ...*TrusteeKeys) *Manifest {
	t.Helper()
	for _, keys := range signers {
		if _, err := draft.AddSignature(keys); err != nil {
			t.Fatal(err)
		}
	}
	manifest, err := draft.ToManifest()
	if err != nil {
		t.Fatal(err)
	}
	return manifest
}

// draftReplacement replaces trustee-3 with "spare", at hospital-4.
func draftReplacement(t testing.TB, manifest *Manifest, now time.Time) (*Draft, *TrusteeKeys) {
	draft, keys := manifest.DraftSuccessor(now), GenerateTrusteeKeys()
	if err := errors.Join(
		draft.RemoveParty("trustee/hospital-3/trustee-3"),
		draft.AddEntry(Entry{Trustee: new(keys.ToEntry("spare", "hospital-4", "spare.example:7402"))}),
	); err != nil {
		t.Fatal(err)
	}
	return draft, keys
}

func revokePrincipal(t testing.TB, deployment *Deployment, manifest *Manifest, revocation Revocation, now time.Time) *Manifest {
	draft := manifest.DraftSuccessor(now)
	draft.AddRevocation(revocation)
	return signDraft(t, draft, deployment.TrusteeKeys[:3]...)
}

func TestSuccessorNeedsBothQuorums(t *testing.T) {
	deployment := newTestDeployment(t)
	// Signer 3 is only in the old committee, and signer 4 only in the new.
	for signerSet := range 1 << 5 {
		draft, spare := draftReplacement(t, deployment.GetManifest(), time.Now())
		var oldCount, newCount int
		for index, keys := range append(slices.Clone(deployment.TrusteeKeys), spare) {
			if signerSet>>index&1 == 0 {
				continue
			}
			_, err := draft.AddSignature(keys)
			testutil.RequireErrorText(t, err, "")
			if index != 4 {
				oldCount++
			}
			if index != 3 {
				newCount++
			}
		}
		if _, err := ParseManifest(draft.EncodeJSON()); (err == nil) != (oldCount >= 3 && newCount >= 3) {
			t.Errorf("%d old and %d new signatures: error is %v", oldCount, newCount, err)
		}
	}
}

func TestInvalidSuccessorIsRefused(t *testing.T) {
	deployment := newTestDeployment(t)
	for expectedText, change := range map[string]func(*Draft){
		"sequence is 3":                   func(draft *Draft) { draft.Sequence++ },
		"with previous_digest":            func(draft *Draft) { draft.PreviousDigest[0]++ },
		"expected a chain that starts":    func(draft *Draft) { draft.Previous = nil },
		"expected the predecessor's":      func(draft *Draft) { draft.DeploymentID[0]++ },
		`token_encoding "base64"`:         func(draft *Draft) { draft.TokenEncoding = TokenEncodingBase64 },
		"draft_time is":                   func(draft *Draft) { draft.DraftTime = time.Time{} },
		`"spare" has no addresses`:        func(draft *Draft) { draft.Trustees[3].Addresses = nil },
		"expected HOST:PORT":              func(draft *Draft) { draft.Trustees[3].Addresses = []string{"a\nb:1"} },
		"reuses the name or a key":        func(draft *Draft) { draft.Trustees[3].Name = "trustee-3" },
		"revocations[0]":                  func(draft *Draft) { draft.AddRevocation(Revocation{Principal: "nobody"}) },
		`"hospital-0" is not in hospital`: func(draft *Draft) { draft.Hospitals = draft.Hospitals[1:] },
		"2 trustees are removed": func(draft *Draft) {
			draft.Trustees[2] = GenerateTrusteeKeys().ToEntry("second", "hospital-2", "second.example:7402")
		},
	} {
		draft, _ := draftReplacement(t, deployment.GetManifest(), time.Now())
		change(draft)
		testutil.RequireErrorText(t, draft.Validate(), expectedText)
	}
}

func TestSignaturesCoverEveryFieldOfASuccessor(t *testing.T) {
	deployment := newTestDeployment(t)
	draft, _ := draftReplacement(t, deployment.GetManifest(), time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC))
	draft.AddRevocation(Revocation{"operator/admin", SigningPublicKey{0xab, 0xcd, 0xef, 0x01}})
	encoded := signDraft(t, draft, deployment.TrusteeKeys[:3]...).EncodeJSON()
	parsed, err := ParseManifest(encoded)
	if err != nil || !bytes.Equal(parsed.EncodeJSON(), encoded) {
		t.Fatalf("the chain does not survive a round trip: error is %v", err)
	}
	if count := bytes.Count(encoded, []byte(`"ca"`)); count != len(draft.Hospitals) {
		t.Errorf("the file has %d hospital authorities, expected each of %d once", count, len(draft.Hospitals))
	}
	for original, replacement := range map[string]string{"spare.example": "other.example", "operator/admin": "operator/other", "abcdef01": "abcdef02", "2030-": "2031-"} {
		_, err := ParseManifest(bytes.Replace(encoded, []byte(original), []byte(replacement), 1))
		testutil.RequireErrorText(t, err, "does not match the content")
	}
}

func TestStoreMovesOnlyToDescendants(t *testing.T) {
	deployment := newTestDeployment(t)
	first, tenure := deployment.WatchManifest()
	second := revokePrincipal(t, deployment, first, Revocation{Principal: "auditor/a"}, time.Now())
	third := revokePrincipal(t, deployment, second, Revocation{Principal: "auditor/b"}, time.Now())
	fork := first
	for index := range 3 {
		fork = revokePrincipal(t, deployment, fork, Revocation{Principal: fmt.Sprint("auditor/", index)}, time.Now())
	}
	for index, step := range []struct {
		offered       *Manifest
		expectedError error
	}{{third, nil}, {second, nil}, {first, nil}, {fork, ErrForkedChain}, {fork.previous, ErrForkedChain}, {newTestDeployment(t).GetManifest(), ErrForkedChain}} {
		if err := deployment.AdoptManifest(step.offered); !errors.Is(err, step.expectedError) || deployment.GetManifest() != third {
			t.Errorf("step %d: error is %v at sequence %d, expected %v at 3",
				index, err, deployment.GetManifest().Sequence, step.expectedError)
		}
	}
	if tenure.Err() == nil {
		t.Error("the first manifest's context has not ended")
	}
}

func TestRevocationOfAKeySparesThePrincipalsOtherKeys(t *testing.T) {
	deployment := newTestDeployment(t)
	const principal = "client/hospital-0/agent"
	stolen, renewed := issueCredential(t, deployment, principal, IssueOptions{}), issueCredential(t, deployment, principal, IssueOptions{})
	manifest := revokePrincipal(t, deployment, deployment.GetManifest(), Revocation{principal, stolen.privateKey.GetPublicKey()},
		time.Now())
	_, err := manifest.VerifyClientKey(signNewKey(stolen))
	testutil.RequireErrorText(t, err, "is revoked in manifest 2")
	request, err := EncodeRequest(stolen.principal, stolen.privateKey, nil)
	testutil.RequireErrorText(t, err, "")
	for _, file := range [][]byte{request, stolen.EncodeCertificatePEM()} {
		_, err = manifest.ParseRequest(file)
		testutil.RequireErrorText(t, err, "is revoked")
	}
	_, err = manifest.VerifyClientKey(signNewKey(renewed))
	testutil.RequireErrorText(t, err, "")
	_, err = revokePrincipal(t, deployment, manifest, Revocation{Principal: principal}, time.Now()).VerifyClientKey(signNewKey(renewed))
	testutil.RequireErrorText(t, err, "is revoked in manifest 3")
}

func TestAttestationIsVerifiedByTheManifestOfItsTime(t *testing.T) {
	deployment := newTestDeployment(t)
	node, revocationTime := issueCredential(t, deployment, "ledger/1", IssueOptions{}), time.Now().AddDate(0, 1, 0)
	manifest := revokePrincipal(t, deployment, deployment.GetManifest(), Revocation{Principal: "ledger/1"}, revocationTime)
	for signingTime, expectedText := range map[time.Time]string{time.Now(): "", revocationTime.AddDate(0, 0, 7): "", revocationTime.AddDate(0, 0, 9): "is revoked"} {
		_, err := manifest.VerifyAttestation("test", nil, node.Attest("test", nil, signingTime))
		testutil.RequireErrorText(t, err, expectedText)
	}
}

func TestListChangesNamesEveryDifference(t *testing.T) {
	deployment := newTestDeployment(t)
	draft, _ := draftReplacement(t,
		revokePrincipal(t, deployment, deployment.GetManifest(), Revocation{Principal: "auditor/a"}, time.Now()), time.Now())
	draft.Revocations = []Revocation{{Principal: "auditor/b"}}
	for _, hospital := range []string{"", "hospital-1", "lake"} {
		authority, err := NewAuthority(DeploymentID{}, hospital)
		testutil.RequireErrorText(t, errors.Join(err, draft.AddEntry(authority.ToEntry())), "")
	}
	var lines []string
	for _, change := range draft.ListChanges() {
		lines = append(lines, change.Action+" "+change.Party)
	}
	const expected = "replace operator, replace hospital/hospital-1, add hospital/lake, add trustee/hospital-4/spare, revoke auditor/b, remove trustee/hospital-3/trustee-3, reinstate auditor/a"
	if actual := strings.Join(lines, ", "); actual != expected {
		t.Errorf("changes are %q, expected %q", actual, expected)
	}
}

func FuzzParseDraftAndRequest(f *testing.F) {
	deployment := newTestDeployment(f)
	draft, _ := draftReplacement(f, deployment.GetManifest(), time.Now())
	request, err := EncodeRequest(NewLedgerPrincipal(1), GenerateSigningKey(), []string{"node.example"})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(draft.EncodeJSON())
	f.Add(request)
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := deployment.GetManifest().ParseRequest(data); err == nil {
			testutil.RequireErrorText(t, request.Principal.Validate(), "")
		}
		if draft, err := ParseDraft(data); err == nil && draft.Validate() == nil {
			if parsed, err := ParseDraft(draft.EncodeJSON()); err != nil || parsed.ComputeDigest() != draft.ComputeDigest() {
				t.Errorf("a valid draft does not survive a round trip: error is %v", err)
			}
		}
	})
}

func BenchmarkParseChain(b *testing.B) {
	deployment, err := NewDeployment(DeploymentOptions{TrusteeCount: 7, HospitalCount: 60})
	if err != nil {
		b.Fatal(err)
	}
	manifest := deployment.GetManifest()
	for index := range 99 {
		draft := manifest.DraftSuccessor(time.Now())
		draft.AddRevocation(Revocation{Principal: fmt.Sprint("researcher/", index)})
		manifest = signDraft(b, draft, deployment.TrusteeKeys...)
	}
	encoded := manifest.EncodeJSON()
	for b.Loop() {
		if _, err := ParseManifest(encoded); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(encoded)), "file-bytes")
}
