package ledger

import (
	"testing"
	"time"
)

func TestOriginalDoesNotInheritTheGuaranteeOfItsCopy(t *testing.T) {
	for name, test := range map[string]struct {
		isDeclaredAtStart bool
		expected          string
	}{"declared before the original's start": {true, "clear"}, "declared after it": {false, "robot-0:pending"}} {
		t.Run(name, func(t *testing.T) {
			guaranteed, initial := newGuaranteedClass(2*time.Second), stateReader
			if test.isDeclaredAtStart {
				initial = guaranteed
			}
			c := newZoneCluster(t, initial)
			query := c.publishConfirmedClosure()
			c.mustCall(&Request{Operation: &SetSettings{Settings: newZoneSettings(guaranteed)}})
			c.runStarts(query, duplicateTimeout, 1, c.registerStart(1))
			c.runStarts(query, 2*duplicateTimeout, 1)
			c.closeZone("door", "")
			c.runFor(5 * time.Second)
			c.confirmLatestMessage(stateSender, 1, robot2)
			c.expectClearance(zoneQuery, test.expected)
		})
	}
}
