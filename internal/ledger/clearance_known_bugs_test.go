package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestClearanceOfAMessageWaitsForATargetOutsideTheZone(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := &ClearanceQuery{ID: c.mustCall(&Request{Operation: newClosure("z0")}).Status.ID, Zone: "z0"}
	c.confirmDelivery(query.ID, robot0)
	c.confirmDelivery(query.ID, robot2)
	c.runFor(200 * time.Millisecond)
	var symptom error
	if c.mustCall(&Request{Operation: query}).Clearance.Clear {
		symptom = errors.New("z0 is clear at once, although the robots outside it have not confirmed the message")
	}
	knownbug.ExpectFailure(t, "K3", symptom)
}

func TestLedgerUnderTheSecondReleasesRulesRevivesNoPosition(t *testing.T) {
	f, query := newUpgradedFixture(t)
	f.Revision = 0
	f.elapsed += DefaultPositionTTL
	f.expectClearance(query, allLapsed)
	f.mustSubmit(&Request{Operation: &SetPositions{TTL: new(time.Duration(0))}})
	var symptom error
	if clearance, _ := f.readClearance(&query, upperTime(f.elapsed)); clearance.Clear {
		symptom = errors.New("z0 is clear on lapsed positions while a voter runs the second release")
	}
	knownbug.ExpectFailure(t, "K17", symptom)
}
