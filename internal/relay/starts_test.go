package relay

import (
	"testing"
	"time"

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

func TestRegisteredDeviceWithoutAClaimIsReportedAsUnnamed(t *testing.T) {
	for _, isRegistering := range []bool{false, true} {
		f := newFixture(t)
		f.session.incarnation = 0
		f.receive(wire.Attach{}.Append(nil))
		if isRegistering {
			f.receive(wire.Register{Nonce: 1}.Append(nil))
		}
		for _, delay := range []time.Duration{0, namingTimeout} {
			f.server.Advance(f.now.Add(delay))
			f.session.SetStorageFailed(false)
			if starts, expected := f.server.TakeStarts(), delay > 0 && !isRegistering; (len(starts) == 1) != expected {
				t.Errorf("registering: %t; after %v the sightings are %v, expected one: %t", isRegistering, delay, starts, expected)
			}
		}
	}
}
