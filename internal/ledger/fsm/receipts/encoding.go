package receipts

import (
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// AppendTo omits the Publish records, which the messages hold, if pager is nil.
// AppendTo appends the encoding that snapshots store.
func (r *State) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(r.Awaited.AppendTo(buffer), len(r.Refusals))
	for _, refusal := range r.Refusals {
		buffer = refusal.Members.Append(codec.AppendBytes(codec.AppendUint(buffer, refusal.Reason), refusal.Detail))
	}
	return buffer
}

// AppendTo appends one set for each level.
func (l *LevelSets) AppendTo(buffer []byte) []byte {
	return l[protocol.LevelApplied].Append(l[protocol.LevelDelivered].Append(buffer))
}

// Read decodes the output of State.AppendTo.
func Read(reader *codec.Reader) State {
	value := State{Awaited: ReadLevelSets(reader)}
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		value.Refusals = append(value.Refusals, protocol.Refusal{
			Reason: protocol.Reason(reader.Bounded(uint64(protocol.ReasonRemoved))), Detail: reader.Text(receipt.MaxDetailLength), Members: memberset.Read(reader),
		})
	}
	return value
}

// ReadLevelSets decodes the output of LevelSets.AppendTo.
func ReadLevelSets(reader *codec.Reader) LevelSets {
	return LevelSets{memberset.Read(reader), memberset.Read(reader)}
}
