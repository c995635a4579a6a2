package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

var modelPattern = regexp.MustCompile(`^[0-9a-f]{32}\.\d{19}$`)

func (archive Archive) getModels() collection { return archive.getCollection("models", modelPattern) }

// formatModelPrefix keeps a study's name, which a researcher chooses, out of paths.
func formatModelPrefix(study string) string {
	hash := sha256.Sum256([]byte(study))
	return fmt.Sprintf("%x.", hash[:16])
}

func (archive Archive) formatModelName(study string, version uint64) string {
	return archive.getModels().formatName(fmt.Sprintf("%s%019d", formatModelPrefix(study), version))
}

// WriteModel writes model to every location, and fails if one location does.
func (archive Archive) WriteModel(ctx context.Context, model *statev1.ArchivedModel) error {
	return archive.writeMessage(ctx, archive.formatModelName(model.Study, model.Metadata.GetVersion()), model)
}

// ListModelVersions returns the versions of a study that have an object of their own, newest first.
func (archive Archive) ListModelVersions(ctx context.Context, study string) (versions []uint64, err error) {
	names, err := archive.listNames(ctx, archive.getModels())
	prefix := formatModelPrefix(study)
	for _, name := range slices.Backward(names) {
		if digits, isOfStudy := strings.CutPrefix(name, prefix); isOfStudy {
			version, _ := strconv.ParseUint(digits, 10, 64)
			versions = append(versions, version)
		}
	}
	return versions, err
}

// ReadModel reads any intact copy of a model. Its release need not be in the archived log.
func (archive Archive) ReadModel(ctx context.Context, study string, version uint64) (*statev1.ArchivedModel, error) {
	model := &statev1.ArchivedModel{}
	return model, archive.readMessage(ctx, archive.formatModelName(study, version), model)
}
