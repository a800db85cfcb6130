package feed

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Append appends the record.
func (r *Record) Append(buffer []byte) []byte {
	buffer = append(codec.AppendUint(buffer, r.Position), byte(r.Kind))
	if r.Kind == Lease {
		return r.Lease.appendTo(buffer)
	}
	if r.Kind != Publish {
		return codec.AppendUint(buffer, r.Reference)
	}
	header := r.Header.Expand()
	return r.Audience.Append(header.Append(buffer))
}

// ReadRecord parses what Record.Append wrote.
func ReadRecord(reader *codec.Reader) *Record {
	record := &Record{Position: Position(reader.Uint()), Kind: Kind(reader.Bounded(uint64(Lease)))}
	if record.Kind == Lease {
		record.Lease = readLeaseChange(reader)
		return record
	}
	if record.Kind != Publish {
		record.Reference = Position(reader.Uint())
		return record
	}
	header := message.ReadHeader(reader)
	record.Header, record.Audience = NewHeader(&header), new(ReadAudience(reader))
	return record
}

// Append appends the base.
func (b *Base) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.Epoch), b.PurgedThrough)
	return b.Leases.appendTo(b.mergeTombstones().Append(buffer))
}

// ReadBase parses what Base.Append wrote.
func ReadBase(reader *codec.Reader) Base {
	return Base{
		Epoch: message.Epoch(reader.Uint()), PurgedThrough: Position(reader.Uint()),
		Tombstones: ReadLastSerials(reader), Leases: readLeaseTable(reader),
	}
}

// Append appends the audience.
func (a *Audience) Append(buffer []byte) []byte { return a.Required.Append(a.Targets.Append(buffer)) }

// ReadAudience parses what Audience.Append wrote.
func ReadAudience(reader *codec.Reader) Audience {
	return Audience{Targets: memberset.Read(reader), Required: memberset.Read(reader)}
}

// Append appends the description.
func (d *Description) Append(buffer []byte) []byte {
	buffer = append(codec.AppendUint(codec.AppendBytes(buffer, d.Sender), d.Epoch), byte(d.Priority), byte(d.MinFormat))
	buffer = codec.AppendUint(codec.AppendBytes(codec.AppendBytes(buffer, d.ContentType), d.Subject), len(d.Attributes))
	for _, attribute := range d.Attributes {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, attribute.Key), attribute.Value)
	}
	return buffer
}

// ReadDescription parses what Description.Append wrote.
func ReadDescription(reader *codec.Reader) Description {
	description := Description{descriptionKey: descriptionKey{
		Sender: message.ReadSender(reader), Epoch: message.Epoch(reader.Uint()),
		Priority: message.Priority(reader.Bounded(uint64(message.Bulk))), MinFormat: message.Format(reader.Byte()),
		ContentType: reader.Text(message.MaxContentTypeLength), Subject: reader.Text(message.MaxSubjectLength),
	}}
	for range reader.Bounded(message.MaxAttributeCount) {
		description.Attributes = append(description.Attributes,
			message.Attribute{Key: reader.Text(message.MaxAttributeLength), Value: reader.Text(message.MaxAttributeLength)})
	}
	return description
}
