package feed

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// LastSerial states that Serial is the last of some messages of a sender that targeted Members.
type LastSerial struct {
	Serial  message.Serial
	Members memberset.Set
}

// LastSerials summarizes a set of messages by the last one of each sender for each member. The
// elements of a sender have disjoint members. The slices and sets are replaced, never modified.
type LastSerials map[message.Sender][]LastSerial

// Find returns the last message of sender that targeted member, or the zero Serial.
func (l LastSerials) Find(sender message.Sender, member memberset.Index) message.Serial {
	for _, last := range l[sender] {
		if last.Members.Contains(member) {
			return last.Serial
		}
	}
	return message.Serial{}
}

// Add adds the message id, which targeted targets.
func (l *LastSerials) Add(id message.ID, targets memberset.Set) {
	isCovered := func(last LastSerial) bool { return last.Serial.After(id.Serial) && targets.IsSubsetOf(last.Members) }
	if slices.ContainsFunc((*l)[id.Sender], isCovered) {
		return
	}
	var updated []LastSerial
	for _, last := range (*l)[id.Sender] {
		if last.Members.Intersects(targets) {
			if last.Serial.After(id.Serial) {
				targets = targets.Difference(last.Members)
			} else {
				last.Members = last.Members.Difference(targets)
			}
		}
		if !last.Members.IsEmpty() {
			updated = append(updated, last)
		}
	}
	if !targets.IsEmpty() {
		updated = append(updated, LastSerial{Serial: id.Serial, Members: targets})
	}
	if *l == nil {
		*l = LastSerials{}
	}
	(*l)[id.Sender] = updated
}

// Append appends the summary, with senders in name order.
func (l LastSerials) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, len(l))
	for _, sender := range slices.Sorted(maps.Keys(l)) {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, sender), len(l[sender]))
		for _, last := range l[sender] {
			buffer = last.Members.Append(last.Serial.Append(buffer))
		}
	}
	return buffer
}

// ReadLastSerials parses what LastSerials.Append wrote.
func ReadLastSerials(reader *codec.Reader) LastSerials {
	parsed := LastSerials{}
	for range reader.Count() {
		sender := message.ReadSender(reader)
		for range reader.Count() {
			parsed[sender] = append(parsed[sender], LastSerial{Serial: message.ReadSerial(reader), Members: memberset.Read(reader)})
		}
	}
	return parsed
}
