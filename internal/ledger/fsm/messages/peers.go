package messages

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// peerCursor names the last peer of a page. The zero value precedes every peer.
type peerCursor struct {
	site  string
	index memberset.Index
}

func (c peerCursor) String() string { return c.site + "~" + strconv.Itoa(int(c.index)) }

func parsePeerCursor(text string) (peerCursor, *protocol.Error) {
	if text == "" {
		return peerCursor{}, nil
	}
	siteName, indexText, _ := strings.Cut(text, "~")
	index, err := strconv.ParseUint(indexText, 10, 16)
	if err != nil {
		return peerCursor{}, protocol.Errorf(protocol.Invalid, "after", "after %q is not a cursor that a previous page returned", text)
	}
	return peerCursor{site: siteName, index: memberset.Index(index)}, nil
}

// ListPeers returns one page of a message's targets, by site and index.
func (s *Store) ListPeers(query *protocol.PeersQuery) (*protocol.PeerList, *protocol.Error) {
	e, err := s.FindEntry(query.ID)
	if err != nil {
		return nil, err
	}
	after, err := parsePeerCursor(query.After)
	if err != nil {
		return nil, err
	}
	list, limit := &protocol.PeerList{Unresolved: e.Progress.GetResolution().DescribeSites()}, ClampLimit(query.Limit, protocol.DefaultPeerLimit, protocol.MaxPeerLimit)
	for _, d := range e.AllDeliveries {
		if d.Site.Name < after.site {
			continue
		}
		selected := d.selectPeers(query)
		if query.FailedOnly {
			selected = selected.Intersection(s.Results.GetFailed(query.ID, d.Site.Name))
		}
		page, isTruncated := SelectPage(selected, limit-len(list.Peers), func(index memberset.Index) bool {
			return d.Site.Name > after.site || index > after.index
		})
		list.Peers = s.appendPeers(list.Peers, e, &d, page)
		if isTruncated {
			last := &list.Peers[len(list.Peers)-1]
			list.Next = peerCursor{site: last.Site, index: last.Index}.String()
			break
		}
	}
	return list, nil
}

// SelectPage returns the first limit eligible members, and whether more are eligible.
func SelectPage(members memberset.Set, limit int, isEligible func(memberset.Index) bool) (page memberset.Set, isTruncated bool) {
	for index := range members.All() {
		if !isEligible(index) {
			continue
		}
		if limit == 0 {
			return page, true
		}
		page.Add(index)
		limit--
	}
	return page, false
}

func (d *delivery) selectPeers(query *protocol.PeersQuery) memberset.Set {
	members := d.Record.Targets
	if query.RequiredOnly {
		members = d.Record.Required
	}
	switch {
	case query.State == nil:
		return members
	case *query.State == protocol.PeerPending:
		return members.Intersection(d.Receipts.GetPending())
	case *query.State == protocol.PeerDelivered:
		return d.Receipts.GetDelivered(members)
	default:
		return members.Difference(d.Receipts.GetPending()).Difference(d.Receipts.GetDelivered(members))
	}
}

func (s *Store) appendPeers(peers []protocol.Peer, e *Entry, d *delivery, members memberset.Set) []protocol.Peer {
	pending, late, applied := d.Receipts.GetPending(), d.Receipts.GetLate(), d.Receipts.GetApplied(members)
	var blockers blockerTable
	formerNames, failures := s.listFormerNames(e.GetID(), d), s.Results.Find(e.GetID(), d.Site.Name)
	backlogBlocker := s.Backlogs.findBlocker(e, d)
	if backlogBlocker == nil {
		blockers = s.findBlockers(e, d.Site, members.Intersection(pending))
	}
	for index := range members.All() {
		peer := protocol.Peer{
			Site: d.Site.Name, Index: index, State: protocol.PeerDelivered, Required: d.Record.Required.Contains(index),
			LateReceipt: late.Contains(index), Applied: applied.Contains(index), Result: failures.FindResult(index),
		}
		if member := d.Site.GetRoster().GetMember(index); member != nil {
			peer.Name = member.Name
		}
		peer.Name = cmp.Or(formerNames[index], peer.Name)
		if pending.Contains(index) {
			peer.State, peer.BlockedBy = protocol.PeerPending, cmp.Or(backlogBlocker, blockers[index])
		} else if refusal := d.Receipts.FindRefusal(index); refusal != nil {
			peer.State, peer.Reason, peer.Detail = protocol.PeerRefused, refusal.Reason, refusal.Detail
		}
		peers = append(peers, peer)
	}
	return peers
}

// blockerTable has, for some members, their first pending message.
type blockerTable map[memberset.Index]*message.ID

// addBlocker records id for those of *members that are pending, unless they have an earlier one, and removes them from *members.
func (t blockerTable) addBlocker(id message.ID, pending memberset.Set, members *memberset.Set) {
	blocked := members.Intersection(pending)
	for index := range blocked.All() {
		if t[index] == nil || t[index].Serial.After(id.Serial) {
			t[index] = &id
		}
	}
	members.RemoveAll(blocked)
}

// findBlockers returns, for each of members that has one, its first pending message before e. It consumes members.
func (s *Store) findBlockers(e *Entry, target *core.Site, members memberset.Set) blockerTable {
	blockers := blockerTable{}
	s.Archive.findBlockers(s.Senders[e.Header.Sender], e, target, members.Clone(), blockers)
	previous := message.Serial{Epoch: e.GetSerial().Epoch, Sequence: e.GetSerial().Sequence - 1}
	for item := range s.Senders[e.Header.Sender].streams[target].FindOpen(receipts.StillPending, message.Serial{}, previous, &members) {
		blockers.addBlocker(item.Entry.GetID(), item.GetReceipts().GetPending(), &members)
	}
	return blockers
}

// diffEvents returns what changed in e since reported, which has the receipts of each
// delivery as a watch last reported them, or nil for none. It updates reported.
func diffEvents(e *Entry, reported []*receipts.State, skipsApplied bool) *protocol.Events {
	events := &protocol.Events{Outcome: e.GetOutcome(protocol.LevelDelivered), AppliedOutcome: e.GetOutcome(protocol.LevelApplied)}
	areEqual := (*receipts.State).IsEqual
	if skipsApplied {
		areEqual = (*receipts.State).HasSameDeliveries
	}
	for slot, d := range e.AllDeliveries {
		events.PendingCount += d.Receipts.GetPending().Len()
		if previous := reported[slot]; previous == nil || previous != d.Receipts && !areEqual(previous, d.Receipts) {
			events.Sites = append(events.Sites, d.diffReceipts(reported[slot]))
			reported[slot] = d.Receipts
		}
	}
	return events
}

func (d *delivery) diffReceipts(before *receipts.State) protocol.SiteEvents {
	events := protocol.SiteEvents{Site: d.Site.Name}
	if before == nil {
		events.Targets, events.Required = d.Record.Targets, d.Record.Required
		before = new(receipts.New(events.Targets))
	}
	events.Delivered = d.Receipts.GetDelivered(before.GetPending())
	events.Applied = d.Receipts.GetApplied(before.Awaited[protocol.LevelApplied])
	events.LateReceipt = d.Receipts.GetLate().Intersection(before.Awaited[protocol.LevelDelivered])
	for _, refusal := range d.Receipts.Refusals {
		refusal.Members = refusal.Members.Intersection(before.GetPending())
		if !refusal.Members.IsEmpty() {
			events.Refusals = append(events.Refusals, refusal)
		}
	}
	return events
}
