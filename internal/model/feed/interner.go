package feed

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// maxInternedCount bounds each table of an Interner. A full table is emptied.
	maxInternedCount = 2048

	// The sizes of the allocations, without the strings and sets that they refer to.
	descriptionBytes, attributeBytes, audienceBytes = 96, 32, 48
)

// Interner lets records share equal descriptions and audiences. The zero value is ready for use.
type Interner struct {
	descriptions map[descriptionKey]*Description
	audiences    map[uint64]*Audience
}

// InternHeader converts header. addedBytes is the memory of its Description, or 0 if that is shared.
func (n *Interner) InternHeader(header *message.Header) (converted Header, addedBytes int) {
	description, addedBytes := n.internDescription(newDescription(header))
	return Header{Description: description, Sequence: header.ID.Serial.Sequence, Digest: header.Digest, Size: header.Size}, addedBytes
}

func (n *Interner) internDescription(value Description) (shared *Description, addedBytes int) {
	if known := n.descriptions[value.descriptionKey]; known != nil && slices.Equal(known.Attributes, value.Attributes) {
		return known, 0
	}
	return putBounded(&n.descriptions, value.descriptionKey, new(value)), value.estimateMemory()
}

func (d *Description) estimateMemory() int {
	total := descriptionBytes + len(d.Sender) + len(d.ContentType) + len(d.Subject)
	for _, attribute := range d.Attributes {
		total += attributeBytes + len(attribute.Key) + len(attribute.Value)
	}
	return total
}

// DescriptionSizer sums the memory of distinct descriptions. The zero value is empty.
type DescriptionSizer struct {
	TotalBytes int
	last       *Description
	isCounted  map[*Description]bool
}

// AddDescription counts description, unless it is counted already.
func (s *DescriptionSizer) AddDescription(description *Description) {
	if description == s.last || s.isCounted[description] {
		return
	}
	if s.isCounted == nil {
		s.isCounted = map[*Description]bool{}
	}
	s.last, s.isCounted[description] = description, true
	s.TotalBytes += description.estimateMemory()
}

// InternAudience returns an audience that equals value. addedBytes is its memory, or 0 if it is shared.
func (n *Interner) InternAudience(value Audience) (shared *Audience, addedBytes int) {
	hash := value.Required.Hash(value.Targets.Hash(0))
	if known := n.audiences[hash]; known != nil && known.Equal(&value) {
		return known, 0
	}
	addedBytes = audienceBytes + 8*cap(value.Targets)
	if value.Required.Equal(value.Targets) {
		value.Required = value.Targets
	} else {
		addedBytes += 8 * cap(value.Required)
	}
	return putBounded(&n.audiences, hash, new(value)), addedBytes
}

func putBounded[Key comparable, Value any](table *map[Key]*Value, key Key, value *Value) *Value {
	if *table == nil || len(*table) == maxInternedCount {
		*table = map[Key]*Value{}
	}
	(*table)[key] = value
	return value
}
