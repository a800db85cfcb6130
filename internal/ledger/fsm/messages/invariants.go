package messages

import (
	"errors"
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// These bound the time of a check. With more senders, it omits the closures.
const (
	maxCheckedEntryCount  = 32
	maxCheckedSenderCount = 256
)

// CheckMessageInvariants returns the first violation among the newest messages and the closures. It reads no page.
func (s *RecentMessages) CheckMessageInvariants() error {
	newest := s.Entries[max(len(s.Entries)-maxCheckedEntryCount, 0):]
	var payloadBytes, weight uint64
	for i, e := range newest {
		if i > 0 && newest[i-1].Number >= e.Number || e.Number > s.LastNumber {
			return fmt.Errorf("message %s has the number %d, which is out of order", e.GetID(), e.Number)
		}
		if err := s.checkEntry(e); err != nil {
			return fmt.Errorf("message %s: %w", e.GetID(), err)
		}
		if weight += e.getView().getWeight(); !e.Progress.IsExpired() {
			payloadBytes += uint64(e.getChargedSize())
		}
	}
	if len(newest) == len(s.Entries) && (payloadBytes != s.Recent.payloadBytes || weight != s.Recent.Weight) {
		return fmt.Errorf("the totals are %d bytes and the weight %d, expected %d and %d", s.Recent.payloadBytes, s.Recent.Weight, payloadBytes, weight)
	}
	if len(s.Senders) > maxCheckedSenderCount {
		return nil
	}
	for _, origin := range s.Senders {
		for _, tracked := range origin.Closures {
			e, confirmed := tracked.Entry, tracked.Confirmed
			if e.Progress.IsExpired() || e.Progress.isSuperseded || e.Progress.Location != InMemory {
				return fmt.Errorf("closure %s is expired, superseded or not recent", e.GetID())
			}
			if !confirmed[protocol.LevelApplied].IsSubsetOf(confirmed[protocol.LevelDelivered]) ||
				!confirmed[protocol.LevelDelivered].IsSubsetOf(e.getTargets(s.Own)) {
				return fmt.Errorf("closure %s is confirmed by %v, and has the targets %v", e.GetID(), confirmed, e.getTargets(s.Own))
			}
		}
	}
	return nil
}

func (s *RecentMessages) checkEntry(e *Entry) error {
	origin := s.Senders[e.Header.Sender]
	if index, found := origin.SearchSequence(e.Header.Sequence); !found || origin.Entries[index] != e || e.Header.Sequence > origin.LastSequence {
		return errors.New("its sender does not list it")
	}
	var required protocol.Counts
	for _, d := range e.AllDeliveries {
		if err := d.checkReceipts(e.Progress.IsExpired()); err != nil {
			return fmt.Errorf("site %s: %w", d.Site.Name, err)
		}
		required.AddCounts(d.Receipts.CountStates(d.Record.Required), 1)
	}
	if counted, _ := e.countRequired(); counted != required {
		return fmt.Errorf("its required targets are counted as %+v, expected %+v", counted, required)
	}
	if outcome := e.GetOutcome(protocol.LevelDelivered); e.Progress.completedAt != 0 && outcome != protocol.OutcomeComplete {
		return fmt.Errorf("it was complete, and is now %s", outcome)
	}
	return nil
}

func (d *delivery) checkReceipts(isExpired bool) error {
	targets, awaited := d.Record.Targets, d.Receipts.Awaited
	var refused memberset.Set
	for _, refusal := range d.Receipts.Refusals {
		if refused.Intersects(refusal.Members) {
			return fmt.Errorf("targets %v are refused twice", refused.Intersection(refusal.Members))
		}
		refused.AddAll(refusal.Members)
	}
	switch pending := d.Receipts.GetPending(); {
	case !d.Record.Required.IsSubsetOf(targets) || !refused.IsSubsetOf(targets):
		return fmt.Errorf("required %v or refused %v exceeds the targets %v", d.Record.Required, refused, targets)
	case !awaited[protocol.LevelDelivered].IsSubsetOf(awaited[protocol.LevelApplied]) || !awaited[protocol.LevelApplied].IsSubsetOf(targets):
		return fmt.Errorf("the awaited members %v are not nested in the targets %v", awaited, targets)
	case pending.Intersects(refused) || isExpired && !pending.IsEmpty():
		return fmt.Errorf("targets %v are pending after a refusal or the expiry", pending)
	}
	return nil
}
