package link

import (
	"errors"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

// incompatiblePeer is a relay or gateway whose last handshake had another relay protocol version.
// It is only for display, since a request proves no possession of the certificate's key.
type incompatiblePeer struct {
	mismatch  *handshake.ProtocolError
	expiresAt monotonic.Time
}

// recordIncompatibility reports whether err is a ProtocolError. It logs a peer once for as long as that is listed.
func (e *Endpoint) recordIncompatibility(now monotonic.Time, err error) bool {
	mismatch, isMismatch := errors.AsType[*handshake.ProtocolError](err)
	if !isMismatch {
		return false
	}
	if now >= e.incompatiblePeers[mismatch.Peer].expiresAt {
		e.logger.Error("refusing a link to an incompatible relay", "peer", mismatch.Peer, "site", mismatch.Site, "error", mismatch)
	}
	e.incompatiblePeers[mismatch.Peer] = incompatiblePeer{mismatch: mismatch, expiresAt: now.Add(incompatibilityLifetime)}
	return true
}

// ListIncompatiblePeers returns, in name order, the relays and gateways that this node has lately refused for their protocol version.
func (e *Endpoint) ListIncompatiblePeers(now monotonic.Time) (mismatches []*handshake.ProtocolError) {
	if len(e.incompatiblePeers) == 0 {
		return nil // A robot asks in each turn, and the sort allocates.
	}
	maps.DeleteFunc(e.incompatiblePeers, func(_ string, known incompatiblePeer) bool { return now >= known.expiresAt })
	for _, name := range slices.Sorted(maps.Keys(e.incompatiblePeers)) {
		mismatches = append(mismatches, e.incompatiblePeers[name].mismatch)
	}
	return mismatches
}
