package patient

import (
	"fmt"
	"regexp"
)

// MaxSpendIDLength is below the length of a token in any encoding, so a spend ID that is logged is never a token.
const MaxSpendIDLength = 40

var spendIDPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// CheckSpendID validates the name of a prior spend that several hospitals or tokens may state. It allows no capital
// letters, so that two spellings of one name cannot count twice. The error omits spendID, which may be a token.
func CheckSpendID(spendID string) error {
	if len(spendID) > MaxSpendIDLength || !spendIDPattern.MatchString(spendID) {
		return fmt.Errorf("expected 1 to %d lowercase letters, digits, dots, hyphens and underscores, starting with a letter or digit",
			MaxSpendIDLength)
	}
	return nil
}
