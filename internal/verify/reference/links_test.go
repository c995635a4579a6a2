package reference

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // Without a colon, so not a URL.
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// findMatches returns the first group of each match of pattern, outside the page's code blocks.
func findMatches(path string, pattern *regexp.Regexp) (matches []string) {
	for _, match := range pattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(testutil.Must(os.ReadFile(path)), nil), -1) {
		matches = append(matches, string(match[1]))
	}
	return matches
}

func hasAnchor(path, anchor string) bool {
	return slices.ContainsFunc(findMatches(path, headingPattern), func(heading string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-") == anchor
	})
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, pattern := range []string{"../../../*.md", "../../../*/*.md", "../../../docs/*/*.md"} {
		pages := testutil.Must(filepath.Glob(pattern))
		if len(pages) == 0 {
			t.Errorf("no page matches %s", pattern)
		}
		for _, page := range pages {
			for _, link := range findMatches(page, linkPattern) {
				target := page
				name, anchor, _ := strings.Cut(link, "#")
				if name != "" {
					target = filepath.Join(filepath.Dir(page), name)
				}
				if _, err := os.Stat(target); err != nil || (anchor != "" && !hasAnchor(target, anchor)) {
					t.Errorf("%s links to %s, which does not exist", page, link)
				}
			}
		}
	}
}
