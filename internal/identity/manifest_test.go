package identity

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func cloneContent(deployment *Deployment) ManifestContent {
	content := deployment.GetManifest().ManifestContent
	content.Hospitals, content.Trustees = slices.Clone(content.Hospitals), slices.Clone(content.Trustees)
	return content
}

func signAsAllTrustees(deployment *Deployment, content ManifestContent) (signatures []ManifestSignature) {
	for index, keys := range deployment.TrusteeKeys {
		signatures = append(signatures, content.SignContent(FormatTrusteeName(index), keys.SigningKey))
	}
	return signatures
}

func TestManifestNeedsAQuorumOfDistinctTrustees(t *testing.T) {
	for trusteeCount, quorum := range map[int]int{4: 3, 7: 5} {
		deployment, err := NewDeployment(DeploymentOptions{TrusteeCount: trusteeCount})
		testutil.RequireErrorText(t, err, "")
		content := cloneContent(deployment)
		signatures := signAsAllTrustees(deployment, content)
		_, err = NewManifest(content, signatures[:quorum])
		testutil.RequireErrorText(t, err, "")
		_, err = NewManifest(content, signatures[:quorum-1])
		testutil.RequireErrorText(t, err, "signature count is")
		_, err = NewManifest(content, slices.Concat(signatures[:quorum-1], signatures[:1]))
		testutil.RequireErrorText(t, err, "is a duplicate")
		_, err = NewManifest(content, append(signatures[:quorum-1], content.SignContent("stranger", GenerateSigningKey())))
		testutil.RequireErrorText(t, err, "is not in trustees")
	}
}

func TestSignaturesCoverEveryField(t *testing.T) {
	deployment, other := newTestDeployment(t), newTestDeployment(t).GetManifest()
	for name, modify := range map[string]func(*ManifestContent){
		"deployment ID":    func(content *ManifestContent) { content.DeploymentID = other.DeploymentID },
		"token encoding":   func(content *ManifestContent) { content.TokenEncoding = TokenEncodingBase64 },
		"operator CA":      func(content *ManifestContent) { content.OperatorCA = other.OperatorCA },
		"hospital name":    func(content *ManifestContent) { content.Hospitals[4].Name = "renamed" },
		"hospital CA":      func(content *ManifestContent) { content.Hospitals[4].CA = other.Hospitals[4].CA },
		"hospital removed": func(content *ManifestContent) { content.Hospitals = content.Hospitals[:4] },
		"trustee name":     func(content *ManifestContent) { content.Trustees[3].Name = "renamed" },
		"trustee hospital": func(content *ManifestContent) { content.Trustees[3].Hospital = "hospital-4" },
		"signing key":      func(content *ManifestContent) { content.Trustees[3].SigningKey = other.Trustees[3].SigningKey },
		"exchange key":     func(content *ManifestContent) { content.Trustees[3].ExchangeKey = other.Trustees[3].ExchangeKey },
	} {
		t.Run(name, func(t *testing.T) {
			content := cloneContent(deployment)
			signatures := signAsAllTrustees(deployment, content)
			modify(&content)
			_, err := NewManifest(content, signatures)
			testutil.RequireErrorText(t, err, "does not match the content")
		})
	}
}

func TestNewManifestRefusesInvalidSignedContent(t *testing.T) {
	deployment := newTestDeployment(t)
	leafDER := issueCredential(t, deployment, "operator/admin", IssueOptions{}).certificateDER
	for expectedError, modify := range map[string]func(*ManifestContent){
		"deployment_id is zero":                           func(content *ManifestContent) { content.DeploymentID = DeploymentID{} },
		"sequence is 0":                                   func(content *ManifestContent) { content.Sequence = 0 },
		`token_encoding is "hex32"`:                       func(content *ManifestContent) { content.TokenEncoding = "hex32" },
		"operator_ca is not a CA":                         func(content *ManifestContent) { content.OperatorCA = leafDER },
		`hospitals[4].name is ""`:                         func(content *ManifestContent) { content.Hospitals[4].Name = "" },
		`hospitals[4].name "hospital-0" is a duplicate`:   func(content *ManifestContent) { content.Hospitals[4].Name = "hospital-0" },
		"hospitals[4].ca has the same key as operator_ca": func(content *ManifestContent) { content.Hospitals[4].CA = content.OperatorCA },
		"trustee count is 3":                              func(content *ManifestContent) { content.Trustees = content.Trustees[:3] },
		`trustees[3].hospital "absent"`:                   func(content *ManifestContent) { content.Trustees[3].Hospital = "absent" },
		"trustees[3] (trustee/hospital-0/trustee-3)":      func(content *ManifestContent) { content.Trustees[3].Hospital = "hospital-0" },
		"or a key with trustees[1]":                       func(content *ManifestContent) { content.Trustees[3].SigningKey = content.Trustees[1].SigningKey },
		"low order point":                                 func(content *ManifestContent) { content.Trustees[3].ExchangeKey = ExchangePublicKey{} },
	} {
		t.Run(expectedError, func(t *testing.T) {
			content := cloneContent(deployment)
			modify(&content)
			_, err := NewManifest(content, signAsAllTrustees(deployment, content))
			testutil.RequireErrorText(t, err, expectedError)
		})
	}
}

func TestParseManifest(t *testing.T) {
	original := newTestDeployment(t).GetManifest()
	for _, testCase := range []struct{ oldText, newText, expectedError string }{
		{"\n", "\r\n", ""},
		{`"format_version": 1,`, `"format_version": 3, "new_field": 1,`, "format_version is 3, expected 1 or 2"},
		{`"format_version": 1,`, `"format_version": 2, "inherited_revocation_count": 1,`, "inherited_revocation_count is 1"},
		{`"format_version": 1,`, `"format_version": 2, "inherited_revocation_count": -1,`, "inherited_revocation_count is -1"},
		{`"format_version": 1,`, "", "format_version is 0, expected 1"},
		{`"sequence"`, `"serial"`, `unknown field "serial"`},
		{`"deployment_id": "`, `"deployment_id": "00`, "deployment_id has 34 characters"},
		{"\n}\n", "}[]", "unexpected data after the JSON object"},
		{"\n}\n", "}{}", "format_version is 0, expected 1"},
	} {
		manifest, err := ParseManifest(bytes.ReplaceAll(original.EncodeJSON(), []byte(testCase.oldText), []byte(testCase.newText)))
		testutil.RequireErrorText(t, err, testCase.expectedError)
		if err == nil && manifest.GetDigest() != original.GetDigest() {
			t.Errorf("digest is %s, expected %s", manifest.GetDigest(), original.GetDigest())
		}
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add(newTestDeployment(f).GetManifest().EncodeJSON())
	f.Fuzz(func(t *testing.T, data []byte) {
		manifest, err := ParseManifest(data)
		if err != nil {
			return
		}
		reparsed, err := ParseManifest(manifest.EncodeJSON())
		testutil.RequireErrorText(t, err, "")
		if reparsed.GetDigest() != manifest.GetDigest() {
			t.Errorf("digest after a round trip is %s, expected %s", reparsed.GetDigest(), manifest.GetDigest())
		}
	})
}
