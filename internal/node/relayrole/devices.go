package relayrole

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/relay/directory"
	"github.com/kernwick/kernwick/internal/relay/replication"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// genesisRosterVersion is the roster version whose relays a device has in its configuration.
const genesisRosterVersion = 1

// deviceLinks connects the links of leaves to the server of their site.
type deviceLinks struct {
	self              *identity.Certificate
	replicator        *replication.Replicator
	directory         *directory.Directory
	relayLists        *relayLists
	devices           map[*link.Link]*device
	clocks            map[string]*deviceClocks
	siteWitnesses     siteWitnesses
	firstAges         firstAges
	receiptFrameCount uint64
	scratch           []byte
}

type device struct {
	// session is nil while this relay is only the device's standby, so a gateway
	// fetches the feeds of another site only when it serves a device of that site.
	session          *relay.Session
	relayListVersion uint64
	polls            uplink.PollHistory
	renewal          renewalState
	// firstAgeDeadline is 0 once the session has got an age.
	firstAgeDeadline       monotonic.Time
	rateWindow, lossWindow linkWindow
}

func newDeviceLinks(self *identity.Certificate, replicator *replication.Replicator, directory *directory.Directory, lists *relayLists) *deviceLinks {
	return &deviceLinks{self: self, replicator: replicator, directory: directory, relayLists: lists, devices: map[*link.Link]*device{}}
}

func (d *deviceLinks) handleUp(peer *link.Link) {
	d.devices[peer] = &device{relayListVersion: genesisRosterVersion << fallbackVersionBits}
	d.sendRelayList(peer)
}

func (d *deviceLinks) handleDown(now monotonic.Time, peer *link.Link) {
	d.closeSession(now, peer)
	delete(d.devices, peer)
}

func (d *deviceLinks) closeSession(now monotonic.Time, owner *link.Link) {
	if state := d.devices[owner]; state.session != nil {
		state.session.Close()
		state.session = nil
		d.replicator.ReleaseServer(now, owner.Peer().Site)
	}
}

func (d *deviceLinks) sendRelayList(to *link.Link) {
	if list, state := d.relayLists.getAnnounced(to.Peer().Site), d.devices[to]; list.Version > state.relayListVersion {
		state.relayListVersion = list.Version
		to.Send(link.Normal, list.Append(nil))
	}
}

func (d *deviceLinks) handleMessage(now monotonic.Time, from *link.Link, class link.Class, data []byte) error {
	switch wire.GetType(data) {
	case wire.TypeDetach:
		d.closeSession(now, from)
		return nil
	case wire.TypeReceipt:
		d.receiptFrameCount++
	}
	state := d.devices[from]
	if state.session == nil {
		state.session = d.replicator.AcquireServer(now, from.Peer().Site).Open(from, from.Peer().Index)
		from.SetLatePacketHandler(state.session.NoteLatePacket)
		d.awaitFirstAge(now, from)
	}
	session := state.session
	err := session.HandleMessageOfClass(now, class, data)
	if wire.GetType(data) == wire.TypeAttach && from.Peer().Site == d.self.Site {
		d.siteWitnesses.checkFallback(d.directory.Rosters(), from.Peer().Index, session.GetFallback())
	}
	d.trySendFirstAge(now, from)
	return err
}

func (d *deviceLinks) isRobot(peer *identity.Certificate) bool {
	site := d.directory.Get(peer.Site)
	return site != nil && int(peer.Index) < len(site.Members) && slices.Contains(site.Settings.RobotClasses, site.Members[peer.Index].Class)
}

func (d *deviceLinks) handlePoll(now monotonic.Time, from *link.Link, poll wire.Poll) {
	state, peerAge := d.devices[from], wire.UnknownAge
	awaitsFirstAge := now < state.firstAgeDeadline
	state.polls.RecordPoll(now, poll.Token)
	var incarnation receipt.Incarnation
	if session := state.session; session != nil {
		incarnation = session.GetIncarnation()
		session.SetStorageFailed(poll.StorageFailed)
		state.rateWindow.advanceWindow(now, from, ratePeriod)
		state.lossWindow.advanceWindow(now, from, lossPeriod)
		peerAge = d.computePeerAge(now, from)
	}
	d.clocks[from.Peer().Site].recordPoll(now, from, d.isRobot(from.Peer()), incarnation, poll.Token)
	// A poll that came with a receipt is answered with the next offer, which saves the device a wake-up.
	mode := link.NotePlain
	if from.CanDeferAnswer() && !awaitsFirstAge {
		mode = link.NoteDeferred
	}
	d.sendStatus(now, from, peerAge, mode)
}

// sendStatus answers the last poll of a device.
func (d *deviceLinks) sendStatus(now monotonic.Time, to *link.Link, peerAge time.Duration, mode link.NoteMode) {
	site := to.Peer().Site
	status := wire.Status{Token: d.devices[to].polls.LatestToken(), RelayAge: d.replicator.GetRelayAge(now, site), PeerAge: peerAge}
	// A displaced fallback still follows the ledger, but must be stale before relayRemovalDelay ends.
	if site != d.self.Site && d.relayLists.omitsRelay(site, d.self.Name) {
		status.RelayAge = wire.UnknownAge
	}
	d.scratch = status.Append(d.scratch[:0])
	to.SendNote(d.scratch, mode)
}

func (d *deviceLinks) produceMessage(now monotonic.Time, to *link.Link, class link.Class) bool {
	state := d.devices[to]
	return state != nil && state.session != nil && state.session.Produce(now, class)
}
