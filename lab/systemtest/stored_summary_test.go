package systemtest

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestStoredSafetySummariesKeepTheFormatOfTheSecondRelease(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	f.waitUntilComplete(settleTimeout, f.publishMessage(ledger.Publish{Sender: "s01/orders", Retention: remoteRetention}))
	for _, gateway := range f.listNodes("s00-gateway") {
		files, contents, err := namedlog.Open(store.Config{FS: store.WithoutWrites(f.GetDisk(gateway)), Name: "safety"})
		requireNoError(t, err)
		requireNoError(t, files.Close())
		if len(contents) == 0 {
			t.Fatalf("%s has stored no summary", gateway)
		}
		for _, content := range contents {
			requireNoError(t, wire.Handle(content, wire.ReadSafetySummary, func(summary wire.SafetySummary) error {
				if len(summary.Retentions) > 0 {
					t.Errorf("a summary of %s has the retentions %v, which that release rejects as trailing bytes", gateway, summary.Retentions)
				}
				return nil
			}))
		}
	}
}
