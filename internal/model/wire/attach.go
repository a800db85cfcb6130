package wire

import (
	"strings"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Attach makes the relay the device's primary and restarts delivery after the given positions.
//
// Wire format v1 is frozen, and gives an Attach only a list of IDs. Three statements are therefore patterns in that list,
// which no other file may build or match. None changes a position:
//
//	fallback gateway     the position (0, 0) of NAME/kernwick.fallback, as the first element
//	partial list         the zero ID, as the last element
//	lost safety message  its ID twice, then the lower position of its sender
type Attach struct {
	// Resolved has, for each sender that the device knows, the last message
	// through which everything that targeted it is delivered, refused or skipped.
	// Earlier messages that the device holds may precede it. The last ID of a sender is its position.
	Resolved []message.ID
}

const fallbackSenderSuffix = "/kernwick.fallback"

// NameFallback names a gateway of another site that the device knows. It must precede all other IDs.
func (a *Attach) NameFallback(name string) {
	a.Resolved = append(a.Resolved, message.ID{Sender: message.Sender(name + fallbackSenderSuffix)})
}

// GetFallback returns the argument of NameFallback, or "".
func (a Attach) GetFallback() string {
	if len(a.Resolved) > 0 {
		if name, isFallback := strings.CutSuffix(string(a.Resolved[0].Sender), fallbackSenderSuffix); isFallback {
			return name
		}
	}
	return ""
}

// MarkPartial states that the device omits senders to keep its Attach small. No ID may be added afterwards.
func (a *Attach) MarkPartial() { a.Resolved = append(a.Resolved, message.ID{}) }

// IsPartial reports whether MarkPartial was called.
func (a Attach) IsPartial() bool {
	return len(a.Resolved) > 0 && a.Resolved[len(a.Resolved)-1] == message.ID{}
}

// ReportLostSafety asks for a Gap with UnretainedDetail. lost is the sender's last safety message, which is after resolved.
func (a *Attach) ReportLostSafety(lost message.ID, resolved message.Serial) {
	a.Resolved = append(a.Resolved, lost, lost, message.ID{Sender: lost.Sender, Serial: resolved})
}

// ListLostSafety returns the first argument of each call of ReportLostSafety.
func (a Attach) ListLostSafety() (lost []message.ID) {
	for ids := a.Resolved; len(ids) >= 3; ids = ids[1:] {
		if ids[0] == ids[1] && ids[2].Sender == ids[0].Sender && ids[0].Serial.After(ids[2].Serial) {
			lost = append(lost, ids[0])
		}
	}
	return lost
}

// Append appends the message.
func (a Attach) Append(buffer []byte) []byte {
	return appendList(append(buffer, byte(TypeAttach)), a.Resolved, (*message.ID).Append)
}

// ReadAttach parses an Attach.
func ReadAttach(reader *codec.Reader) Attach {
	return Attach{Resolved: readList(reader, message.ReadID)}
}
