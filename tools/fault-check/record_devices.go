package main

import (
	"time"

	"github.com/kernwick/kernwick/client"
)

// handoff is an entry that a device's application got. Generation counts the losses of the application's cursor.
type handoff struct {
	Time           timestamp
	Device, Sender string
	Generation     int `json:",omitempty"`
	Sequence       uint64
	// GapStart is the first sequence of a gap notice, and 0 in a message.
	GapStart   uint64 `json:",omitempty"`
	GapReason  string `json:",omitempty"`
	Key, Epoch string
	Checksum   uint32
	Statement  statement
}

// subscription begins a generation of an application whose node stores its cursor. IDs has that cursor's position in each sender.
type subscription struct {
	Device     string
	Generation int
	IDs        []string
}

// diskProbe is what a device has on its disk after a crash, read without a network. It ends before the node reconnects.
type diskProbe struct {
	interval
	Device    string
	Committed map[string]uint64
	Stored    map[string][]uint64
}

// health is a device's GET /v1/health.
type health struct {
	interval
	Device     string
	Generation int `json:",omitempty"`
	// StartedAt precedes the start of the process that has answered.
	StartedAt        timestamp
	IsReady          bool   `json:"ready"`
	StalenessMillis  int64  `json:"staleness_ms"`
	UncommittedCount int    `json:"uncommitted_count"`
	Relay            string `json:"relay,omitempty"`
}

// getCurrentTime returns a lower bound of the time at which the device claims to have been current.
func (h *health) getCurrentTime() timestamp {
	return h.Start - time.Duration(min(h.StalenessMillis, h.Start.Milliseconds()))*time.Millisecond
}

// incarnation is the ledger's number for the latest start of a device.
type incarnation struct {
	interval
	Device string
	Number int
}

// gatedRead has answers about the gated robot from a time in which Cause kept it from confirming. A request that failed leaves nil.
type gatedRead struct {
	gatedExpectation
	Clearance *client.Clearance `json:",omitempty"`
	Targets   *client.Counts    `json:",omitempty"`
	Health    *health           `json:",omitempty"`
}

type gatedExpectation struct {
	Cause                             string
	BlocksZone, HasReceipt, IsUnready bool
}

// socketQueue describes the UDP sockets of a node at the end of a pause.
type socketQueue struct {
	Node                                string
	SocketCount, QueuedBytes, DropCount int
}
