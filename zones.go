package kernwick

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Zones says whether a robot may move, and which zones of its site are closed. The zero value allows no motion.
type Zones struct {
	// Current means that the node is ready, has its site's zone state, and is less stale than that state allows.
	Current bool
	// ValidFor is how long after the start of [Node.Zones] the robot may move without asking again. It is 0 unless Current.
	ValidFor time.Duration
	// Closed has the closed zones, sorted. They count even without Current, and any other zone may then be closed too.
	Closed []string
	// Payloads has the standing closures that have a payload.
	Payloads []ZonePayload
	// ID identifies the state for [Node.AcknowledgeZones]. It is zero if the node has no state.
	ID ID
	// SafetyWaiting means that the program has yet to commit a safety message or a gap notice that is not about
	// these closures. It does not affect Current. It is for a robot that also obeys safety messages of its own senders.
	SafetyWaiting bool
	// Problem explains why the state is not current, for a log.
	Problem string
	// Changed is closed when the node stops, or a field other than ValidFor and Problem changes.
	// The end or renewal of the validity, and a suspend, may close it late or not at all.
	Changed <-chan struct{}

	askedAt  monotonic.Time
	suspends *suspendDetector
}

// ZonePayload is the payload with which Holder has closed Zone.
type ZonePayload struct {
	Zone   string
	Holder string
	// Digest is the SHA-256 of the payload.
	Digest      [32]byte
	ContentType string
	// Data is nil until the payload has arrived, and if the node has refused it. Do not modify it.
	Data []byte
}

// AllowsMotion reports whether the robot may move now in the named zones: those that it occupies and
// those that it can reach before it stands still. It is false once ValidFor has passed, also in suspend.
func (z Zones) AllowsMotion(names ...string) bool {
	isClosed := func(name string) bool { return slices.Contains(z.Closed, name) }
	return z.Current && boottime.Since(z.askedAt) < z.ValidFor && !z.suspends.hasSuspendedSince(z.askedAt) && !slices.ContainsFunc(names, isClosed)
}

// Zones returns the zone state. It waits for neither the network nor a sync. Call it when
// [Zones.Changed] is closed, and several times within the period of validity.
func (n *Node) Zones() Zones {
	askedAt := boottime.Now()
	known, changed := n.daemon.GetZones()
	if known.ValidFor > 0 && n.suspends.hasSuspendedSince(askedAt.Add(known.ValidFor-known.State.GetMaxStaleness())) {
		known.ValidFor, known.Problem = 0, suspendProblem
	}
	zones := Zones{
		Current: known.ValidFor > 0, ValidFor: known.ValidFor, SafetyWaiting: known.SafetyWaiting, Problem: known.Problem,
		Changed: changed, askedAt: askedAt, suspends: n.suspends,
	}
	if known.State != nil {
		zones.ID, zones.Closed = exportID(known.ID), slices.Clone(known.State.Closed)
	}
	for _, listed := range known.Payloads {
		payload := ZonePayload{Zone: listed.Zone, Holder: listed.Holder, ContentType: listed.ContentType, Data: listed.Data}
		digest, _ := hex.DecodeString(listed.SHA256) // Text that is no digest matches no payload.
		copy(payload.Digest[:], digest)
		zones.Payloads = append(zones.Payloads, payload)
	}
	return zones
}

// AcknowledgeZones tells the site that the robot obeys the state with id, which is a [Zones.ID].
// A clearance with level=applied waits for that. A repeated or older id has no effect, and that of a skip or a gap is an error.
func (n *Node) AcknowledgeZones(id ID) error {
	if id.Skipped || id.isGap() {
		return fmt.Errorf("id %s states a skip or a gap, and so not that the robot obeys the zone state", id)
	}
	return n.daemon.AcknowledgeZones(importID(id))
}
