package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

func TestImpossibleClaimDeclaresNoLostHistory(t *testing.T) {
	for name, damage := range map[string]func(*message.ID){
		"epoch":    func(id *message.ID) { id.Serial.Epoch = math.MaxUint64 },
		"sequence": func(id *message.ID) { id.Serial.Sequence = math.MaxUint64 },
		"sender":   func(id *message.ID) { id.Sender += "\xff" },
	} {
		c := newTestCluster(t, Limits{})
		claimed := c.mustCall(&Request{Operation: newPublish("site=s00")}).Status.ID
		claimed.Serial.Epoch -= skippedEpochCount
		possible := claimed
		damage(&claimed)
		hasLoss := func(id message.ID) bool {
			c.confirmDelivery(id, scanner)
			c.mustCall(&Request{Operation: &Register{Member: scanner, Nonce: 2, Resolved: []message.ID{id}}})
			c.runFor(time.Second)
			return c.waitForLeader().replica.state.History.LossEpoch != 0
		}
		expectEqual(t, "loss after a claim with an impossible "+name, false, hasLoss(claimed))
		expectEqual(t, "loss after a possible claim", true, hasLoss(possible))
	}
}
