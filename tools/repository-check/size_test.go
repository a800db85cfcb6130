package repositorycheck

import (
	"path/filepath"
	"strings"
	"testing"
)

// maxPackageLineCount includes comments, blank lines and the files of every platform, and excludes tests.
const maxPackageLineCount = 6000

func TestNoPackageExceedsTheLineLimit(t *testing.T) {
	t.Chdir(rootDirectory)
	lineCounts := map[string]int{}
	for path, text := range readFiles(t, ".go") {
		if !strings.HasSuffix(path, "_test.go") {
			lineCounts[filepath.Dir(path)] += strings.Count(text, "\n")
		}
	}
	if len(lineCounts) == 0 {
		t.Fatalf("%s has no Go file", rootDirectory)
	}
	for directory, lineCount := range lineCounts {
		if lineCount > maxPackageLineCount {
			t.Errorf("package %s has %d lines without its tests, and the limit is %d; move a part with its own invariants to a new package",
				directory, lineCount, maxPackageLineCount)
		}
	}
}
