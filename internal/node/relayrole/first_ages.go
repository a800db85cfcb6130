package relayrole

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// The first poll of a session gets no age: the relay needs the Attach, the name of the start, and a confirmation of the ledger
// that follows a poll. A robot that has lost its link may stand still meanwhile. So the relay asks for that confirmation at
// once, and answers the poll a second time as soon as it has an age.

// firstAges has the sessions that have not been given an age yet.
type firstAges struct {
	links []*link.Link
	// confirmationCount is that of the replicator when all links were last checked.
	confirmationCount uint64
}

// awaitFirstAge is called when the session of peer opens.
func (d *deviceLinks) awaitFirstAge(now monotonic.Time, peer *link.Link) {
	d.devices[peer].firstAgeDeadline = now.Add(firstAgeTimeout)
	if !slices.Contains(d.firstAges.links, peer) {
		d.firstAges.links = append(d.firstAges.links, peer)
	}
}

// sendFirstAges checks all waiting sessions after each confirmation.
func (d *deviceLinks) sendFirstAges(now monotonic.Time) (deadline monotonic.Time) {
	if count := d.replicator.GetConfirmationCount(); count != d.firstAges.confirmationCount {
		d.firstAges.confirmationCount = count
		d.firstAges.links = slices.DeleteFunc(d.firstAges.links, func(peer *link.Link) bool { return !d.trySendFirstAge(now, peer) })
	}
	return d.replicator.GetConfirmationDeadline()
}

// trySendFirstAge reports whether the session of peer still waits.
func (d *deviceLinks) trySendFirstAge(now monotonic.Time, peer *link.Link) (isWaiting bool) {
	state := d.devices[peer]
	if state == nil || state.session == nil || now >= state.firstAgeDeadline {
		return false
	}
	if !state.polls.IsEmpty() {
		if age := d.computePeerAge(now, peer); age < wire.UnknownAge {
			d.sendStatus(now, peer, age, link.NotePlain)
			return false
		}
	}
	return true
}

// computePeerAge returns the age for the last poll of peer, and notes that the session has got one.
func (d *deviceLinks) computePeerAge(now monotonic.Time, peer *link.Link) time.Duration {
	state := d.devices[peer]
	age := state.polls.ComputeDeviceAge(now, state.session.GetLeaseTime())
	if age < wire.UnknownAge {
		state.firstAgeDeadline = 0
	} else if state.firstAgeDeadline.Sub(now) > firstAgeTimeout-urgentPeriod {
		d.replicator.RequestConfirmation(now, peer.Peer().Site)
	}
	return age
}
