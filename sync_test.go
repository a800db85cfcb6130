package kernwick_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

func TestSyncWaitsForACommit(t *testing.T) { checkSyncStoresCursor(t, (*kernwick.Node).Commit) }

func TestSyncWaitsForARelease(t *testing.T) { checkSyncStoresCursor(t, (*kernwick.Node).Release) }

// checkSyncStoresCursor checks that a crash after Sync keeps the cursor that was passed to storeCursor.
func checkSyncStoresCursor(t *testing.T, storeCursor func(*kernwick.Node, kernwick.Cursor) error) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node, id := openNode(t, fleet), kernwick.ID{Sender: "s00/test", Epoch: 1, Sequence: 1}
	dataDirectory, copyDirectory := filepath.Join(filepath.Dir(fleet.DeviceConfig), "data"), t.TempDir()
	fleettest.RequireSuccess(t, errors.Join(node.WaitUntilReady(fleet.Context), storeCursor(node, kernwick.NewCursor(id)), node.Sync(fleet.Context)))
	fleettest.RequireSuccess(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory))) // This is what a crash leaves.
	closeAndWipe(t, fleet, node)
	fleettest.RequireSuccess(t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))
	if cursor, _ := openNode(t, fleet).Committed(); !cursor.Covers(id) {
		t.Errorf("the stored cursor %q lacks %v", cursor, id)
	}
}
