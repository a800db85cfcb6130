package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestLedgerUnderTheSecondReleasesRulesRevivesNoPosition(t *testing.T) {
	f, query := newUpgradedFixture(t)
	f.Revision = 0
	f.elapsed += DefaultPositionTTL
	f.expectClearance(query, allLapsed)
	f.mustSubmit(&Request{Operation: &SetPositions{TTL: new(time.Duration(0))}})
	var symptom error
	if clearance, _ := f.readLateClearance(&query, upperTime(f.elapsed)); clearance.Clear {
		symptom = errors.New("z0 is clear on lapsed positions while a voter runs the second release")
	}
	knownbug.ExpectFailure(t, "K17", symptom)
}
