package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxListScanCount bounds the messages that one page of a list examines.
const maxListScanCount = 20_000

// listedMessage is what the filters of a list need from a recent or an archived message.
type listedMessage interface {
	getNumber() uint64
	getID() message.ID
	isZoneMessage() bool
	getDeliveredOutcome() Outcome
	getTargets(*site) memberset.Set
}

func (a *acceptance) getNumber() uint64 { return a.number }

func (m *archivedMessage) getID() message.ID { return m.header.GetID() }

func (e *entry) getDeliveredOutcome() Outcome { return e.getOutcome(LevelDelivered) }

func (m *archivedMessage) getDeliveredOutcome() Outcome { return m.outcome }

func (e *entry) getTargets(target *site) memberset.Set {
	if d, isTargeted := e.findDelivery(target); isTargeted {
		return d.record.Targets
	}
	return nil
}

func (r *route) getTargets(target *site) memberset.Set {
	if d := r.findDestination(target); d != nil {
		return d.Targets
	}
	return nil
}

func (s *messageStore) listMessages(query *ListQuery) (*MessageList, *Error) {
	peer, err := s.newPeerFilter(query.Peer)
	if err != nil {
		return nil, err
	}
	list, limit, scanCount := &MessageList{}, clampLimit(query.Limit, DefaultListLimit, MaxListLimit), 0
	for candidate := range s.allMessagesBefore(query.Sender, cmp.Or(query.Before, math.MaxUint64)) {
		if len(list.Messages) == limit || scanCount == maxListScanCount {
			list.Next = candidate.getNumber() + 1
			break
		}
		scanCount++
		id := candidate.getID()
		isOfSender := id.Sender == query.Sender || query.Sender == "" && !candidate.isZoneMessage()
		if isOfSender && (query.Outcome == nil || candidate.getDeliveredOutcome() == *query.Outcome) && peer.isTargetOf(candidate) {
			list.Messages = append(list.Messages, s.describeListed(s.findSequence(s.senders[id.Sender], id.Serial.Sequence), peer))
		}
	}
	return list, nil
}

func (s *messageStore) describeListed(e *entry, peer *peerFilter) Status {
	status := e.summarizeStatus(nil)
	if peer != nil {
		d, _ := e.findDelivery(peer.home)
		status.Peer = &s.appendPeers(nil, e, &d, memberset.Of(peer.index))[0]
	}
	return status
}

// allMessagesBefore yields the messages below number, newest first. Unless name is empty, it omits most of those of other senders.
func (s *messageStore) allMessagesBefore(name message.Sender, number uint64) iter.Seq[listedMessage] {
	return func(yield func(listedMessage) bool) {
		origin, recent := s.senders[name], s.entries
		if origin != nil {
			recent = origin.entries
		} else if name != "" {
			return
		}
		end, _ := searchNumber(recent, number)
		yieldRecentAfter := func(number uint64) bool {
			for ; end > 0 && recent[end-1].number > number; end-- {
				if !yield(recent[end-1]) {
					return false
				}
			}
			return true
		}
		for m := range s.archive.allArchivedBefore(origin, number) {
			if !yieldRecentAfter(m.number) || !yield(m) {
				return
			}
		}
		yieldRecentAfter(0)
	}
}

// peerFilter selects the messages that target one member. nil selects all.
type peerFilter struct {
	home  *site
	index memberset.Index
}

func (f *peerFilter) isTargetOf(candidate listedMessage) bool {
	return f == nil || candidate.getTargets(f.home).Contains(f.index)
}

// newPeerFilter returns the filter for the member NAME or SITE/NAME, or nil if name is empty.
func (s *messageStore) newPeerFilter(name string) (*peerFilter, *Error) {
	if name == "" {
		return nil, nil
	}
	siteName, memberName, isQualified := strings.Cut(name, "/")
	if !isQualified {
		memberName = name
	}
	homes := slices.DeleteFunc(slices.Clone(s.sites), func(home *site) bool {
		_, found := home.getRoster().FindLatest(memberName)
		return !found || isQualified && home.name != siteName
	})
	switch {
	case len(homes) == 0:
		return nil, errorf(Invalid, "peer", "peer %q is not a member of any site", name)
	case len(homes) > 1:
		return nil, errorf(Conflict, "peer", "peer %q belongs to current or removed members of the sites %s and %s; write it as SITE/NAME", name, homes[0].name, homes[1].name)
	}
	index, _ := homes[0].getRoster().FindLatest(memberName)
	return &peerFilter{home: homes[0], index: index}, nil
}
