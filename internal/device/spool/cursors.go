package spool

import (
	"iter"

	"github.com/kernwick/kernwick"
)

// senderCursors is a cursor by sender, so that a batch stores and commits only its own senders.
type senderCursors map[string]kernwick.Cursor

// replaceSenders takes the part of each sender that cursor has.
func (c senderCursors) replaceSenders(cursor kernwick.Cursor) {
	for _, id := range cursor.IDs() {
		c[id.Sender] = cursor.Select(id.Sender)
	}
}

// selectSenders requires distinct senders.
func (c senderCursors) selectSenders(senders iter.Seq[string]) (selected kernwick.Cursor) {
	for sender := range senders {
		selected.Merge(c[sender])
	}
	return selected
}
