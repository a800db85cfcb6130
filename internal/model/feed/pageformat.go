package feed

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// pageFormat implements paging.Format. docs/internals/storage.md specifies it. A record
// that continues the previous ones takes one byte, beside its size and digest.
type pageFormat struct {
	// hasHeaders is false if a header is abbreviated to its ID.
	hasHeaders bool
}

// The code of a record is firstTemplateCode plus the index of its template, or one of the others.
const (
	expireCode = iota
	purgeCode
	leaseCode
	firstTemplateCode
)

// template is what many Publish records have in common.
type template struct {
	descriptionIndex int
	audience         *Audience
}

// predictor has the previous values of the fields that usually increase by one.
type predictor struct {
	position  Position
	reference uint64
	// sequences is by the index of the description.
	sequences []uint64
}

func (f pageFormat) appendDescription(description *Description, buffer []byte) []byte {
	if !f.hasHeaders {
		description = &Description{descriptionKey: descriptionKey{Sender: description.Sender, Epoch: description.Epoch}}
	}
	return description.Append(buffer)
}

func (t template) appendTo(buffer []byte) []byte {
	return t.audience.Append(codec.AppendUint(buffer, t.descriptionIndex))
}

func (f pageFormat) EncodePage(records []*Record) []byte {
	var descriptions codec.Dictionary[*Description]
	var templates codec.Dictionary[template]
	var previous predictor
	var body []byte
	for _, record := range records {
		code, value, predicted := expireCode, uint64(record.Reference), &previous.reference
		switch record.Kind {
		case Expire:
		case Purge:
			code = purgeCode
		case Lease:
			code, value = leaseCode, previous.reference+1
		case Publish:
			index := descriptions.Add(record.Header.Description, f.appendDescription)
			if index == len(previous.sequences) {
				previous.sequences = append(previous.sequences, 0)
			}
			code = firstTemplateCode + templates.Add(template{descriptionIndex: index, audience: record.Audience}, template.appendTo)
			value, predicted = record.Header.Sequence, &previous.sequences[index]
		}
		if record.Position == previous.position+1 && value == *predicted+1 {
			body = codec.AppendUint(body, 2*code)
		} else {
			body = codec.AppendDelta(codec.AppendUint(codec.AppendUint(body, 2*code+1), record.Position-previous.position-1), value, *predicted+1)
		}
		previous.position, *predicted = record.Position, value
		if record.Kind == Lease {
			body = record.Lease.appendTo(body)
		}
		if f.hasHeaders && record.Kind == Publish {
			body = append(codec.AppendUint(body, record.Header.Size), record.Header.Digest[:]...)
		}
	}
	return append(codec.AppendUint(templates.Append(descriptions.Append(nil)), len(records)), body...)
}

func (f pageFormat) DecodePage(data []byte) ([]*Record, error) {
	reader := codec.NewReader(data)
	descriptions := codec.ReadList(&reader, ReadDescription)
	templates := codec.ReadList(&reader, func(reader *codec.Reader) template {
		index := reader.Uint()
		if index >= uint64(len(descriptions)) {
			reader.Fail("template has no description")
		}
		return template{descriptionIndex: int(index), audience: new(ReadAudience(reader))}
	})
	previous, count := predictor{sequences: make([]uint64, len(descriptions))}, reader.Count()
	records, values, headers := make([]*Record, count), make([]Record, count), make([]Header, count)
	for i := range records {
		record, tag := &values[i], int(reader.Bounded(uint64(2*(firstTemplateCode+len(templates))-1)))
		code, predicted := tag/2, &previous.reference
		if code >= firstTemplateCode {
			predicted = &previous.sequences[templates[code-firstTemplateCode].descriptionIndex]
		}
		previous.position, *predicted = previous.position+1, *predicted+1
		if tag%2 == 1 {
			previous.position += Position(reader.Uint())
			*predicted = codec.ReadDelta(&reader, *predicted)
		}
		records[i], record.Position = record, previous.position
		switch code {
		case expireCode:
			record.Kind, record.Reference = Expire, Position(*predicted)
		case purgeCode:
			record.Kind, record.Reference = Purge, Position(*predicted)
		case leaseCode:
			record.Kind, record.Lease = Lease, readLeaseChange(&reader)
		default:
			shared := templates[code-firstTemplateCode]
			headers[i].Description, headers[i].Sequence = &descriptions[shared.descriptionIndex], *predicted
			if f.hasHeaders {
				headers[i].Size, headers[i].Digest = uint32(reader.Bounded(message.MaxPayloadSize)), message.ReadDigest(&reader)
			}
			record.Header, record.Audience = &headers[i], shared.audience
		}
	}
	return records, reader.Finish()
}

// EstimateMemory extrapolates the audiences that are not shared from the first records.
func (pageFormat) EstimateMemory(records []*Record) int {
	const recordBytes, sampleCount = 96, 8
	audiences, sampleBytes := map[*Audience]bool{}, 0
	sample := records[:min(sampleCount, len(records))]
	for _, record := range sample {
		if record.Kind == Publish && !audiences[record.Audience] {
			if len(audiences) > 0 {
				sampleBytes += audienceBytes + 8*(len(record.Targets)+len(record.Required))
			}
			audiences[record.Audience] = true
		}
	}
	var descriptions DescriptionSizer
	for _, record := range records {
		if record.Kind == Publish {
			descriptions.AddDescription(record.Header.Description)
		}
	}
	return len(records)*(recordBytes+sampleBytes/max(len(sample), 1)) + descriptions.TotalBytes
}
