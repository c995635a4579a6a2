package main

import (
	"os/exec"
	"testing"

	"github.com/pomona-consortium/pomona/internal/overlay"
	"github.com/pomona-consortium/pomona/internal/testutil"
)

const moduleRoot = "../.."

func TestEachVariantCompiles(t *testing.T) {
	for name, substitutions := range substitutionsByVariant {
		t.Run(name, func(t *testing.T) {
			overlayPath, err := overlay.WriteFiles(moduleRoot, t.TempDir(), substitutions)
			testutil.RequireNoError(t, err)
			if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay="+overlayPath, moduleRoot+"/cmd/...").CombinedOutput(); err != nil {
				t.Fatalf("go build: %v\n%s", err, output)
			}
		})
	}
}
