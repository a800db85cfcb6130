package gossip

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// topology chooses a relay's neighbors and upstreams, and learns from them how current the relay is.
type topology interface {
	// chooseUpstream returns the neighbor, or the ledger on this node, that should push a feed.
	chooseUpstream(now monotonic.Time, key wire.FeedKey) router.Leader
	handleStatus(now monotonic.Time, from *link.Link, status wire.FeedStatus)
	handleLinkChange()
	handleRosterChange(now monotonic.Time)
	advanceSelection(now monotonic.Time) (deadline monotonic.Time)
	runPeriodicWork(now monotonic.Time)
}
