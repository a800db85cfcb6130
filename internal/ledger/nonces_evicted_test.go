package ledger

import (
	"testing"
	"time"
)

func TestPositionUpdatesEvictNoResultOfACommand(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	statement := &Request{Nonce: 1, Operation: &Immobilize{Name: "s00-robot-0", Reason: "battery removed", Duration: time.Hour}}
	f.mustSubmit(statement)
	f.mustSubmit(&Request{Nonce: 2, Operation: &Immobilize{Name: "s00-robot-0"}})
	for number := range uint64(maxNonceCount) {
		f.mustSubmit(&Request{Nonce: 10 + number, Operation: &SetPositions{}})
	}
	f.mustSubmit(statement)
	expectEqual(t, "immobilization", nil, f.members.states[robot0].Immobilization)
}
