package message

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// Limits of header fields, in bytes unless the name says otherwise.
const (
	MaxContentTypeLength = 127
	MaxSubjectLength     = 127
	MaxAttributeCount    = 16
	MaxAttributeLength   = 255
	MaxPayloadSize       = 1 << 30
)

// Priority selects the scheduling class of a message. A lower value is more urgent.
type Priority uint8

// The priorities, from the most urgent.
const (
	Safety Priority = iota
	Normal
	Bulk
)

var priorityNames = [...]string{Safety: "safety", Normal: "normal", Bulk: "bulk"}

func (p Priority) String() string { return priorityNames[p] }

// ParsePriority parses "safety", "normal" or "bulk".
func ParsePriority(text string) (Priority, error) {
	for priority, name := range priorityNames {
		if name == text {
			return Priority(priority), nil
		}
	}
	return 0, fmt.Errorf("priority %q must be safety, normal or bulk", text)
}

// Format is a wire format version.
type Format uint8

// The wire formats.
const (
	FormatV1 Format = 1
	FormatV2 Format = 2
)

// Digest is the SHA-256 of a canonical payload.
type Digest [sha256.Size]byte

// ComputeDigest hashes payload.
func ComputeDigest(payload []byte) Digest { return sha256.Sum256(payload) }

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// ReadDigest parses 32 bytes.
func ReadDigest(reader *codec.Reader) (digest Digest) {
	copy(digest[:], reader.Fixed(len(digest)))
	return digest
}

// Attribute is an application-defined key and value. Only format v2 carries attributes.
type Attribute struct {
	Key   string
	Value string
}

// Header describes a message. It is immutable once the ledger has committed it.
type Header struct {
	ID       ID
	Priority Priority
	// MinFormat is the lowest wire format that may carry the message.
	// Invariant: it is FormatV2 if Attributes is not empty.
	MinFormat   Format
	Size        uint32
	Digest      Digest
	ContentType string
	Subject     string
	Attributes  []Attribute
}

// Append appends the header. Attributes follow only if MinFormat is at least FormatV2.
func (h *Header) Append(buffer []byte) []byte {
	buffer = append(h.ID.Append(buffer), byte(h.Priority), byte(h.MinFormat))
	buffer = append(codec.AppendUint(buffer, h.Size), h.Digest[:]...)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, h.ContentType), h.Subject)
	if h.MinFormat >= FormatV2 {
		buffer = codec.AppendUint(buffer, len(h.Attributes))
		for _, attribute := range h.Attributes {
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, attribute.Key), attribute.Value)
		}
	}
	return buffer
}

// ReadHeader parses what Header.Append wrote.
func ReadHeader(reader *codec.Reader) Header { return ReadNextHeader(reader, &Header{}) }

// ReadNextHeader is ReadHeader, but shares the strings that equal those of previous.
func ReadNextHeader(reader *codec.Reader, previous *Header) Header {
	header := Header{
		ID:          ID{Sender: Sender(reader.TextReusing(MaxSenderLength, string(previous.ID.Sender))), Serial: ReadSerial(reader)},
		Priority:    Priority(reader.Bounded(uint64(Bulk))),
		MinFormat:   Format(reader.Bounded(uint64(FormatV2))),
		Size:        uint32(reader.Bounded(MaxPayloadSize)),
		Digest:      ReadDigest(reader),
		ContentType: reader.TextReusing(MaxContentTypeLength, previous.ContentType),
		Subject:     reader.TextReusing(MaxSubjectLength, previous.Subject),
	}
	if header.MinFormat >= FormatV2 {
		for range reader.Bounded(MaxAttributeCount) {
			header.Attributes = append(header.Attributes,
				Attribute{Key: reader.Text(MaxAttributeLength), Value: reader.Text(MaxAttributeLength)})
		}
	}
	return header
}
