// Package knownbug marks tests that show an open bug as expected failures.
package knownbug

import "testing"

// ExpectFailure ends a test of the open bug id, which docs/known-issues.md lists.
// symptom describes the bug's own effect, and is nil if the promise held. The test is skipped while the
// symptom shows and fails once it does not. A setup error must fail the test before this call.
func ExpectFailure(t testing.TB, id string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatalf("known bug %s did not show: make this a regular test, and delete its entry in docs/known-issues.md", id)
	}
	t.Skipf("expected failure, known bug %s: %v", id, symptom)
}
