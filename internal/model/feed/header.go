package feed

import (
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Header is the form in which a message.Header stays in memory until its purge. It is immutable.
type Header struct {
	*Description
	Sequence uint64
	Digest   message.Digest
	Size     uint32
}

// Description is the part of a header that many messages have in common.
type Description struct {
	descriptionKey
	Attributes []message.Attribute
}

type descriptionKey struct {
	Sender               message.Sender
	Epoch                message.Epoch
	ContentType, Subject string
	Priority             message.Priority
	MinFormat            message.Format
}

// Audience is the members of one site that a message is for. It is immutable.
type Audience struct {
	Targets memberset.Set
	// Required is the subset of Targets that relays serve first.
	Required memberset.Set
}

// Equal reports whether both have the same members.
func (a *Audience) Equal(other *Audience) bool {
	return a == other || a.Targets.Equal(other.Targets) && a.Required.Equal(other.Required)
}

// NewHeader converts header. The result shares its Description with no other.
func NewHeader(header *message.Header) *Header {
	description := newDescription(header)
	return &Header{Description: &description, Sequence: header.ID.Serial.Sequence, Digest: header.Digest, Size: header.Size}
}

func newDescription(header *message.Header) Description {
	return Description{
		descriptionKey: descriptionKey{
			Sender: header.ID.Sender, Epoch: header.ID.Serial.Epoch, ContentType: header.ContentType, Subject: header.Subject,
			Priority: header.Priority, MinFormat: header.MinFormat,
		},
		Attributes: header.Attributes,
	}
}

// GetSerial returns the serial of the message.
func (h *Header) GetSerial() message.Serial {
	return message.Serial{Epoch: h.Epoch, Sequence: h.Sequence}
}

// GetID returns the ID of the message.
func (h *Header) GetID() message.ID { return message.ID{Sender: h.Sender, Serial: h.GetSerial()} }

// Expand is the inverse of NewHeader.
func (h *Header) Expand() message.Header {
	return message.Header{
		ID: h.GetID(), Priority: h.Priority, MinFormat: h.MinFormat, Size: h.Size, Digest: h.Digest,
		ContentType: h.ContentType, Subject: h.Subject, Attributes: h.Attributes,
	}
}
