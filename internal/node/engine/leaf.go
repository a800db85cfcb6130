package engine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/uplink"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// leafRole connects the inbox to a primary relay.
type leafRole struct {
	engine    *Engine
	selector  *uplink.Selector
	files     *namedlog.Log
	relays    wire.RelayList
	positions positionReporter
	// isLeaseDenied is the result of IsLeaseDenied.
	isLeaseDenied bool
	// now is the time of the Advance in progress.
	now     monotonic.Time
	scratch []byte
}

func openLeafRole(now monotonic.Time, engine *Engine) (*leafRole, error) {
	files, stored, err := namedlog.Open(engine.getStoreConfig())
	if err != nil {
		return nil, err
	}
	leaf := &leafRole{engine: engine, files: files, relays: wire.RelayList{Relays: engine.config.Relays}}
	pool := dial.NewPool(engine.openEndpoint(now, leaf))
	pool.LocalLag().IsLeaf = true
	leaf.selector = uplink.NewSelector(uplink.Config{
		Name:                engine.config.Credentials.Certificate.Name,
		Pool:                pool,
		PollInterval:        leafPollInterval,
		AcceptsAlerts:       true,
		SendPoll:            func(relay *link.Link, token uint64) { leaf.sendPoll(relay, token, link.NoteEliciting) },
		HandlePrimaryChange: leaf.handlePrimaryChange,
	})
	if len(stored) > 0 {
		if err := leaf.restoreRelayList(stored[len(stored)-1]); err != nil {
			return nil, errors.Join(fmt.Errorf("stored relay list: %w", err), files.Close())
		}
	}
	leaf.selector.SetRelays(leaf.relays.Relays)
	return leaf, nil
}

func (l *leafRole) sendPoll(relay *link.Link, token uint64, mode link.NoteMode) {
	l.scratch = wire.Poll{Token: token, StorageFailed: l.engine.inbox.IsStorageFailed()}.Append(l.scratch[:0])
	relay.SendNote(l.scratch, mode)
}

func (l *leafRole) handlePrimaryChange(now monotonic.Time, previous, next *link.Link) {
	if previous != nil {
		l.engine.inbox.Detach()
		previous.SetPreferred(false)
		previous.Send(link.Control, []byte{byte(wire.TypeDetach)})
	}
	if next == nil {
		return
	}
	l.engine.config.Logger.Debug("primary relay changed", "relay", next.Peer().Name)
	next.SetPreferred(true)
	if index := slices.IndexFunc(l.relays.Relays, isFallback); index >= 0 {
		l.engine.inbox.SetFallback(l.relays.Relays[index].Name)
	}
	l.engine.inbox.SetResultReports(next.Capabilities().HasResults)
	l.engine.inbox.SetPayloadDeltas(next.Capabilities().HasPayloadDeltas)
	l.engine.inbox.SetStallReports(next.Capabilities().HasStallReports)
	l.engine.inbox.SetBacklogCounter(func() int { return next.CountBacklogBytes(link.Control) })
	l.engine.inbox.Attach(now, func(data []byte, isUrgent bool) {
		next.Send(getReceiptClass(isUrgent), data)
		if isUrgent {
			l.engine.coalescer.noteUrgentReceipt(l.now)
		}
		if token, isDue := l.selector.StartDeferredPoll(l.now); isDue {
			l.sendPoll(next, token, link.NoteDeferred)
		}
	})
	l.positions.sendReport(next)
}

func getReceiptClass(isUrgent bool) link.Class {
	if isUrgent {
		return link.Safety
	}
	return link.Control
}

func (l *leafRole) Advance(now monotonic.Time) monotonic.Time {
	l.now = now
	l.selector.SetMaxStaleness(l.engine.inbox.GetMaxStaleness())
	l.selector.Advance(now)
	l.engine.inbox.PruneZonePayloads(now, l.GetCurrentAt())
	l.engine.inbox.ExpireLostSafety(now, l.GetCurrentAt())
	inboxDeadline := l.engine.inbox.Advance(now)
	// A receipt that the inbox has just sent may have brought a poll forward.
	return min(inboxDeadline, l.selector.Advance(now), l.files.Advance(now))
}

func (l *leafRole) GetCurrentAt() monotonic.Time { return l.selector.CurrentAt() }

func (l *leafRole) IsLeaseDenied() bool { return l.isLeaseDenied }

func (l *leafRole) GetPrimary() string {
	if primary := l.selector.Primary(); primary != nil && primary.IsResponsive() {
		return primary.Peer().Name
	}
	return ""
}

func (l *leafRole) GetCounters(linkCounters link.Counters) Counters {
	counters := Counters{Link: linkCounters}
	received := l.engine.inbox.Counters()
	counters.PayloadBytes = received.PayloadBytes + counters.Link.DuplicateStreamBytes
	counters.DistinctPayloadBytes = received.DistinctPayloadBytes
	counters.RebuildCount, counters.FailedRebuildCount = received.RebuildCount, received.FailedRebuildCount
	return counters
}

func (l *leafRole) Close() error { return l.files.Close() }

func (l *leafRole) Authorize(certificate *identity.Certificate) error {
	isListed := slices.ContainsFunc(l.relays.Relays, func(relay wire.RelayAddress) bool { return relay.Name == certificate.Name })
	if certificate.Role == identity.Leaf || !isListed {
		return fmt.Errorf("%s is not a relay of this device", certificate.Name)
	}
	return nil
}

func (l *leafRole) HandleUp(now monotonic.Time, relayLink *link.Link) {
	relayLink.SetKeepalive(0) // Polls and receipts renew the leases.
	l.HandleResponsiveness(now, relayLink)
}

func (l *leafRole) HandleDown(now monotonic.Time, relayLink *link.Link) {
	l.HandleResponsiveness(now, relayLink)
}

func (l *leafRole) HandleResponsiveness(monotonic.Time, *link.Link) {
	l.engine.hasLinkEvent = true
	l.selector.HandleLinkChange()
}

func (l *leafRole) HandleMessage(now monotonic.Time, from *link.Link, _ link.Class, data []byte) error {
	if wire.GetType(data) == wire.TypeRelayList {
		return wire.Handle(data, wire.ReadRelayList, l.adoptRelayList)
	}
	if wire.GetType(data) == wire.TypeRenewal {
		return wire.Handle(data, identity.ReadChain, func(chain identity.Chain) error {
			l.engine.offerRenewal(&chain)
			return nil
		})
	}
	if wire.GetType(data) == wire.TypePositionAnswer {
		return wire.Handle(data, wire.ReadPositionAnswer, l.positions.handleAnswer)
	}
	if from != l.selector.Primary() {
		return nil
	}
	err := l.engine.inbox.HandleMessage(now, data)
	isBurstEnd := l.engine.inbox.IsSyncDue(now)
	if isBurstEnd {
		from.DeferAck(now) // The receipt carries it.
	}
	l.engine.coalescer.noteOffer(len(data), isBurstEnd)
	return err
}

func (l *leafRole) HandleNote(now monotonic.Time, from *link.Link, data []byte) error {
	if wire.GetType(data) != wire.TypeStatus {
		return wire.RejectType(data)
	}
	return wire.Handle(data, wire.ReadStatus, func(status wire.Status) error {
		if from == l.selector.Primary() {
			l.isLeaseDenied = status.PeerAge >= wire.UnknownAge
		}
		l.selector.HandleStatus(now, from, status)
		return nil
	})
}

func (l *leafRole) HandleChunk(now monotonic.Time, from *link.Link, transfer, offset uint64, data []byte) {
	if transfer%2 == 0 {
		l.engine.coalescer.noteChunk(now, offset, len(data))
		l.engine.inbox.HandleChunk(now, transfer, offset, data)
		return
	}
	l.engine.coalescer.noteChunk(now, 0, len(data)) // Each chunk of a batch counts as a small payload.
	batch, err := from.AssembleUnordered(transfer, offset, data)
	if batch != nil && from == l.selector.Primary() {
		err = l.engine.inbox.HandleMessage(now, batch)
	}
	if err != nil {
		l.engine.config.Logger.Warn("closing a link after an invalid message", "peer", from.Peer().Name, "error", err)
		from.Close(now, err.Error())
	}
}

func (l *leafRole) Produce(monotonic.Time, *link.Link, link.Class) bool { return false }
