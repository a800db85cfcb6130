// Package knownbug marks tests that show an open bug as expected failures.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"testing"
)

// listVariable names the environment variable with the path of a file that gets one line for each expected failure.
const listVariable = "KERNWICK_TEST_EXPECTED_FAILURE_FILE"

// ExpectFailure ends a test of the open bug id, which docs/known-issues.md lists.
// symptom describes the bug's own effect, and is nil if the promise held. The test is skipped while the
// symptom shows and fails once it does not. A setup error must fail the test before this call.
func ExpectFailure(t testing.TB, id string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatalf("known bug %s did not show: make this a regular test, and delete its entry in docs/known-issues.md", id)
	}
	if path := os.Getenv(listVariable); path != "" {
		if err := appendLine(path, id+" "+t.Name()); err != nil {
			t.Fatalf("%s: %v", listVariable, err)
		}
	}
	t.Skipf("expected failure, known bug %s: %v", id, symptom)
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}
