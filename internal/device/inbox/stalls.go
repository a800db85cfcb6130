package inbox

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// stallTable has the reasons why senders are blocked on this device, for the publishers' view of it.
type stallTable struct {
	config  *Config
	streams *streamTable
	// list has at most one element for each sender and cause, oldest first.
	list wire.Stalls
	// isAccepted means that the relay takes wire.Stalls, and isUnsent that it lacks the present list.
	isAccepted, isUnsent bool
}

func truncateDetail(detail string) string {
	return strings.ToValidUTF8(detail[:min(len(detail), receipt.MaxDetailLength)], "")
}

// addStall replaces the stall of the same sender and cause, unless that is of an earlier message.
func (t *stallTable) addStall(added wire.Stall) {
	t.dropEnded()
	added.Detail = truncateDetail(added.Detail)
	index := slices.IndexFunc(t.list, func(known wire.Stall) bool { return known.ID.Sender == added.ID.Sender && known.Cause == added.Cause })
	switch {
	case index < 0:
		if added.Cause == wire.StallDecoder {
			t.config.Logger.Warn("a message stays pending, because its decoder gives no verdict", "id", added.ID, "error", added.Detail)
		}
		t.list, t.isUnsent = append(t.list, added), true
	case t.list[index] != added && !added.ID.Serial.After(t.list[index].ID.Serial):
		t.list[index], t.isUnsent = added, true
	}
}

// dropEnded removes the stalls of the messages that have got a verdict or a commit since.
func (t *stallTable) dropEnded() {
	t.list = slices.DeleteFunc(t.list, func(stall wire.Stall) bool {
		s := t.streams.bySender[stall.ID.Sender]
		passed := s.committed
		if stall.Cause == wire.StallDecoder {
			passed = s.getResolved()
		}
		hasEnded := !stall.ID.Serial.After(passed)
		t.isUnsent = t.isUnsent || hasEnded
		return hasEnded
	})
}

// sendChanges sends the oldest stalls, if they may have changed.
func (t *stallTable) sendChanges(u *uplink) {
	if t.dropEnded(); t.isUnsent && t.isAccepted && u.send != nil {
		t.isUnsent = false
		u.sendMessage(t.list[:min(len(t.list), wire.MaxStallCount)].Append(nil), false)
	}
}

// SetStallReports precedes an Attach. isAccepted means that the relay takes wire.Stalls.
func (in *Inbox) SetStallReports(isAccepted bool) {
	in.stalls.isAccepted, in.stalls.isUnsent = isAccepted, len(in.stalls.list) > 0
}

// ReportStall shows publishers why the application cannot take the entry with id, until it is committed.
func (in *Inbox) ReportStall(id message.ID, detail string) error {
	s := in.streams.bySender[id.Sender]
	if s == nil || !id.Serial.After(s.committed) || id.Serial.After(s.getConfirmed()) {
		return fmt.Errorf("id %s is not that of an uncommitted entry: %w", id, ErrNotStored)
	}
	in.stalls.addStall(wire.Stall{ID: id, Cause: wire.StallApplication, Detail: detail})
	return nil
}
