package ticket

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxEndedEpochCount bounds Log.Ended. A ticket from before that many elections counts as lost.
const maxEndedEpochCount = 256

// Log numbers the commands of a ledger, and knows which tickets name one of its states. It is part of the replicated
// state, so indexes continue to ascend when a later history puts that state into a new consensus log.
type Log struct {
	// Epoch and Index belong to the last counted command.
	Epoch message.Epoch `cbor:"1,keyasint,omitempty"`
	Index uint64        `cbor:"2,keyasint,omitempty"`
	// Ended has the earlier epochs, the oldest first. It is replaced, never modified.
	Ended []EndedEpoch `cbor:"3,keyasint,omitempty"`
}

// EndedEpoch says how far this log has followed Epoch. A lost branch may have continued it beyond LastIndex.
type EndedEpoch struct {
	_         struct{} `cbor:",toarray"`
	Epoch     message.Epoch
	LastIndex uint64
}

// CountCommand assigns the next index to a command of epoch.
func (l *Log) CountCommand(epoch message.Epoch) {
	if epoch != l.Epoch && l.Epoch != 0 {
		kept := l.Ended[max(len(l.Ended)+1-maxEndedEpochCount, 0):]
		l.Ended = append(slices.Clip(kept), EndedEpoch{Epoch: l.Epoch, LastIndex: l.Index})
	}
	l.Epoch = epoch
	l.Index++
}

// Contains reports whether the present state descends from the one that t names.
func (l *Log) Contains(t Ticket) bool {
	if t.Epoch == l.Epoch {
		return t.Epoch != 0 && t.Index <= l.Index
	}
	return slices.ContainsFunc(l.Ended, func(ended EndedEpoch) bool {
		return ended.Epoch == t.Epoch && t.Index <= ended.LastIndex
	})
}

// CanOrder reports whether the log has every command that was committed after t. It lacks that knowledge for a ticket
// of an earlier history, whose lost part may have executed the call and then undone it.
func (l *Log) CanOrder(t Ticket) bool {
	return l.Contains(t) && history.OfEpoch(t.Epoch) == history.OfEpoch(l.Epoch)
}
