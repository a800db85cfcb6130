package messages

import (
	"encoding/binary"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

// ArchiveFormat implements paging.Format for pages of messages. docs/internals/storage.md specifies it.
// Equal messages give equal bytes on all voters, so a voter that catches up fetches only the pages that changed.
type ArchiveFormat struct{ FindSite func(name string) *core.Site }

// EncodePage implements paging.Format.
func (ArchiveFormat) EncodePage(messages []*archivedMessage) []byte {
	var descriptions codec.Dictionary[*feed.Description]
	var audiences codec.Dictionary[*feed.Audience]
	var routes codec.Dictionary[*route]
	appendRoute := func(r *route, buffer []byte) []byte {
		buffer = codec.AppendUint(buffer, uint64(r.commonTerms.ThresholdCount))
		if r.resolution != nil {
			// A route has a destination, so a count of 0 marks this field.
			buffer = codec.AppendBytes(codec.AppendUint(buffer, 0), r.resolution.AppendTo(nil))
		}
		buffer = codec.AppendUint(buffer, len(r.destinations))
		for _, d := range r.destinations {
			buffer = codec.AppendUint(codec.AppendBytes(buffer, d.site.Name), audiences.Add(d.Audience, (*feed.Audience).Append))
			buffer = codec.AppendUint(codec.AppendUint(buffer, d.rosterVersion), d.basePosition)
		}
		return buffer
	}
	const typicalMessageBytes = 112
	body, previous := make([]byte, 0, typicalMessageBytes*len(messages)), &archivedMessage{}
	for _, m := range messages {
		body = codec.AppendUint(body, descriptions.Add(m.header.Description, (*feed.Description).Append))
		body = m.appendFields(codec.AppendUint(body, routes.Add(m.route, appendRoute)), previous)
		previous = m
	}
	return append(codec.AppendUint(routes.Append(audiences.Append(descriptions.Append(nil))), len(messages)), body...)
}

func (m *archivedMessage) appendFields(buffer []byte, previous *archivedMessage) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendDelta(buffer, m.Number, previous.Number), m.header.Sequence), m.header.Size)
	buffer = binary.LittleEndian.AppendUint64(append(append(buffer, m.header.Digest[:]...), m.key[:]...), m.Fingerprint)
	buffer = codec.AppendDelta(codec.AppendDelta(buffer, m.acceptedAt, previous.acceptedAt), m.ClearableUntil, previous.ClearableUntil)
	buffer = codec.AppendDelta(codec.AppendDelta(buffer, m.expiresAt, previous.expiresAt), m.completedAt, previous.completedAt)
	buffer = codec.AppendUint(codec.AppendBool(codec.AppendDelta(buffer, m.expiredAt, previous.expiredAt), m.isExpired), m.outcome)
	buffer = codec.AppendDelta(buffer, m.Retention, previous.Retention)
	return codec.AppendBytes(codec.AppendBytes(buffer, m.PublishPositions), m.expirePositions)
}

func (m *archivedMessage) readFields(reader *codec.Reader, previous *archivedMessage) {
	m.Number, m.header.Sequence, m.header.Size = codec.ReadDelta(reader, previous.Number), reader.Uint(), reader.Uint32()
	m.header.Digest = message.ReadDigest(reader)
	var fingerprint [8]byte
	copy(m.key[:], reader.Fixed(len(m.key)))
	copy(fingerprint[:], reader.Fixed(len(fingerprint)))
	m.Fingerprint = binary.LittleEndian.Uint64(fingerprint[:])
	m.acceptedAt, m.ClearableUntil = codec.ReadDelta(reader, previous.acceptedAt), codec.ReadDelta(reader, previous.ClearableUntil)
	m.expiresAt, m.completedAt = codec.ReadDelta(reader, previous.expiresAt), codec.ReadDelta(reader, previous.completedAt)
	m.expiredAt, m.isExpired, m.outcome = codec.ReadDelta(reader, previous.expiredAt), reader.Bool(), protocol.Outcome(reader.Byte())
	m.terms = m.commonTerms.withRetention(codec.ReadDelta(reader, previous.Retention))
	m.PublishPositions, m.expirePositions = reader.Bytes(), reader.Bytes()
}

// DecodePage implements paging.Format.
func (f ArchiveFormat) DecodePage(data []byte) ([]*archivedMessage, error) {
	return f.decodeInto(data, new([]archivedMessage))
}

// decodeInto overwrites *storage, which grows if needed, and returns pointers into it.
func (f ArchiveFormat) decodeInto(data []byte, storage *[]archivedMessage) ([]*archivedMessage, error) {
	reader := codec.NewReader(data)
	descriptions := codec.ReadList(&reader, feed.ReadDescription)
	audiences := codec.ReadList(&reader, feed.ReadAudience)
	routes := codec.ReadList(&reader, func(reader *codec.Reader) route { return f.readRoute(reader, audiences) })
	count := reader.Count()
	*storage = slices.Grow((*storage)[:0], count)[:count]
	values := *storage
	messages, previous := make([]*archivedMessage, len(values)), &archivedMessage{}
	for i := range values {
		m := &values[i]
		m.header.Description, m.route = codec.ReadElement(&reader, descriptions), codec.ReadElement(&reader, routes)
		m.readFields(&reader, previous)
		messages[i], previous = m, m
	}
	if len(messages) == 0 {
		reader.Fail("page has no message")
	}
	return messages, reader.Finish()
}

func (f ArchiveFormat) readRoute(reader *codec.Reader, audiences []feed.Audience) route {
	var parsed route
	parsed.commonTerms.ThresholdCount = int32(reader.Uint())
	readDestination := func(reader *codec.Reader) destination {
		d := destination{
			site: f.FindSite(string(reader.Bytes())), Audience: codec.ReadElement(reader, audiences),
			rosterVersion: reader.Uint(), basePosition: feed.Position(reader.Uint()),
		}
		if d.site == nil {
			reader.Fail("route has an unknown site")
		}
		parsed.commonTerms.RequiredCount += int32(d.Required.Len())
		return d
	}
	var encodedResolution []byte
	if parsed.destinations = codec.ReadList(reader, readDestination); len(parsed.destinations) == 0 {
		encodedResolution = reader.Bytes()
		parsed.destinations = codec.ReadList(reader, readDestination)
	}
	if len(parsed.destinations) == 0 {
		reader.Fail("route has no destination")
		return parsed
	}
	if len(encodedResolution) > 0 {
		nested := codec.NewReader(encodedResolution)
		parsed.resolution = resolution.Read(&nested, len(parsed.destinations), func(slot int) *core.Site { return parsed.destinations[slot].site })
		if nested.Finish() != nil {
			reader.Fail("route has an invalid resolution")
		}
	}
	parsed.commonTerms.firstSite, parsed.commonTerms.firstRosterVersion = parsed.destinations[0].site, parsed.destinations[0].rosterVersion
	return parsed
}

// EstimateMemory implements paging.Format.
func (ArchiveFormat) EstimateMemory(messages []*archivedMessage) int {
	// messageBytes includes the encoded page, to which the packed positions refer.
	const messageBytes, destinationBytes = 320, 80
	total, counted := messageBytes*len(messages), map[*route]bool{}
	var descriptions feed.DescriptionSizer
	for i, m := range messages {
		descriptions.AddDescription(m.header.Description)
		if i > 0 && m.route == messages[i-1].route || counted[m.route] {
			continue
		}
		counted[m.route] = true
		for _, d := range m.destinations {
			total += destinationBytes + 8*(len(d.Targets)+len(d.Required))
		}
	}
	return total + 2*descriptions.TotalBytes // The encoded page has them too.
}
