package backup

import (
	"context"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
)

// OpenOriginWith is [SelectLocation] and [OpenOrigin], with other stores and timers.
func OpenOriginWith(
	ctx context.Context, names []string, key *repository.Key, open func(string) (objectstore.Store, error), startTimer func(time.Duration) <-chan time.Time,
) (*Origin, error) {
	selected, err := storeOpener{open, startTimer}.selectLocation(ctx, names, key)
	if err != nil {
		return nil, err
	}
	return OpenOrigin(ctx, selected, "")
}
