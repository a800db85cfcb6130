package kernwick_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const maxGuideWordCount = 8000

var (
	linkPattern        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// readPages returns the text of each Markdown file by its path.
func readPages(t *testing.T) map[string]string {
	pages := map[string]string{}
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		text, err := os.ReadFile(path)
		pages[path] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return pages
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestLinksOfTheManualHaveTargets(t *testing.T) {
	pages := readPages(t)
	for path, text := range pages {
		for _, link := range linkPattern.FindAllStringSubmatch(text, -1) {
			target, anchor := path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !hasAnchor(pages[target], anchor) {
				t.Errorf("%s: the link %s has no target", path, link[0][1:])
			}
		}
	}
}

func TestGuidesStayShort(t *testing.T) {
	wordCount := 0
	for path, text := range readPages(t) {
		if slices.Contains([]string{"docs/start", "docs/operate", "docs/integrate"}, filepath.Dir(path)) {
			wordCount += len(strings.Fields(text))
		}
	}
	if wordCount == 0 || wordCount > maxGuideWordCount {
		t.Errorf("the parts start, operate and integrate have %d words, expected 1 to %d; move details to docs/reference", wordCount, maxGuideWordCount)
	}
}
