package layers

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	moduleRoot   = "../../.."
	modulePrefix = "github.com/pomona-consortium/pomona/"
	// This layer and those below it may import none of ioPackages.
	firstPureLayer = "State machines"
)

var (
	ioPackages = []string{"net/http", "os", "os/exec", "syscall", "golang.org/x/sys/unix"}
	// State machines must also be deterministic.
	nondeterministicPackages = []string{"crypto/rand", "math/rand", "math/rand/v2", "net", "time"}

	packagePattern = regexp.MustCompile("`([a-z/-]+)`")
)

// layerTable is the table under "Layers" in docs/contributor/architecture.md.
type layerTable struct {
	names           []string // from the top
	layersByPackage map[string]int
}

func readLayerTable(t *testing.T) layerTable {
	page, err := os.ReadFile(path.Join(moduleRoot, "docs/contributor/architecture.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## Layers\n")
	table := layerTable{layersByPackage: map[string]int{}}
	for line := range strings.Lines(section) {
		cells := strings.Split(line, "|")
		if len(cells) < 4 {
			continue
		}
		if strings.Contains(cells[1], "**") {
			table.names = append(table.names, strings.Trim(cells[1], " *"))
		}
		for _, match := range packagePattern.FindAllStringSubmatch(cells[2], -1) {
			table.layersByPackage[match[1]] = len(table.names) - 1
		}
	}
	return table
}

// findEntry returns the entry of the table that is the package or its nearest parent, or "".
func (table layerTable) findEntry(importPath string) string {
	for name := strings.TrimPrefix(strings.TrimPrefix(importPath, modulePrefix), "internal/"); name != "."; name = path.Dir(name) {
		if _, found := table.layersByPackage[name]; found {
			return name
		}
	}
	return ""
}

// findLayer puts a fixture, whose name ends in "test", in the top layer.
func (table layerTable) findLayer(importPath string) int {
	if strings.HasSuffix(importPath, "test") {
		return 0
	}
	return table.layersByPackage[table.findEntry(importPath)]
}

// listImports returns a line for each package, with its path and then those of its imports.
func listImports(t *testing.T) string {
	command := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...")
	command.Dir, command.Stderr = moduleRoot, os.Stderr
	listing, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(listing)
}

func TestImportsFollowLayers(t *testing.T) {
	table := readLayerTable(t)
	pureLayer := slices.Index(table.names, firstPureLayer)
	if pureLayer < 0 {
		t.Fatalf("the layers are %q, expected one named %q", table.names, firstPureLayer)
	}
	isUsed := map[string]bool{}
	for line := range strings.Lines(listImports(t)) {
		fields := strings.Fields(line)
		importer, entry, layer := fields[0], table.findEntry(fields[0]), table.findLayer(fields[0])
		if entry == "" {
			t.Errorf("%s is missing from the layers of docs/contributor/architecture.md", importer)
			continue
		}
		isUsed[entry] = true
		for _, imported := range fields[1:] {
			switch {
			case strings.HasPrefix(imported, modulePrefix) && table.findLayer(imported) < layer:
				t.Errorf("%s, in %q, imports %s from the higher layer %q",
					importer, table.names[layer], imported, table.names[table.findLayer(imported)])
			case layer >= pureLayer && entry != "api" && slices.Contains(ioPackages, imported),
				layer == pureLayer && slices.Contains(nondeterministicPackages, imported):
				t.Errorf("%s, in %q, may not import %s", importer, table.names[layer], imported)
			}
		}
	}
	for entry := range table.layersByPackage {
		if !isUsed[entry] {
			t.Errorf("docs/contributor/architecture.md lists %s, which is not a package", entry)
		}
	}
}

// The restore of earlier backups is a second implementation of enrollment and merges, on which nothing else may depend.
func TestOnlyTheCommandLineImportsTheFrozenRestore(t *testing.T) {
	const frozenPath = modulePrefix + "internal/backup/frozen"
	for line := range strings.Lines(listImports(t)) {
		if importer, imports, _ := strings.Cut(line, " "); strings.Contains(imports, frozenPath) &&
			importer != frozenPath && importer != modulePrefix+"internal/cli/operator" {
			t.Errorf("%s imports %s", importer, frozenPath)
		}
	}
}
