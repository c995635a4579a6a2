package archive

import (
	"context"
	"regexp"
	"slices"
	"strings"
)

// DeleteTemporaryFiles deletes what killed writers have left in the epoch's collections of a directory. It deletes only those
// of previousNames that still exist, and returns the others for the next call. A write whose file is deleted fails.
func (archive Archive) DeleteTemporaryFiles(ctx context.Context, location Location, groupIDs []uint32, previousNames []string) (names []string, err error) {
	collections := []collection{archive.getSegments(), archive.getSnapshots(), archive.getModels(), archive.getPinnedModels()}
	for _, groupID := range groupIDs {
		collections = append(collections, archive.getChunks(groupID))
	}
	for _, collection := range collections {
		// A temporary file has a dot before its object's name, and a random number after it.
		collection.pattern = regexp.MustCompile(`^\.(?:` + strings.TrimSuffix(strings.TrimPrefix(collection.pattern.String(), "^"), "$") + `)\d+$`)
		baseNames, err := location.listNames(ctx, collection)
		if err != nil {
			return previousNames, err
		}
		for _, baseName := range baseNames {
			if name := collection.formatName(baseName); !slices.Contains(previousNames, name) {
				names = append(names, name)
			} else if err := location.Store.DeleteObject(ctx, name); err != nil {
				return previousNames, location.wrapError(err)
			}
		}
	}
	return names, nil
}
