package inbox

import (
	"errors"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func newRecoveringOffer(sequence uint64, closed []string, open ...string) *wire.Offer {
	return newSafetyOffer(stateSender, sequence, zonestate.State{Closed: closed, IsRecovering: true, Open: open}.Encode())
}

func TestUndeclaredZoneStaysClosedDuringARecovery(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	expectClosed := func(offer *wire.Offer, expected ...string) {
		t.Helper()
		f.sendOffers(offer)
		if actual := f.inbox.GetZones().State.Closed; !slices.Equal(actual, expected) {
			t.Fatalf("the closed zones are %q, expected %q", actual, expected)
		}
	}
	expectClosed(newStateOffer(1, "b", "y", "z"), "b", "y", "z")
	f.sendGap(&wire.Gap{Previous: newSerial(1), Sender: stateSender, Epoch: 1, First: 2, Last: 2})
	expectClosed(newRecoveringOffer(3, []string{"a"}, "b"), "a", "y", "z")
	expectClosed(newRecoveringOffer(4, []string{"a"}, "b", "y"), "a", "z")
	expectClosed(newStateOffer(5))
}

func TestUndeclaredZoneStaysClosedAcrossARestart(t *testing.T) {
	disk := store.NewMemFS()
	f := openInbox(t, disk, withSite)
	f.sendOffers(newStateOffer(1, "z"))
	for sequence, isPowerLoss := range []bool{true, false, true} {
		if isPowerLoss {
			disk = disk.Crash(nil)
		} else {
			storetest.Require(t, f.inbox.Close())
		}
		f = openInbox(t, disk, withSite)
		f.sendOffers(newRecoveringOffer(uint64(sequence+2), []string{"a"}))
		if actual := f.inbox.GetZones().State.Closed; !slices.Equal(actual, []string{"a", "z"}) {
			t.Fatalf("after restart %d the closed zones are %q, expected a and z", sequence+1, actual)
		}
	}
	f = openInbox(t, disk.Crash(nil), withSite)
	f.sendOffers(newRecoveringOffer(5, []string{"a"}, "z"))
	if actual := f.inbox.GetZones().State.Closed; !slices.Equal(actual, []string{"a"}) {
		t.Errorf("the closed zones are %q, although the state opens z", actual)
	}
}

func TestUndeclaredZoneStaysClosedOnARobotThatMissedItsClosure(t *testing.T) {
	f := openInbox(t, store.NewMemFS(), withSite)
	f.sendOffers(newStateOffer(1))
	f.sendGap(&wire.Gap{Previous: newSerial(1), Sender: stateSender, Epoch: 1, First: 2, Last: 2})
	f.sendOffers(newRecoveringOffer(3, []string{"a"}))
	var symptom error
	if !slices.Contains(f.inbox.GetZones().State.Closed, "z") {
		symptom = errors.New("zone z is open, although only the loss of its declaration ended its closure")
	}
	knownbug.ExpectFailure(t, "ZONES-8", symptom)
}
