// Package link connects nodes over UDP with authenticated, encrypted, reliable
// and credit-limited links. It performs no I/O: datagrams and the time go in,
// and datagrams and the next deadline come out. docs/reference/link-protocol.md specifies
// the bytes.
package link

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// Class is a scheduling priority and an ordered message stream. A lower value is sent first.
type Class uint8

// The classes. Their values are part of the wire format.
const (
	Control Class = iota
	Safety
	Promoted
	Normal
	Bulk
	ClassCount
)

// Limits on what a handler may send. Exceeding a message limit closes the link.
const (
	// MaxLeafMessageBytes bounds a message on a link with a leaf at either end.
	MaxLeafMessageBytes = 256 << 10
	// MaxRelayMessageBytes bounds a message between two relays.
	MaxRelayMessageBytes = 16 << 20
	// MaxNoteBytes bounds a note.
	MaxNoteBytes = 400
)

// Config holds the dependencies of an Endpoint.
type Config struct {
	Credentials  *identity.Credentials
	Capabilities identity.Capabilities
	// Random supplies ephemeral keys, connection IDs and jitter. It must have a secret seed.
	Random *rand.ChaCha8
	// WallTime is used only to check the expiry of certificates.
	WallTime func() time.Time
	Logger   *slog.Logger
	Handler  Handler
	// ListDelegations is that of handshake.Local.
	ListDelegations func(site string) []identity.Delegation
}

// Handler receives the events of an Endpoint. Its methods may call any method
// of Link or Endpoint except Flush and HandleDatagram. They are called only from
// those two, so Link.Close and Endpoint.Disconnect report HandleDown later.
type Handler interface {
	// Authorize decides whether a peer with a valid certificate may connect.
	// The text of the error is sent to a peer that dialed.
	Authorize(certificate *identity.Certificate) error
	// HandleUp reports a new link. A link that it replaces gets HandleDown first.
	HandleUp(now monotonic.Time, link *Link)
	// HandleDown reports that link is closed. Its unacknowledged data is discarded.
	HandleDown(now monotonic.Time, link *Link)
	// HandleResponsiveness reports that link.IsResponsive changed.
	HandleResponsiveness(now monotonic.Time, link *Link)
	// HandleMessage receives messages reliably and in order within class. The
	// data is valid only during the call. An error closes the link.
	HandleMessage(now monotonic.Time, link *Link, class Class, data []byte) error
	// HandleNote receives a note, which may be lost or reordered. An error closes the link.
	HandleNote(now monotonic.Time, link *Link, data []byte) error
	// HandleChunk receives chunk bytes reliably, in any order and possibly more than once.
	HandleChunk(now monotonic.Time, link *Link, transfer, offset uint64, data []byte)
	// Produce is called during Flush after link.Wake(class), when class has no
	// unsent data and credit is free, and again until a datagram is nearly full. The
	// handler calls Send or SendChunk and returns true, or returns false, which cancels the Wake.
	Produce(now monotonic.Time, link *Link, class Class) bool
}
