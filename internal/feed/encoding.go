package feed

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/codec"
	"github.com/kernwick/kernwick/internal/memberset"
	"github.com/kernwick/kernwick/internal/message"
)

// Append appends the record.
func (r *Record) Append(buffer []byte) []byte {
	buffer = append(codec.AppendUint(buffer, r.Position), byte(r.Kind))
	if r.Kind != Publish {
		return codec.AppendUint(buffer, r.Reference)
	}
	header := r.Header.Expand()
	return r.Required.Append(r.Targets.Append(header.Append(buffer)))
}

// ReadRecord parses what Record.Append wrote.
func ReadRecord(reader *codec.Reader) *Record {
	record := &Record{Position: Position(reader.Uint()), Kind: Kind(reader.Bounded(uint64(Purge)))}
	if record.Kind != Publish {
		record.Reference = Position(reader.Uint())
		return record
	}
	header := message.ReadHeader(reader)
	record.Header, record.Audience = NewHeader(&header), &Audience{Targets: memberset.Read(reader), Required: memberset.Read(reader)}
	return record
}

// Append appends the base, with senders in name order.
func (b *Base) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.Epoch), b.PurgedThrough)
	buffer = codec.AppendUint(buffer, len(b.Tombstones))
	for _, sender := range slices.Sorted(maps.Keys(b.Tombstones)) {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, sender), len(b.Tombstones[sender]))
		for _, tombstone := range b.Tombstones[sender] {
			buffer = tombstone.Members.Append(tombstone.Serial.Append(buffer))
		}
	}
	return buffer
}

// ReadBase parses what Base.Append wrote.
func ReadBase(reader *codec.Reader) Base {
	base := Base{
		Epoch:         message.Epoch(reader.Uint()),
		PurgedThrough: Position(reader.Uint()),
		Tombstones:    map[message.Sender][]Tombstone{},
	}
	for range reader.Count() {
		sender := message.ReadSender(reader)
		for range reader.Count() {
			tombstone := Tombstone{Serial: message.ReadSerial(reader), Members: memberset.Read(reader)}
			base.Tombstones[sender] = append(base.Tombstones[sender], tombstone)
		}
	}
	return base
}
