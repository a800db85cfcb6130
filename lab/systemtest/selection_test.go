package systemtest

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestSelectionThatIsEmptyInEverySiteIsRejected(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	f.Run(settleTimeout)
	f.requirePublishError(protocol.Publish{To: "class=drone"}, protocol.Invalid)
	f.requirePublishError(protocol.Publish{To: "site", Require: "class=drone"}, protocol.Invalid)
	if sequence := f.publishMessage(protocol.Publish{To: "site"}).Serial.Sequence; sequence != 1 {
		t.Errorf("the sequence after two rejections is %d, expected 1", sequence)
	}
}
