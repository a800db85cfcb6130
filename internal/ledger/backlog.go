package ledger

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A feed has the messages of each sender in order. A message for which the site is unresolved
// therefore keeps the sender's later messages to that site out of the feed, in a backlog.

// siteBacklogs has the backlog of each sender for one site, by ascending sequence.
// The site is unresolved for the first message of each.
type siteBacklogs map[message.Sender][]streamItem

func (b siteBacklogs) listSenders() []message.Sender { return slices.Sorted(maps.Keys(b)) }

// backlogTable has no empty element.
type backlogTable map[*site]siteBacklogs

func (t backlogTable) getItems(name message.Sender, target *site) []streamItem {
	return t[target][name]
}

func (t backlogTable) setItems(name message.Sender, target *site, items []streamItem) {
	switch backlogs := t[target]; {
	case len(items) == 0:
		delete(backlogs, name)
		if len(backlogs) == 0 {
			delete(t, target)
		}
	case backlogs == nil:
		t[target] = siteBacklogs{name: items}
	default:
		backlogs[name] = items
	}
}

// removeEntry removes e, which has no targets in target and never will.
func (t backlogTable) removeEntry(e *entry, target *site) {
	items := t.getItems(e.header.Sender, target)
	if index, found := slices.BinarySearchFunc(items, e.getSerial(), compareItem); found {
		t.setItems(e.header.Sender, target, queue.RemoveIndexes(items, []int{index}))
	}
}

// drainBacklog announces the messages that precede the first one for which target is unresolved.
func (s *messageStore) drainBacklog(name message.Sender, target *site) {
	items := s.backlogs.getItems(name, target)
	for len(items) > 0 && !items[0].entry.progress.getResolution().blocksFeed(target) {
		s.announceDelivery(items[0])
		items[0], items = streamItem{}, items[1:]
	}
	s.backlogs.setItems(name, target, items)
}

// announceDelivery also announces a message that has expired in the backlog, because its targets need a gap notice.
func (s *messageStore) announceDelivery(item streamItem) {
	e := item.entry
	d := &s.editProgress(e).otherSites.deliveries[item.slot-1]
	// A snapshot may share the record that has no position.
	d.record = new(*d.record)
	s.appendRecord(d.site, d.record)
	s.senders[e.header.Sender].appendToStream(item, d)
	if e.progress.isExpired() {
		s.announceExpiry(e, item.slot)
		s.startHistory(e)
	}
	s.messageObserver.handleMessageChange(e)
}

// refuseRemovedInBacklogs complements refuseRemoved, which finds only announced messages.
func (s *recentMessages) refuseRemovedInBacklogs(target *site, members memberset.Set) {
	for _, name := range s.backlogs[target].listSenders() {
		for _, item := range s.backlogs.getItems(name, target) {
			if current := item.getReceipts(); current.getPending().Intersects(members) {
				s.setReceipts(item.entry, item.slot, s.interner.internReceipts(current.withRefusal(members, ReasonRemoved, "")))
			}
		}
	}
}

// findBlocker returns the message that keeps d, a delivery of e, out of its feed, or nil.
func (t backlogTable) findBlocker(e *entry, d *delivery) *message.ID {
	if d.isAnnounced() {
		return nil
	}
	return new(t.getItems(e.header.Sender, d.site)[0].entry.getID())
}
