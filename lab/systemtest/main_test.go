package systemtest

import (
	"os"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testlock"
)

func TestMain(m *testing.M) {
	testlock.RunShared(m)
	_ = os.RemoveAll(converterDirectory) // It is a temporary directory, or none.
}
