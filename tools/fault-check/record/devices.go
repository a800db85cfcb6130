package record

import (
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
)

// Handoff is an entry that a device's application got. Generation counts the losses of the application's cursor.
type Handoff struct {
	Time           Timestamp
	Device, Sender string
	Generation     int `json:",omitempty"`
	Sequence       uint64
	// GapStart is the first sequence of a gap notice, and 0 in a message.
	GapStart   uint64 `json:",omitempty"`
	GapReason  string `json:",omitempty"`
	Key, Epoch string
	Checksum   uint32
	Statement  Statement
}

// Subscription begins a generation of an application whose node stores its cursor. IDs has that cursor's position in each sender.
type Subscription struct {
	Device     string
	Generation int
	IDs        []string
}

// DiskProbe is what a device has on its disk after a crash, read without a network. It ends before the node reconnects.
type DiskProbe struct {
	Interval
	Device    string
	Committed map[string]uint64
	Stored    map[string][]uint64
}

// Health is a device's GET /v1/health.
type Health struct {
	Interval
	Device     string
	Generation int `json:",omitempty"`
	// StartedAt precedes the start of the process that has answered.
	StartedAt        Timestamp
	IsReady          bool   `json:"ready"`
	StalenessMillis  int64  `json:"staleness_ms"`
	UncommittedCount int    `json:"uncommitted_count"`
	Relay            string `json:"relay,omitempty"`
}

// getCurrentTime returns a lower bound of the time at which the device claims to have been current.
func (h *Health) getCurrentTime() Timestamp {
	return h.Start - time.Duration(min(h.StalenessMillis, h.Start.Milliseconds()))*time.Millisecond
}

// Incarnation is the ledger's number for the latest start of a device.
type Incarnation struct {
	Interval
	Device string
	Number int
}

// GatedRead has answers about the gated robot from a time in which Cause kept it from confirming. A request that failed leaves nil.
type GatedRead struct {
	GatedExpectation
	Clearance *client.Clearance `json:",omitempty"`
	Targets   *client.Counts    `json:",omitempty"`
	Health    *Health           `json:",omitempty"`
}

// GatedExpectation is what must hold for the gated robot while Cause lasts.
type GatedExpectation struct {
	Cause                             string
	BlocksZone, HasReceipt, IsUnready bool
}

// SocketQueue describes the UDP sockets of a node at the end of a pause.
type SocketQueue struct {
	Node                                string
	SocketCount, QueuedBytes, DropCount int
}

// Statement is what an application says of an entry in its cursor.
type Statement string

// The statements of docs/reference/device-api.md.
const (
	StatementHandled Statement = "handled"
	StatementSkipped Statement = "skipped"
	StatementGap     Statement = "gap"
	// StatementOmitted is absent from a commit, and skipped in a subscription.
	StatementOmitted Statement = "omitted"
)

// ParseID splits the ID of an entry.
func ParseID(id string) (sender, epoch string, sequence uint64) {
	parts := strings.Split(id, "~")
	return parts[0] + "/" + parts[1], parts[2], mustParseUint(parts[len(parts)-1], 10)
}

// mustParseUint panics for a malformed part of an ID, without which no rule can be checked.
func mustParseUint(text string, base int) uint64 {
	number, err := strconv.ParseUint(text, base, 64)
	if err != nil {
		panic(err)
	}
	return number
}
