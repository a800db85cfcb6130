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
)
