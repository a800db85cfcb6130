package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestDelayedCopyRestoresNoImmobilizationUnderTheSecondReleasesRules(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	f.Revision = 0
	statement := &Request{Nonce: 1, CallTime: f.Stamp.Wall.toCallTime(), Operation: &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}}
	f.mustSubmit(statement)
	f.mustSubmit(&Request{Nonce: 2, Operation: &Immobilize{Name: "s00-robot-0"}})
	for number := range uint64(maxNonceCount) {
		f.mustSubmit(&Request{Nonce: 10 + number, Operation: &SetPositions{}})
	}
	var symptom error
	if f.submitRequest(statement); f.members.states[robot0].Immobilization != nil {
		symptom = errors.New("the delayed copy restored a withdrawn immobilization while a voter runs the second release")
	}
	knownbug.ExpectFailure(t, "K17", symptom)
}
