// Command variant writes the overlay that builds the product with one experiment's design.
// "make variant" runs it.
package main

import (
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/pomona-consortium/pomona/internal/overlay"
)

// substitutionsByVariant lists what connects each experiment to the product.
var substitutionsByVariant = map[string][]overlay.Substitution{
	"replicatedseeds": replicatedSeedsSubstitutions,
	"blobstore":       blobstoreSubstitutions,
}

func main() {
	if len(os.Args) != 3 || substitutionsByVariant[os.Args[1]] == nil {
		fmt.Fprintf(os.Stderr, "usage, in the module root: variant VARIANT OUTPUT_DIRECTORY\nVARIANT is one of %q\n", slices.Sorted(maps.Keys(substitutionsByVariant)))
		os.Exit(2)
	}
	if _, err := overlay.WriteFiles(".", os.Args[2], substitutionsByVariant[os.Args[1]]); err != nil {
		fmt.Fprintln(os.Stderr, "variant:", err)
		os.Exit(1)
	}
}
