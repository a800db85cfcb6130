package messages

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A feed has the messages of each sender in order. A message for which the site is unresolved
// therefore keeps the sender's later messages to that site out of the feed, in a backlog.

// siteBacklogs has the backlog of each sender for one site, by ascending sequence.
// The site is unresolved for the first message of each.
type siteBacklogs map[message.Sender][]StreamItem

func (b siteBacklogs) listSenders() []message.Sender { return slices.Sorted(maps.Keys(b)) }

// backlogTable has no empty element.
type backlogTable map[*core.Site]siteBacklogs

func (t backlogTable) getItems(name message.Sender, target *core.Site) []StreamItem {
	return t[target][name]
}

func (t backlogTable) setItems(name message.Sender, target *core.Site, items []StreamItem) {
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
func (t backlogTable) removeEntry(e *Entry, target *core.Site) {
	items := t.getItems(e.Header.Sender, target)
	if index, found := slices.BinarySearchFunc(items, e.GetSerial(), compareItem); found {
		t.setItems(e.Header.Sender, target, queue.RemoveIndexes(items, []int{index}))
	}
}

// drainBacklog announces the messages that precede the first one for which target is unresolved.
func (s *Store) drainBacklog(name message.Sender, target *core.Site) {
	items := s.Backlogs.getItems(name, target)
	for len(items) > 0 && !items[0].Entry.Progress.GetResolution().BlocksFeed(target) {
		s.announceDelivery(items[0])
		items[0], items = StreamItem{}, items[1:]
	}
	s.Backlogs.setItems(name, target, items)
}

// announceDelivery also announces a message that has expired in the backlog, because its targets need a gap notice.
func (s *Store) announceDelivery(item StreamItem) {
	e := item.Entry
	d := &s.editProgress(e).otherSites.deliveries[item.Slot-1]
	// A snapshot may share the record that has no position.
	d.Record = new(*d.Record)
	s.appendRecord(d.Site, d.Record)
	s.Senders[e.Header.Sender].appendToStream(item, d)
	if e.Progress.IsExpired() {
		s.announceExpiry(e, item.Slot)
		s.startHistory(e)
	}
	s.messageObserver.HandleMessageChange(e)
}

// RefuseRemovedInBacklogs complements RefuseRemoved, which finds only announced messages.
func (s *RecentMessages) RefuseRemovedInBacklogs(target *core.Site, members memberset.Set) {
	for _, name := range s.Backlogs[target].listSenders() {
		for _, item := range s.Backlogs.getItems(name, target) {
			if current := item.GetReceipts(); current.GetPending().Intersects(members) {
				s.SetReceipts(item.Entry, item.Slot, s.Interner.InternReceipts(current.WithRefusal(members, protocol.ReasonRemoved, "")))
			}
		}
	}
}

// findBlocker returns the message that keeps d, a delivery of e, out of its feed, or nil.
func (t backlogTable) findBlocker(e *Entry, d *delivery) *message.ID {
	if d.isAnnounced() {
		return nil
	}
	return new(t.getItems(e.Header.Sender, d.Site)[0].Entry.GetID())
}
