package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
)

func TestSecondRecoveryKeepsTheWaitOfTheFirst(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		continuity charter.Continuity
		isWaiting  bool
	}{{charter.ContinuityComplete, false}, {charter.ContinuityMajority, false}, {charter.ContinuityUnknown, true}, {charter.ContinuityComplete, true}} {
		f.BeginHold(step.continuity, "a recovery")
		ledgertest.ExpectEqual(t, "is waiting", step.isWaiting, f.Phase.Hold.IsWaiting)
	}
}
