package identity

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func signNewKey(credential *Credential) SignedClientKey {
	return credential.SignClientKey(GetEpoch(time.Now()), GenerateExchangeKey().GetPublicKey())
}

func TestEpochIsTheUTCDay(t *testing.T) {
	midnight := time.Date(2030, 1, 2, 9, 0, 0, 0, time.FixedZone("UTC+9", 9*60*60))
	epoch := GetEpoch(midnight)
	if previous := GetEpoch(midnight.Add(-time.Nanosecond)); previous != epoch-1 || !epoch.GetStartTime().Equal(midnight) {
		t.Errorf("epoch %d starts at %s after epoch %d, expected %s", epoch, epoch.GetStartTime(), previous, midnight)
	}
}

func TestVerifyClientKey(t *testing.T) {
	deployment, epoch, publicKey := newTestDeployment(t), GetEpoch(time.Now()), GenerateExchangeKey().GetPublicKey()
	manifest := deployment.GetManifest()
	client := issueCredential(t, deployment, "client/hospital-3/agent", IssueOptions{NotAfter: (epoch + 5).GetStartTime()})
	signed := client.SignClientKey(epoch+5, publicKey)
	key, err := manifest.VerifyClientKey(signed)
	testutil.RequireErrorText(t, err, "")
	if key.ID != signed.ComputeID() || key.Principal != client.principal || key.Epoch != epoch+5 || key.PublicKey != publicKey {
		t.Errorf("key is %+v, expected %s, epoch %d and public key %x", key, client.principal, epoch+5, publicKey)
	}
	for index := range signed {
		modified := bytes.Clone(signed)
		modified[index] ^= 1
		if _, err := manifest.VerifyClientKey(modified); err == nil {
			t.Errorf("key verifies with byte %d modified", index)
		}
	}

	invented, err := deployment.Authorities[""].createCredential(client.principal, IssueOptions{})
	testutil.RequireErrorText(t, err, "")
	for expectedError, signed := range map[string]SignedClientKey{
		`is not signed by "hospital-3 hospital CA"`: signNewKey(invented),
		"role is relay, expected client":            signNewKey(issueCredential(t, deployment, "relay/hospital-3/relay", IssueOptions{})),
		"expected the certificate's":                client.SignClientKey(epoch+6, publicKey),
		"epoch is 7":                                client.SignClientKey(7, publicKey),
		"low order point":                           client.SignClientKey(epoch, ExchangePublicKey{1}),
		"client key has 101 bytes":                  signed[:clientKeyCertificateOffset],
	} {
		_, err := manifest.VerifyClientKey(signed)
		testutil.RequireErrorText(t, err, expectedError)
	}
}

func TestClientKeyCacheKeepsTheLatestKeys(t *testing.T) {
	const capacity, keyCount = 4, 10
	deployment := newTestDeployment(t)
	cache := NewClientKeyCache(deployment.ManifestStore, capacity)
	client := issueCredential(t, deployment, "client/hospital-0/agent", IssueOptions{})
	var ids []KeyID
	for range keyCount {
		signed := signNewKey(client)
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				if key, err := cache.VerifyKey(signed); err != nil || !bytes.Equal(key.Signed, signed) {
					t.Errorf("VerifyKey returned %v, %v; expected the key", key, err)
				}
			})
		}
		group.Wait()
		ids = append(ids, signed.ComputeID())
		_, err := cache.VerifyKey(append(signed, 0))
		testutil.RequireErrorText(t, err, "trailing data")
	}
	for index, id := range ids {
		if _, found := cache.FindKey(id); found != (index >= keyCount-capacity) {
			t.Errorf("key %d of %d: found is %t with capacity %d", index, keyCount, found, capacity)
		}
	}
}

func TestClientKeyCacheFollowsTheManifest(t *testing.T) {
	deployment := newTestDeployment(t)
	cache := NewClientKeyCache(deployment.ManifestStore, 4)
	signed := signNewKey(issueCredential(t, deployment, "client/hospital-4/agent", IssueOptions{}))
	_, err := cache.VerifyKey(signed)
	testutil.RequireErrorText(t, err, "")

	draft := deployment.GetManifest().DraftSuccessor(time.Now())
	testutil.RequireErrorText(t, draft.RemoveParty("hospital/hospital-4"), "")
	testutil.RequireErrorText(t, deployment.AdoptManifest(signDraft(t, draft, deployment.TrusteeKeys...)), "")
	_, err = cache.VerifyKey(signed)
	testutil.RequireErrorText(t, err, `hospital "hospital-4" is not in the manifest`)
}

func FuzzVerifyClientKey(f *testing.F) {
	deployment := newTestDeployment(f)
	valid := signNewKey(issueCredential(f, deployment, "client/hospital-0/agent", IssueOptions{}))
	// The input is a mask over the valid key, since each fuzzing process has its own deployment.
	f.Add([]byte{}, 0)
	f.Add([]byte{0, 0, 0, 0, 1}, 1)
	f.Fuzz(func(t *testing.T, mask []byte, removedByteCount int) {
		signed := bytes.Clone(valid[:len(valid)-min(max(removedByteCount, 0), len(valid))])
		for index := range min(len(mask), len(signed)) {
			signed[index] ^= mask[index]
		}
		if _, err := deployment.GetManifest().VerifyClientKey(signed); (err == nil) != bytes.Equal(signed, valid) {
			t.Errorf("error is %v for %x, expected only %x to verify", err, signed, valid)
		}
	})
}

func BenchmarkVerifyClientKey(b *testing.B) {
	deployment := newTestDeployment(b)
	signed := signNewKey(issueCredential(b, deployment, "client/hospital-0/agent", IssueOptions{}))
	cache := NewClientKeyCache(deployment.ManifestStore, 1)
	for name, verifyKey := range map[string]func(SignedClientKey) (*ClientKey, error){"uncached": deployment.GetManifest().VerifyClientKey, "cached": cache.VerifyKey} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := verifyKey(signed); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("by ID", func(b *testing.B) {
		key, err := cache.VerifyKey(signed)
		testutil.RequireErrorText(b, err, "")
		for b.Loop() {
			cache.FindKey(key.ID)
		}
	})
}
