package directory

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestLostRemovalsAndRevocationsHoldUntilARosterIncludesThem(t *testing.T) {
	disk := store.NewMemFS()
	directory, driver := openDirectory(t, identity.Gateway, disk)
	lost, recovered := newRoster("s00", 3), newRoster("s00", 1<<20)
	lost.Members[1].Removed, lost.RevokedTokens = true, []roster.RevokedToken{{ID: "leaked"}}
	directory.Update(lost)
	directory.Update(recovered)
	for range 2 {
		if directory.Authorize(&identity.Certificate{Name: "robot", Site: "s00", Index: 1}) == nil || !directory.ExportRosters()[0].IsTokenRevoked("leaked") {
			t.Fatal("the recovered roster has undone the removal or the revocation")
		}
		driver.RunFor(time.Second)
		storetest.Require(t, directory.Close())
		directory, driver = openDirectory(t, identity.Gateway, disk)
	}
	merged, _ := recovered.MergeLost(directory.GetLost("s00"))
	if directory.Update(merged); directory.GetLost("s00") != nil {
		t.Error("the directory keeps a roster that the current one supersedes")
	}
}
