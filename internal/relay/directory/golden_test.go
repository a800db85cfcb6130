package directory

import (
	"bytes"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// goldenRemovals is a record of the log "removals" as 0.4.0 writes it: {1: "s01", 2: {1: [{1: 1, 2: key}], 2: [{"ID": "lost", "NotAfter": 1000}]}}.
var goldenRemovals = "\xa2\x01\x63s01\x02\xa2\x01\x81\xa2\x01\x01\x02\x58\x20" + string(bytes.Repeat([]byte{7}, 32)) + "\x02\x81\xa2\x62ID\x64lost\x68NotAfter\x19\x03\xe8"

func TestGoldenRemovalsOfALostHistoryStayEnforced(t *testing.T) {
	disk := store.NewMemFS()
	directory, driver := openDirectory(t, identity.Gateway, disk)
	directory.removalFiles.Put("s01", []byte(goldenRemovals))
	driver.RunFor(time.Second)
	storetest.Require(t, directory.Close())

	directory, _ = openDirectory(t, identity.Gateway, disk)
	expected := roster.Removals{
		Members: []roster.RemovedMember{{Index: 1, PublicKey: identity.PublicKey(bytes.Repeat([]byte{7}, 32))}},
		Tokens:  []roster.RevokedToken{{ID: "lost", NotAfter: 1000}},
	}
	if difference := cmp.Diff(expected, directory.ListRemovals("s01").Difference(directory.Get("s01").ListRemovals())); difference != "" {
		t.Errorf("the lost removals differ (-expected +actual):\n%s", difference)
	}
}
