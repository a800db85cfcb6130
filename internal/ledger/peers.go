package ledger

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// peerCursor names the last peer of a page. The zero value precedes every peer.
type peerCursor struct {
	site  string
	index memberset.Index
}

func (c peerCursor) String() string { return c.site + "~" + strconv.Itoa(int(c.index)) }

func parsePeerCursor(text string) (peerCursor, *Error) {
	if text == "" {
		return peerCursor{}, nil
	}
	siteName, indexText, _ := strings.Cut(text, "~")
	index, err := strconv.ParseUint(indexText, 10, 16)
	if err != nil {
		return peerCursor{}, errorf(Invalid, "after", "after %q is not a cursor that a previous page returned", text)
	}
	return peerCursor{site: siteName, index: memberset.Index(index)}, nil
}

func (s *messageStore) listPeers(query *PeersQuery) (*PeerList, *Error) {
	e, err := s.findEntry(query.ID)
	if err != nil {
		return nil, err
	}
	after, err := parsePeerCursor(query.After)
	if err != nil {
		return nil, err
	}
	list, limit := &PeerList{Unresolved: e.progress.getResolution().describeSites()}, clampLimit(query.Limit, DefaultPeerLimit, MaxPeerLimit)
	for _, d := range e.allDeliveries {
		if d.site.name < after.site {
			continue
		}
		page, isTruncated := selectPage(d.selectPeers(query), limit-len(list.Peers), func(index memberset.Index) bool {
			return d.site.name > after.site || index > after.index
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

// selectPage returns the first limit eligible members, and whether more are eligible.
func selectPage(members memberset.Set, limit int, isEligible func(memberset.Index) bool) (page memberset.Set, isTruncated bool) {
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

func (d *delivery) selectPeers(query *PeersQuery) memberset.Set {
	members := d.record.Targets
	if query.RequiredOnly {
		members = d.record.Required
	}
	switch {
	case query.State == nil:
		return members
	case *query.State == PeerPending:
		return members.Intersection(d.receipts.getPending())
	case *query.State == PeerDelivered:
		return d.receipts.getDelivered(members)
	default:
		return members.Difference(d.receipts.getPending()).Difference(d.receipts.getDelivered(members))
	}
}

func (s *messageStore) appendPeers(peers []Peer, e *entry, d *delivery, members memberset.Set) []Peer {
	pending, late, applied := d.receipts.getPending(), d.receipts.getLate(), d.receipts.getApplied(members)
	var blockers blockerTable
	formerNames := s.listFormerNames(e.getID(), d)
	backlogBlocker := s.backlogs.findBlocker(e, d)
	if backlogBlocker == nil {
		blockers = s.findBlockers(e, d.site, members.Intersection(pending))
	}
	for index := range members.All() {
		peer := Peer{
			Site: d.site.name, Index: index, State: PeerDelivered, Required: d.record.Required.Contains(index),
			LateReceipt: late.Contains(index), Applied: applied.Contains(index),
		}
		if member := d.site.getRoster().GetMember(index); member != nil {
			peer.Name = member.Name
		}
		peer.Name = cmp.Or(formerNames[index], peer.Name)
		if pending.Contains(index) {
			peer.State, peer.BlockedBy = PeerPending, cmp.Or(backlogBlocker, blockers[index])
		} else if refusal := d.receipts.findRefusal(index); refusal != nil {
			peer.State, peer.Reason, peer.Detail = PeerRefused, refusal.Reason, refusal.Detail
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
func (s *messageStore) findBlockers(e *entry, target *site, members memberset.Set) blockerTable {
	blockers := blockerTable{}
	s.archive.findBlockers(s.senders[e.header.Sender], e, target, members.Clone(), blockers)
	previous := message.Serial{Epoch: e.getSerial().Epoch, Sequence: e.getSerial().Sequence - 1}
	for item := range s.senders[e.header.Sender].streams[target].findOpen(stillPending, message.Serial{}, previous, &members) {
		blockers.addBlocker(item.entry.getID(), item.getReceipts().getPending(), &members)
	}
	return blockers
}

// diffEvents returns what changed in e since reported, which has the receipts of each
// delivery as a watch last reported them, or nil for none. It updates reported.
func diffEvents(e *entry, reported []*receipts, skipsApplied bool) *Events {
	events := &Events{Outcome: e.getOutcome(LevelDelivered), AppliedOutcome: e.getOutcome(LevelApplied)}
	areEqual := (*receipts).isEqual
	if skipsApplied {
		areEqual = (*receipts).hasSameDeliveries
	}
	for slot, d := range e.allDeliveries {
		events.PendingCount += d.receipts.getPending().Len()
		if previous := reported[slot]; previous == nil || previous != d.receipts && !areEqual(previous, d.receipts) {
			events.Sites = append(events.Sites, d.diffReceipts(reported[slot]))
			reported[slot] = d.receipts
		}
	}
	return events
}

func (d *delivery) diffReceipts(before *receipts) SiteEvents {
	events := SiteEvents{Site: d.site.name}
	if before == nil {
		events.Targets, events.Required = d.record.Targets, d.record.Required
		before = new(newReceipts(events.Targets))
	}
	events.Delivered = d.receipts.getDelivered(before.getPending())
	events.Applied = d.receipts.getApplied(before.awaited[LevelApplied])
	events.LateReceipt = d.receipts.getLate().Intersection(before.awaited[LevelDelivered])
	for _, refusal := range d.receipts.refusals {
		refusal.Members = refusal.Members.Intersection(before.getPending())
		if !refusal.Members.IsEmpty() {
			events.Refusals = append(events.Refusals, refusal)
		}
	}
	return events
}
