// Package message defines the identity and the immutable header of a message.
package message

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// MaxNameLength bounds the names of sites, members, zones and senders.
const MaxNameLength = 63

// MaxSenderLength bounds SITE/NAME.
const MaxSenderLength = 2*MaxNameLength + 1

var namePattern = regexp.MustCompile(`^[A-Za-z0-9]([-A-Za-z0-9_.]*[A-Za-z0-9])?$`)

// ValidateName checks that name is usable as a label value, a URL path segment
// and a file name. The error names parameter.
func ValidateName(parameter, name string) error {
	if len(name) > MaxNameLength || !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q must be 1 to %d ASCII letters, digits, '-', '_' or '.', and start and end with a letter or digit",
			parameter, name, MaxNameLength)
	}
	return nil
}

// Sender names an ordered stream of messages, as SITE/NAME.
type Sender string

// ParseSender validates text as SITE/NAME.
func ParseSender(text string) (Sender, error) {
	site, name, found := strings.Cut(text, "/")
	if !found {
		return "", fmt.Errorf("sender %q must have the form SITE/NAME", text)
	}
	if err := cmp.Or(ValidateName("site", site), ValidateName("name", name)); err != nil {
		return "", fmt.Errorf("sender %q: %w", text, err)
	}
	return Sender(text), nil
}

// Site returns the site whose ledger orders the sender's messages.
func (s Sender) Site() string {
	site, _, _ := strings.Cut(string(s), "/")
	return site
}

// ReadSender parses a length-prefixed sender.
func ReadSender(reader *codec.Reader) Sender { return Sender(reader.Text(MaxSenderLength)) }

// Epoch identifies one uninterrupted history of a site's ledger. Each cold
// start and forced recovery begins a higher epoch with random low bits. The
// epoch of a message is that epoch plus the number of elections since it began.
type Epoch uint64

// Serial orders the messages of one sender: by epoch, then by sequence. The
// zero value precedes every message. Sequences start at 1 and continue across
// epochs unless the ledger lost state.
type Serial struct {
	Epoch    Epoch
	Sequence uint64
}

// Compare returns -1, 0 or 1 as s precedes, equals or follows other.
func (s Serial) Compare(other Serial) int {
	if s.Epoch != other.Epoch {
		return cmp.Compare(s.Epoch, other.Epoch)
	}
	return cmp.Compare(s.Sequence, other.Sequence)
}

// After reports whether s follows other.
func (s Serial) After(other Serial) bool {
	return s.Epoch > other.Epoch || s.Epoch == other.Epoch && s.Sequence > other.Sequence
}

// Append appends the epoch and the sequence.
func (s Serial) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, s.Epoch), s.Sequence)
}

// ReadSerial parses what Serial.Append wrote.
func ReadSerial(reader *codec.Reader) Serial {
	return Serial{Epoch: Epoch(reader.Uint()), Sequence: reader.Uint()}
}

// ID identifies a message in the fleet.
type ID struct {
	Sender Sender
	Serial Serial
}

// String returns the URL-safe form SITE~NAME~EPOCH~SEQUENCE, with the epoch in base 36.
func (id ID) String() string {
	text := append(make([]byte, 0, 96), id.Sender...)
	if separator := strings.IndexByte(string(id.Sender), '/'); separator >= 0 {
		text[separator] = '~'
	}
	text = strconv.AppendUint(append(text, '~'), uint64(id.Serial.Epoch), 36)
	return string(strconv.AppendUint(append(text, '~'), id.Serial.Sequence, 10))
}

// ParseID parses the result of ID.String.
func ParseID(text string) (ID, error) {
	if fields := strings.Split(text, "~"); len(fields) == 4 {
		sender, senderErr := ParseSender(fields[0] + "/" + fields[1])
		epoch, epochErr := strconv.ParseUint(fields[2], 36, 64)
		sequence, sequenceErr := strconv.ParseUint(fields[3], 10, 64)
		if cmp.Or(senderErr, epochErr, sequenceErr) == nil {
			return ID{Sender: sender, Serial: Serial{Epoch: Epoch(epoch), Sequence: sequence}}, nil
		}
	}
	return ID{}, fmt.Errorf("id %q is not a message ID that a publish returned", text)
}

// Append appends the sender and the serial.
func (id ID) Append(buffer []byte) []byte {
	return id.Serial.Append(codec.AppendBytes(buffer, id.Sender))
}

// ReadID parses what ID.Append wrote.
func ReadID(reader *codec.Reader) ID {
	return ID{Sender: ReadSender(reader), Serial: ReadSerial(reader)}
}
