package repositorycheck

import (
	"regexp"
	"strings"
	"testing"
)

const (
	knownIssuesPath  = "docs/known-issues.md"
	failureModelPath = "docs/concepts/failure-model.md"
	bugScriptsPath   = "tools/bug-check/expected_failures.tsv"
)

var (
	firstCellPattern       = regexp.MustCompile(`(?m)^\| ([^|]+) \|`)
	expectedFailurePattern = regexp.MustCompile(`(?:knownbug\.ExpectFailure|expectFailureOnlyWithTrigger)\(t, "([^"]+)"`)
	parenthesesPattern     = regexp.MustCompile(` \(([^()]+)\)`)
)

// readKnownIssues returns, by the ID of each open bug, whether it is marked as having no test.
func readKnownIssues(t *testing.T) map[string]bool {
	isMarked := map[string]bool{}
	for _, cell := range firstCellPattern.FindAllStringSubmatch(readFiles(t, knownIssuesPath)[knownIssuesPath], -1) {
		for entry := range strings.SplitSeq(cell[1], ", ") {
			if id, hasMark := strings.CutSuffix(entry, " †"); id != "ID" {
				isMarked[id] = hasMark
			}
		}
	}
	return isMarked
}

// readExpectedFailures returns the path of one expected failure by the ID of each bug that has any.
func readExpectedFailures(t *testing.T) map[string]string {
	paths := map[string]string{}
	for path, source := range readFiles(t, "_test.go") {
		for _, call := range expectedFailurePattern.FindAllStringSubmatch(source, -1) {
			paths[call[1]] = path
		}
	}
	for line := range strings.Lines(readFiles(t, bugScriptsPath)[bugScriptsPath]) {
		id, _, _ := strings.Cut(line, "\t")
		paths[id] = bugScriptsPath
	}
	return paths
}

func TestKnownIssueHasAnExpectedFailureUnlessItIsMarked(t *testing.T) {
	t.Chdir(rootDirectory)
	paths := readExpectedFailures(t)
	for id, isMarked := range readKnownIssues(t) {
		if path, hasTest := paths[id]; isMarked && hasTest {
			t.Errorf("%s marks %s with †, but %s has its expected failure", knownIssuesPath, id, path)
		} else if !isMarked && !hasTest {
			t.Errorf("%s lists %s without †, but no test is an expected failure of it", knownIssuesPath, id)
		}
	}
}

// The failure model names its faults in parentheses.
func TestExpectedFailureIsAKnownIssueOrInTheFailureModel(t *testing.T) {
	t.Chdir(rootDirectory)
	paths := readExpectedFailures(t)
	for id := range readKnownIssues(t) {
		delete(paths, id)
	}
	for _, list := range parenthesesPattern.FindAllStringSubmatch(readFiles(t, failureModelPath)[failureModelPath], -1) {
		for id := range strings.SplitSeq(list[1], ", ") {
			delete(paths, id)
		}
	}
	for id, path := range paths {
		t.Errorf("%s has an expected failure of %s, which is in neither %s nor %s", path, id, knownIssuesPath, failureModelPath)
	}
}
