// Package pending answers a protocol.PendingQuery. The leader does that between two commands, so one answer reads
// only a few archived pages, however long the member's backlog is.
package pending

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// One answer reads at most maxPageCount pages, and for each of several senders at most maxSenderPageCount.
	maxPageCount       = 8
	maxSenderPageCount = 2
)

// search is the plan of one answer.
type search struct {
	index   messages.PendingIndex
	senders []senderSearch
	pages   []*messages.ArchivePage
}

type senderSearch struct {
	name   message.Sender
	origin *messages.Sender
	// spans has all that may hold a pending message. Those from readStart to readEnd, exclusive, are read.
	spans              []*messages.PendingSpan
	readStart, readEnd int
}

func planSearch(store *messages.Store, query *protocol.PendingQuery) (planned search, err *protocol.Error) {
	if planned.index, err = store.OpenPendingIndex(query.Peer); err != nil {
		return search{}, err
	}
	names, senderPageCount := []message.Sender{query.Sender}, maxPageCount
	if query.Sender == "" {
		names, senderPageCount = slices.Sorted(maps.Keys(store.Senders)), maxSenderPageCount
	}
	for _, name := range names {
		sender := senderSearch{name: name, origin: store.Senders[name]}
		if sender.origin == nil {
			continue
		}
		sender.spans = planned.index.ListSpans(sender.origin)
		for sender.readStart < len(sender.spans) && sender.spans[sender.readStart].Last <= query.After {
			sender.readStart++
		}
		sender.readEnd = sender.readStart
		for sender.readEnd < min(len(sender.spans), sender.readStart+senderPageCount) && planned.admitPage(sender.spans[sender.readEnd].GetPage()) {
			sender.readEnd++
		}
		planned.senders = append(planned.senders, sender)
	}
	return planned, nil
}

func (s *search) admitPage(page *messages.ArchivePage) bool {
	if !slices.Contains(s.pages, page) && len(s.pages) < maxPageCount {
		s.pages = append(s.pages, page)
	}
	return slices.Contains(s.pages, page)
}

// FindPages returns the pages that ListMessages would read now.
func FindPages(store *messages.Store, query *protocol.PendingQuery) []*messages.ArchivePage {
	planned, _ := planSearch(store, query) // ListMessages reports the error.
	return planned.pages
}

// ListMessages returns, in name order, the senders that have or may have a pending message.
func ListMessages(store *messages.Store, query *protocol.PendingQuery) (lists []protocol.PendingMessages, err *protocol.Error) {
	planned, err := planSearch(store, query)
	limit, remainingCount := messages.ClampLimit(query.Limit, protocol.DefaultPendingLimit, protocol.MaxPendingLimit), protocol.MaxPendingLimit
	for i := range planned.senders {
		if list := planned.senders[i].listMessages(planned.index, query.After, min(limit, remainingCount)); list.MaxCount > 0 {
			lists, remainingCount = append(lists, list), remainingCount-len(list.Messages)
		}
	}
	return lists, err
}

func (s *senderSearch) listMessages(index messages.PendingIndex, after uint64, limit int) protocol.PendingMessages {
	list := protocol.PendingMessages{Sender: s.name}
	// A message beyond lastKnown is not listed, because an unread one may precede it.
	lastKnown := uint64(math.MaxUint64)
	if s.readEnd < len(s.spans) {
		lastKnown = max(s.spans[s.readEnd].First-1, after)
		list.Next = &lastKnown
	}
	// Both sources ascend, so each contributes at most limit messages, and one more to show that the page is not the last.
	collectMessage := func(collected []protocol.PendingMessage, found protocol.PendingMessage) []protocol.PendingMessage {
		if list.MinCount++; len(collected) <= limit && after < found.Serial.Sequence && found.Serial.Sequence <= lastKnown {
			return append(collected, found)
		}
		return collected
	}
	var recent, archived []protocol.PendingMessage
	for found := range index.AllRecent(s.origin) {
		recent = collectMessage(recent, found)
	}
	for i, span := range s.spans {
		if i < s.readStart || i >= s.readEnd {
			list.MaxCount += int(span.Last - span.First + 1)
			continue
		}
		for found := range index.AllArchived(s.origin, span) {
			archived = collectMessage(archived, found)
		}
	}
	list.MaxCount += list.MinCount
	list.Messages = slices.Concat(archived, recent)
	slices.SortFunc(list.Messages, func(a, b protocol.PendingMessage) int { return cmp.Compare(a.Serial.Sequence, b.Serial.Sequence) })
	if len(list.Messages) > limit {
		list.Messages, list.Next = list.Messages[:limit], new(list.Messages[limit].Serial.Sequence-1)
	}
	if len(list.Messages) > 0 {
		list.BlockedBy = index.FindBlocker(s.origin, list.Messages[0].Serial.Sequence)
	}
	return list
}
