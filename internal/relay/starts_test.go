package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestOnlyDataFromADeviceShowsThatItsStartRuns(t *testing.T) {
	f := newFixture(t)
	f.session.incarnation = 0
	f.receive(wire.Register{Nonce: 1}.Append(nil))
	f.registrations[0](wire.Registered{Accepted: true, Incarnation: 4})
	if starts := f.server.TakeStarts(); len(starts) > 0 {
		t.Errorf("the ledger's answer counted as the sightings %v", starts)
	}
	f.session.SetStorageFailed(false)
	if starts := f.server.TakeStarts(); len(starts) != 1 || starts[0].Incarnation != 4 {
		t.Errorf("a poll counted as the sightings %v, expected incarnation 4", starts)
	}
}
