package systemtest

import (
	"os"
	"testing"
)

func TestMain(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(converterDirectory) // It is a temporary directory, or none.
}
