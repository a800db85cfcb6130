// Package forwarding arranges the gateways that pull one large payload from its origin in a tree, so that the origin sends few copies.
//
// Only a gateway that has asked for the payload becomes a member, so the payload enters no other site, and a dead site is in no tree.
// A tree only chooses sources. Each gateway verifies the digest, and pulls from the origin if its referrals bring no bytes.
// journal/decisions/forwarding.md has the measurements.
package forwarding

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// IsForwarded reports whether a payload is worth a handshake between two sites. A bulk one has the time for that.
func IsForwarded(class link.Class, size uint32) bool {
	return size >= 64<<10 || class == link.Bulk && size > 16<<10
}

// Link is the part of a link to a gateway that a Tracker uses.
type Link interface {
	Peer() *identity.Certificate
	IsResponsive() bool
	BaseRTT() time.Duration
	Send(class link.Class, parts ...[]byte)
}

// Tracker has the trees of the payloads that other sites have recently pulled from this gateway. The zero value is ready.
type Tracker struct {
	trees    []*tree
	byDigest map[message.Digest]*tree
	timer    monotonic.PeriodicTimer
}

// HandlePull adds the gateway at from to the tree of a payload, refers it if needed, and reports whether its source is this gateway.
func (t *Tracker) HandlePull(now monotonic.Time, from Link, digest message.Digest, size, storedBytes uint32) (isDirect bool) {
	joined := t.getTree(digest, size)
	return joined.addMember(now, from, storedBytes).parent == &joined.root
}

// HandleProgress processes a report about a payload of size bytes.
func (t *Tracker) HandleProgress(now monotonic.Time, from Link, progress wire.PullProgress, size uint32) {
	t.getTree(progress.Digest, size).handleProgress(now, from, progress)
}

func (t *Tracker) getTree(digest message.Digest, size uint32) *tree {
	found := t.byDigest[digest]
	if found == nil {
		if t.byDigest == nil {
			t.byDigest = map[message.Digest]*tree{}
		}
		found = newTree(digest, size)
		t.byDigest[digest], t.trees = found, append(t.trees, found)
	}
	return found
}

// Tick repairs the trees, and drops the idle ones.
func (t *Tracker) Tick(now monotonic.Time) {
	if len(t.trees) == 0 || !t.timer.IsDue(now, ReportInterval) {
		return
	}
	t.trees = slices.DeleteFunc(t.trees, func(existing *tree) bool {
		if now.Sub(existing.reportedAt) > treeTimeout {
			delete(t.byDigest, existing.digest)
			return true
		}
		if existing.isActive {
			existing.removeSilentMembers(now)
			existing.moveSlowMembers(now)
		}
		return false
	})
}
