package feed

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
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

// Append appends the base.
func (b *Base) Append(buffer []byte) []byte {
	return b.Tombstones.Append(codec.AppendUint(codec.AppendUint(buffer, b.Epoch), b.PurgedThrough))
}

// ReadBase parses what Base.Append wrote.
func ReadBase(reader *codec.Reader) Base {
	return Base{Epoch: message.Epoch(reader.Uint()), PurgedThrough: Position(reader.Uint()), Tombstones: ReadLastSerials(reader)}
}
