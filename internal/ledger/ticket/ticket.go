// Package ticket has the token with which a call proves what its caller can have seen.
//
// A ledger issues a ticket with each answer. A caller takes one before it decides or measures, and sends it with the
// call. The ledger then knows that every command through Ticket.Index preceded the decision, and that the decision is
// no older than Ticket.Time, however long the call was delayed. An older ticket proves less, so it is never unsafe.
package ticket

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Ticket names a committed state of one site's ledger. The zero value stands for none.
type Ticket struct {
	_ struct{} `cbor:",toarray"`
	// Epoch is that of one leader. A recovery can commit the tail of a deposed leader, whose indexes its successor has
	// given to other commands, so an index alone names no state.
	Epoch message.Epoch
	// Index is the number of the last applied command. Only indexes order calls.
	Index uint64
	// MessageNumber is that of the last message that the ledger had accepted at Index.
	MessageNumber uint64
	// Time is a reading of the ledger's upper clock in nanoseconds, from which deadlines count. It orders nothing.
	// It is comparable only with readings of the same Timeline, which changes when the ledger may have missed real time.
	Timeline uint64
	Time     int64
}

// IsZero reports whether t stands for no ticket.
func (t Ticket) IsZero() bool { return t == Ticket{} }

// SiteSeparator ends the site's name in the text of a ticket. No name contains it, and a URL needs no escape for it.
const SiteSeparator = "~"

const checksumBytes = 4

// Format returns the opaque text of t, which the ledger of site has issued. It is empty for the zero Ticket.
func (t Ticket) Format(site string) string {
	if t.IsZero() {
		return ""
	}
	var data []byte
	for _, field := range [...]uint64{uint64(t.Epoch), t.Index, t.MessageNumber, t.Timeline, uint64(t.Time)} {
		data = codec.AppendUint(data, field)
	}
	return site + SiteSeparator + base64.RawURLEncoding.EncodeToString(appendChecksum(data, site))
}

// appendChecksum keeps a mistyped text from passing for a later ticket, or for one of another site.
func appendChecksum(data []byte, site string) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Update(crc32.ChecksumIEEE([]byte(site)), crc32.IEEETable, data))
}

// Parse is the inverse of Ticket.Format.
func Parse(text string) (site string, parsed Ticket, err error) {
	site, encoded, _ := strings.Cut(text, SiteSeparator)
	if data, err := base64.RawURLEncoding.DecodeString(encoded); err == nil && len(data) > checksumBytes {
		reader := codec.NewReader(data[:len(data)-checksumBytes])
		parsed = Ticket{
			Epoch: message.Epoch(reader.Uint()), Index: reader.Uint(), MessageNumber: reader.Uint(),
			Timeline: reader.Uint(), Time: int64(reader.Uint()),
		}
	}
	if parsed.IsZero() || parsed.Format(site) != text {
		return "", Ticket{}, fmt.Errorf("%.100q is not a ticket that a gateway has issued", text)
	}
	return site, parsed, nil
}
