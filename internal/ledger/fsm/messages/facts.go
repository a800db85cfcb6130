package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// SiteFacts has the concatenated encodings of facts about the members of Site.
type SiteFacts struct {
	_    struct{} `cbor:",toarray"`
	Site string
	Data []byte
}

// FactKinds maps an outcome to the targets that it can change. Skipped changes none.
var FactKinds = [...]receipts.OpenKind{receipt.Delivered: receipts.AwaitingDelivered, receipt.Applied: receipts.AwaitingApplied, receipt.Refused: receipts.StillPending}

// GetFirstSerial returns the first message that fact covers.
func GetFirstSerial(fact *receipt.Fact) message.Serial {
	return message.Serial{Epoch: fact.Epoch, Sequence: fact.First}
}

// GetSerialRange returns the messages that fact covers.
func GetSerialRange(fact *receipt.Fact) receipts.SerialRange {
	return receipts.SerialRange{Epoch: fact.Epoch, First: fact.First, Last: fact.Last}
}

// FindStream returns the messages that fact can concern, or a nil stream.
func (s *RecentMessages) FindStream(target *core.Site, fact *receipt.Fact) (*Sender, *stream) {
	origin := s.Senders[fact.Sender]
	if origin == nil || int(fact.Outcome) >= len(FactKinds) || fact.First > fact.Last {
		return nil, nil
	}
	return origin, origin.streams[target]
}

// RefuseRemoved refuses every pending message of members of target.
func (s *Store) RefuseRemoved(target *core.Site, members memberset.Set) {
	s.refuseArchived(target, members)
	for _, origin := range s.listSenders() {
		if messages := origin.streams[target]; messages != nil {
			for item := range messages.FindOpen(receipts.StillPending, message.Serial{}, lastSerial, &members) {
				s.SetReceipts(item.Entry, item.Slot, s.Interner.InternReceipts(item.GetReceipts().WithRefusal(members, protocol.ReasonRemoved, "")))
			}
		}
	}
}
