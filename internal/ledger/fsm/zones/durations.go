package zones

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const (
	// provisionalTimeout bounds the time for which a single read waits for a cause that ends by itself.
	provisionalTimeout = protocol.SilenceTimeout

	// ZoneBroadcastInterval is the longest that a change waits for others before the members outside its zone are sent it.
	ZoneBroadcastInterval = 120 * time.Millisecond
	// MinAwaitedSpacing separates two publications to the robots that new closures await. Each costs every such robot
	// a sync, so closures that follow one another more closely share one. After a publication to a part of the robots, only
	// that part of it applies: a robot near a zone should confirm before a report lists it there, or the zone stops being clear.
	MinAwaitedSpacing = 40 * time.Millisecond
	// supersededFetchTime bounds what a robot that returns needs for the superseded messages before the current state.
	supersededFetchTime = 250 * time.Millisecond
)
