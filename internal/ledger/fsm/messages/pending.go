package messages

import (
	"iter"

	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// PendingIndex finds the messages that are pending for one member, without a scan of the others. It is valid until the next command.
type PendingIndex struct {
	store *Store
	peer  *peerFilter
}

// PendingSpan is a range of one sender's sequences in Page, any of which may be pending.
type PendingSpan = archivedSpan

// GetPage returns the page that AllArchived reads.
func (s *archivedSpan) GetPage() *ArchivePage { return s.page }

// OpenPendingIndex returns the index of the member SITE/NAME.
func (s *Store) OpenPendingIndex(name string) (PendingIndex, *protocol.Error) {
	peer, err := s.newPeerFilter(name)
	if peer == nil && err == nil {
		err = protocol.Errorf(protocol.Invalid, "peer", "peer must not be empty")
	}
	return PendingIndex{store: s, peer: peer}, err
}

func describePending(header *feed.Header, accepted *acceptance) protocol.PendingMessage {
	return protocol.PendingMessage{
		Serial: header.GetSerial(), Priority: header.Priority, Size: header.Size, Subject: header.Subject, AcceptedAt: accepted.acceptedAt.ToTime(),
	}
}

// AllRecent yields the pending messages of origin that are in memory, in ascending order.
func (p PendingIndex) AllRecent(origin *Sender) iter.Seq[protocol.PendingMessage] {
	return func(yield func(protocol.PendingMessage) bool) {
		if announced := origin.streams[p.peer.home]; announced != nil {
			for item := range announced.FindOpen(receipts.StillPending, message.Serial{}, lastSerial, new(memberset.Of(p.peer.index))) {
				if !yield(describePending(&item.Entry.Header, &item.Entry.acceptance)) {
					return
				}
			}
		}
		for _, item := range p.store.Backlogs.getItems(origin.name, p.peer.home) {
			if item.GetReceipts().GetPending().Contains(p.peer.index) && !yield(describePending(&item.Entry.Header, &item.Entry.acceptance)) {
				return
			}
		}
	}
}

// ListSpans returns, in ascending order, the spans that contain the pending archived messages of origin. It reads no page.
func (p PendingIndex) ListSpans(origin *Sender) (spans []*PendingSpan) {
	announced, members := origin.streams[p.peer.home], memberset.Of(p.peer.index)
	for i := 0; announced != nil && i < len(origin.Spans); i++ {
		if span := &origin.Spans[i]; span.page.totals.retainedCount > 0 && announced.getRuns(false).HasPending(span.SerialRange, members) {
			spans = append(spans, span)
		}
	}
	return spans
}

// AllArchived yields the pending messages of span in ascending order.
func (p PendingIndex) AllArchived(origin *Sender, span *PendingSpan) iter.Seq[protocol.PendingMessage] {
	return func(yield func(protocol.PendingMessage) bool) {
		for _, m := range p.store.Archive.listSpanMessages(origin, span, span.SerialRange) {
			d := m.findDestination(p.peer.home)
			isPending := d != nil && !m.isExpired && d.Targets.Contains(p.peer.index) && origin.findArchivedReceipts(m, d).GetPending().Contains(p.peer.index)
			if isPending && !yield(describePending(&m.header, &m.acceptance)) {
				return
			}
		}
	}
}

// FindBlocker returns Peer.BlockedBy for a pending message of origin.
func (p PendingIndex) FindBlocker(origin *Sender, sequence uint64) *message.ID {
	return p.store.describeListed(p.store.findSequence(origin, sequence), p.peer).Peer.BlockedBy
}
