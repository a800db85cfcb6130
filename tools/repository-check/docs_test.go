package repositorycheck

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// maxWordCounts has the budget of each directory or page of the manual that is read from start to end.
var maxWordCounts = map[string]int{
	"docs/start": 1200, "docs/concepts": 4000, "docs/integrate": 3500, "docs/operate": 4500,
	"README.md": 700, "docs/performance.md": 700,
}

var (
	linkPattern        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
	// A list of open bugs has no budget.
	knownIssuesSectionPattern = regexp.MustCompile(`(?s)\n## Known issues\n.*?\n## `)

	testDeclarationPattern = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)`)
	testCitationPattern    = regexp.MustCompile("`((?:Test|Fuzz|Benchmark)[A-Z]\\w+)`")
	pathCitationPattern    = regexp.MustCompile("`((?:cmd|examples|internal|lab|scenarios|tools)/[\\w/.-]+)`")
)

// readFiles returns the text of each file whose path ends with suffix, by that path.
func readFiles(t *testing.T, suffix string) map[string]string {
	texts := map[string]string{}
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		text, err := os.ReadFile(path)
		texts[path] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return texts
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestLinksOfTheManualHaveTargets(t *testing.T) {
	t.Chdir(rootDirectory)
	pages := readFiles(t, ".md")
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

// The journal and the changelog describe earlier code too, so they are exempt.
func TestManualCitesOnlyExistingTestsAndPaths(t *testing.T) {
	t.Chdir(rootDirectory)
	var testNames []string
	for _, source := range readFiles(t, "_test.go") {
		for _, declaration := range testDeclarationPattern.FindAllStringSubmatch(source, -1) {
			testNames = append(testNames, declaration[1])
		}
	}
	for path, text := range readFiles(t, ".md") {
		if strings.HasPrefix(path, "journal/") || path == "CHANGELOG.md" {
			continue
		}
		for _, citation := range testCitationPattern.FindAllStringSubmatch(text, -1) {
			if !slices.Contains(testNames, citation[1]) {
				t.Errorf("%s: the test %s does not exist", path, citation[1])
			}
		}
		for _, citation := range pathCitationPattern.FindAllStringSubmatch(text, -1) {
			if _, err := os.Stat(citation[1]); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

func TestJournalIndexesListEveryEntry(t *testing.T) {
	t.Chdir(rootDirectory)
	pages := readFiles(t, ".md")
	isListed := map[string]bool{"journal/README.md": true}
	for _, index := range []string{"journal/README.md", "journal/bugs/README.md"} {
		for _, link := range linkPattern.FindAllStringSubmatch(pages[index], -1) {
			isListed[filepath.Join(filepath.Dir(index), link[1])] = true
		}
	}
	for path := range pages {
		if strings.HasPrefix(path, "journal/") && !isListed[path] {
			t.Errorf("%s is in neither journal/README.md nor journal/bugs/README.md", path)
		}
	}
}

func TestChangelogStaysShort(t *testing.T) {
	const maxWordCount = 500
	t.Chdir(rootDirectory)
	for release := range strings.SplitSeq(readFiles(t, "CHANGELOG.md")["CHANGELOG.md"], "\n## ") {
		if words := strings.Fields(release); len(words) > maxWordCount {
			t.Errorf("the release %s has %d words in CHANGELOG.md, expected at most %d", words[0], len(words), maxWordCount)
		}
	}
}

func TestGuidesStayShort(t *testing.T) {
	t.Chdir(rootDirectory)
	wordCounts := map[string]int{}
	for path, text := range readFiles(t, ".md") {
		if path == "README.md" {
			text = knownIssuesSectionPattern.ReplaceAllString(text, "\n## ")
		}
		wordCounts[path] = len(strings.Fields(text))
		wordCounts[filepath.Dir(path)] += wordCounts[path]
	}
	for path, maxCount := range maxWordCounts {
		if count := wordCounts[path]; count == 0 || count > maxCount {
			t.Errorf("%s has %d words, expected 1 to %d; move details to docs/reference", path, count, maxCount)
		}
	}
}
