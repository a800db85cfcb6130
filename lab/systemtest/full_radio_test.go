package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// One patch takes the radio 11 s, so only the first fits its retention.
func TestOneOfTheAcceptedPatchesCompletesOnAFullRadio(t *testing.T) {
	t.Parallel()
	const retention = 20 * time.Second
	for _, patchCount := range []int{1, 6} {
		t.Run(fmt.Sprint(patchCount), func(t *testing.T) {
			f := startPatchFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 20}, radio_rate: 16Mbit"}})
			ids := f.publishMany(patchCount, protocol.Publish{Priority: message.Bulk, Size: 1 << 20, Retention: retention})
			f.waitUntilComplete(retention, ids[0])
		})
	}
}
