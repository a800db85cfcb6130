package messages

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxListScanCount bounds the messages that one page of a list examines.
const maxListScanCount = 20_000

// listedMessage is what the filters of a list need from a recent or an archived message.
type listedMessage interface {
	getNumber() uint64
	GetID() message.ID
	IsZoneMessage() bool
	getDeliveredOutcome() protocol.Outcome
	getTargets(*core.Site) memberset.Set
}

func (a *acceptance) getNumber() uint64 { return a.Number }

func (m *archivedMessage) GetID() message.ID { return m.header.GetID() }

func (e *Entry) getDeliveredOutcome() protocol.Outcome { return e.GetOutcome(protocol.LevelDelivered) }

func (m *archivedMessage) getDeliveredOutcome() protocol.Outcome { return m.outcome }

func (e *Entry) getTargets(target *core.Site) memberset.Set {
	if d, isTargeted := e.FindDelivery(target); isTargeted {
		return d.Record.Targets
	}
	return nil
}

func (r *route) getTargets(target *core.Site) memberset.Set {
	if d := r.findDestination(target); d != nil {
		return d.Targets
	}
	return nil
}

// ListMessages returns one page of messages, newest first.
func (s *Store) ListMessages(query *protocol.ListQuery) (*protocol.MessageList, *protocol.Error) {
	peer, err := s.newPeerFilter(query.Peer)
	if err != nil {
		return nil, err
	}
	list, limit, scanCount := &protocol.MessageList{}, ClampLimit(query.Limit, protocol.DefaultListLimit, protocol.MaxListLimit), 0
	for candidate := range s.allMessagesBefore(query.Sender, cmp.Or(query.Before, math.MaxUint64)) {
		if len(list.Messages) == limit || scanCount == maxListScanCount {
			list.Next = candidate.getNumber() + 1
			break
		}
		scanCount++
		id := candidate.GetID()
		isOfSender := id.Sender == query.Sender || query.Sender == "" && !candidate.IsZoneMessage()
		if isOfSender && (query.Outcome == nil || s.getListedOutcome(candidate) == *query.Outcome) && peer.isTargetOf(candidate) {
			list.Messages = append(list.Messages, s.describeListed(s.findSequence(s.Senders[id.Sender], id.Serial.Sequence), peer))
		}
	}
	return list, nil
}

// getListedOutcome does not rely on a stored outcome that a removal has yet to update.
func (s *Store) getListedOutcome(candidate listedMessage) protocol.Outcome {
	if m, isArchived := candidate.(*archivedMessage); isArchived && s.awaitsRemoval(m.Number) {
		candidate = s.Senders[m.header.Sender].unpackMessage(m)
	}
	return candidate.getDeliveredOutcome()
}

func (s *Store) describeListed(e *Entry, peer *peerFilter) protocol.Status {
	status := e.SummarizeStatus(nil)
	status.ResultCount = s.Results.CountFailed(status.ID)
	if peer != nil {
		d, _ := e.FindDelivery(peer.home)
		status.Peer = &s.appendPeers(nil, e, &d, memberset.Of(peer.index))[0]
	}
	return status
}

// allMessagesBefore yields the messages below number, newest first. Unless name is empty, it omits most of those of other senders.
func (s *Store) allMessagesBefore(name message.Sender, number uint64) iter.Seq[listedMessage] {
	return func(yield func(listedMessage) bool) {
		origin, recent := s.Senders[name], s.Entries
		if origin != nil {
			recent = origin.Entries
		} else if name != "" {
			return
		}
		end, _ := SearchNumber(recent, number)
		yieldRecentAfter := func(number uint64) bool {
			for ; end > 0 && recent[end-1].Number > number; end-- {
				if !yield(recent[end-1]) {
					return false
				}
			}
			return true
		}
		for m := range s.Archive.allArchivedBefore(origin, number) {
			if !yieldRecentAfter(m.Number) || !yield(m) {
				return
			}
		}
		yieldRecentAfter(0)
	}
}

// peerFilter selects the messages that target one member. nil selects all.
type peerFilter struct {
	home  *core.Site
	index memberset.Index
}

func (f *peerFilter) isTargetOf(candidate listedMessage) bool {
	return f == nil || candidate.getTargets(f.home).Contains(f.index)
}

// newPeerFilter returns the filter for the member NAME or SITE/NAME, or nil if name is empty.
func (s *Store) newPeerFilter(name string) (*peerFilter, *protocol.Error) {
	if name == "" {
		return nil, nil
	}
	siteName, memberName, isQualified := strings.Cut(name, "/")
	if !isQualified {
		memberName = name
	}
	homes := slices.DeleteFunc(slices.Clone(s.Sites), func(home *core.Site) bool {
		_, found := home.GetRoster().FindLatest(memberName)
		return !found || isQualified && home.Name != siteName
	})
	switch {
	case len(homes) == 0:
		return nil, protocol.Errorf(protocol.Invalid, "peer", "peer %q is not a member of any site", name)
	case len(homes) > 1:
		return nil, protocol.Errorf(protocol.Conflict, "peer", "peer %q belongs to current or removed members of the sites %s and %s; write it as SITE/NAME", name, homes[0].Name, homes[1].Name)
	}
	index, _ := homes[0].GetRoster().FindLatest(memberName)
	return &peerFilter{home: homes[0], index: index}, nil
}
