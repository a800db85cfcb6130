package kernwick

import (
	"context"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/engine"
)

var (
	// ErrInvalidPosition is wrapped by the error of [Node.ReportPosition] for a report that it has not sent.
	ErrInvalidPosition = engine.ErrInvalidPosition
	// ErrPositionRefused is wrapped by its error for a report that may not have taken effect. Measure again, and report with the returned ticket.
	ErrPositionRefused = engine.ErrPositionRefused
)

// Position is a robot's statement of where it is.
type Position struct {
	// AsOf is a ticket that [Node.ReportPosition] returned before Zones were measured. Without it, the report only asks for a ticket.
	AsOf string
	// Zones lists each zone before the robot enters it, and until it has left. An empty list means that it may be anywhere.
	Zones []string
	// TTL is how long after AsOf the position stays valid, at most 1 min. The default is 10 s.
	TTL time.Duration
	// Lookahead states that Zones has every zone that the robot can reach until that long after the position lapses. It is at most 2 min.
	Lookahead time.Duration
}

// ReportPosition reports the position of this node, which must be a leaf whose class has reports_position, over its link to a relay.
// That needs no token, and costs the gateways less than an HTTP request. It returns the ticket for the next report once the site's ledger has committed this one.
// Only then may the robot enter a newly listed zone.
//
// It waits through an outage until ctx ends, after which the report may still take effect. A second call makes a waiting one fail.
func (n *Node) ReportPosition(ctx context.Context, position Position) (ticket string, err error) {
	return n.daemon.ReportPosition(ctx, wire.Position{Ticket: position.AsOf, Zones: slices.Clone(position.Zones), TTL: position.TTL, Lookahead: position.Lookahead})
}
