package aggregator

import (
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// selectEpoch returns the epoch to announce. Clients refuse one that differs from their own by more than 1. If ledgerEpoch
// differs that much from the local one, either clock may be wrong, so the runner changes clocks after each refused roster.
func (runner *studyRunner) selectEpoch(ledgerEpoch identity.Epoch, now time.Time) identity.Epoch {
	localEpoch := identity.GetEpoch(now)
	if max(localEpoch, ledgerEpoch)-min(localEpoch, ledgerEpoch) <= 1 {
		return ledgerEpoch
	}
	runner.logger.Warn("the date of the decision group's leader differs from the local one", "ledger_date", ledgerEpoch.GetStartTime().Format(time.DateOnly))
	if runner.prefersLocalEpoch {
		return localEpoch
	}
	return ledgerEpoch
}
