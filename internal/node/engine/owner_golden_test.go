package engine

import (
	"os"
	"testing"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// The second release wrote this file.
func TestGoldenOwnerFileNamesItsNode(t *testing.T) {
	content, err := os.ReadFile("testdata/owner")
	storetest.Require(t, err)
	files := store.NewMemFS()
	storetest.WriteFile(t, files, "owner", content)
	stored, err := readOwner(files)
	if err != nil || stored == nil || stored.String() != "robot-7 (member 7 of site s00, key 01020304, fleet 3b6a27bc)" {
		t.Errorf("owner = %v, error = %v", stored, err)
	}
}
