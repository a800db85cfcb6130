package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger"
)

func TestMessageOfAnEarlierRecoverySurvivesWhenTheHistoriesMeet(t *testing.T) {
	t.Parallel()
	f, startFirst := startRivalHistories(t, [2]int{1, 1})
	gateways := f.listNodes("s00-gateway")
	f.cutPaths(gateways[:1], gateways[1:])
	startFirst()
	f.Run(settleTimeout)
	id := f.mustCallGateway(gateways[0], f.buildPublish(ledger.Publish{To: "class=gateway", Retention: time.Hour})).Status.ID
	f.mustCallGateway(gateways[0], &ledger.StatusQuery{ID: id})
	f.SetFilter(nil)
	f.Run(3 * settleTimeout)
	var symptom error
	if err := f.callLedger("s00", ledger.Request{Operation: &ledger.StatusQuery{ID: id}}).Err; err != nil {
		if err.Code != ledger.NotFound {
			t.Fatalf("the status query failed with code %v: %v", err.Code, err)
		}
		symptom = fmt.Errorf("the accepted message %s is lost: %w", id, err)
	}
	knownbug.ExpectFailure(t, "ledgerfixes-1", symptom)
}
