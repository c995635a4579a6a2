package tokenfile

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	hexLength = 2 * patient.TokenSize
	// base64Length excludes the padding character.
	base64Length = (8*patient.TokenSize + 5) / 6

	spreadsheetRemedy = "export the column again as text, without opening it in a spreadsheet"
)

var (
	errZeroToken = errors.New("token is all zeros, which linkage tools write for an invalid record")

	standardBase64, urlBase64 = base64.RawStdEncoding.Strict(), base64.RawURLEncoding.Strict()

	scientificNotationPattern = regexp.MustCompile(`^\d+([.,]\d+[eE][+-]?|[eE][+-])\d+$`)
	// A spreadsheet keeps 15 to 17 significant digits of a number, and replaces the rest with zeros.
	roundedNumberPattern = regexp.MustCompile(`^[1-9]\d{10,15}[1-9]0{40,}$`)
	formulaErrorPattern  = regexp.MustCompile(`^(#[A-Z/0]+[?!]?|#+|Err:\d+)$`)
)

// ParseToken decodes one token. Hex may be in either letter case, and base64 in either alphabet, with
// or without padding. The error names the cause and never contains text.
func ParseToken(text string, encoding identity.TokenEncoding) (patient.Token, error) {
	text = unwrapCell(text)
	token, isValid := decodeToken(text, encoding)
	switch {
	case !isValid:
		return patient.Token{}, diagnoseToken(text, encoding)
	case token.IsZero():
		return patient.Token{}, errZeroToken
	case strings.HasSuffix(text, "0000000000") && roundedNumberPattern.MatchString(text):
		return patient.Token{}, errors.New("token is a number that a spreadsheet has rounded: " + spreadsheetRemedy)
	}
	return token, nil
}

// FormatToken returns the canonical text of token: lower-case hex, or padded standard base64.
func FormatToken(token patient.Token, encoding identity.TokenEncoding) string {
	if encoding == identity.TokenEncodingBase64 {
		return base64.StdEncoding.EncodeToString(token[:])
	}
	return hex.EncodeToString(token[:])
}

// unwrapCell removes white space, and the markers ="..." and ' that keep a spreadsheet cell as text.
func unwrapCell(text string) string {
	text = strings.TrimSpace(text)
	if formula, found := strings.CutPrefix(text, `="`); found {
		return strings.TrimSuffix(formula, `"`)
	}
	return strings.TrimPrefix(text, "'")
}

// trimHexPrefix removes the prefix with which SQL Server (0x) or PostgreSQL (\x) exports binary values.
func trimHexPrefix(text string) string {
	if len(text) >= 2 && (text[0] == '0' || text[0] == '\\') && (text[1] == 'x' || text[1] == 'X') {
		return text[2:]
	}
	return text
}

func decodeToken(text string, encoding identity.TokenEncoding) (token patient.Token, isValid bool) {
	if encoding == identity.TokenEncodingBase64 {
		if text = strings.TrimSuffix(text, "="); len(text) != base64Length {
			return token, false
		}
		length, err := standardBase64.Decode(token[:], []byte(text))
		if err != nil {
			length, err = urlBase64.Decode(token[:], []byte(text))
		}
		return token, err == nil && length == len(token)
	}
	if text = trimHexPrefix(text); len(text) != hexLength {
		return token, false
	}
	var digits [hexLength]byte
	copy(digits[:], text)
	_, err := hex.Decode(token[:], digits[:])
	return token, err == nil
}

// diagnoseToken explains why decodeToken refused text.
func diagnoseToken(text string, encoding identity.TokenEncoding) error {
	switch {
	case text == "":
		return errors.New("token is empty")
	case scientificNotationPattern.MatchString(text):
		return errors.New("token is a number in scientific notation, as a spreadsheet writes it: " + spreadsheetRemedy)
	case formulaErrorPattern.MatchString(text):
		return errors.New("token is a spreadsheet's error value: " + spreadsheetRemedy)
	}
	otherEncoding, expectedLength, digits := identity.TokenEncodingBase64, hexLength, trimHexPrefix(text)
	if encoding == identity.TokenEncodingBase64 {
		otherEncoding, expectedLength, digits = identity.TokenEncodingHex, base64Length, strings.TrimSuffix(text, "=")
	}
	token, isValid := decodeToken(text, otherEncoding)
	if isValid && token.IsZero() {
		return errZeroToken
	}
	if isValid && (len(text) >= hexLength || strings.Trim(text, "0123456789abcdefABCDEF") != "") {
		return fmt.Errorf("token is in %s, but the manifest's token_encoding is %s", otherEncoding, encoding)
	}
	length := utf8.RuneCountInString(digits)
	switch {
	case length == expectedLength:
		return fmt.Errorf("token has a character that is not valid in %s", encoding)
	case length < expectedLength && encoding != identity.TokenEncodingBase64 && strings.Trim(digits, "0123456789") == "":
		return fmt.Errorf("token has %d characters, expected %d in %s; a spreadsheet may have removed leading zeros",
			length, expectedLength, encoding)
	default:
		return fmt.Errorf("token has %d characters, expected %d in %s", length, expectedLength, encoding)
	}
}
