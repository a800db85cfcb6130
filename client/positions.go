package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// Positions reports the zones of the members that it names, and renews no other position.
type Positions struct {
	// Positions maps a member's name to its zones. An empty list means an unknown position.
	Positions map[string][]string `json:"positions" nullable:"true"`
	// Source labels the report in the audit log.
	Source string `json:"source,omitempty" doc:"A label for the audit log."`
	// AsOf is a PositionsResult.LedgerTime from before the positions were measured. Only an empty report may lack it.
	AsOf string `json:"as_of,omitempty" doc:"The ledger_time of an answer that preceded the measurement. Only an empty report may lack it."`
	// TTL is how long after AsOf the positions stay valid, at most 1 min.
	// The default is 10 s, or no limit in a site with Settings.PositionsNeverLapse. Stating it ends that setting.
	TTL *TTL `json:"ttl,omitempty" doc:"How long after as_of the positions stay valid, at most 1m. Default: 10s, or no limit in a site with positions_never_lapse."`
	// Lookahead states that each list has every zone that its member can reach until that long after the positions
	// lapse. If it is at least 1.02 × (max_staleness + braking_time), a closure of any other zone does not wait for the
	// robot. It is at most 2 min, and makes the positions lapse as a TTL does.
	Lookahead *Duration `json:"lookahead,omitempty" doc:"States that each list has every zone that the member can reach until that long after the ttl ends, at most 2m. From 1.02 x (max_staleness + braking_time), other zones do not wait for the robot."`
	// StatementAge is for a person's statement, which precedes its ticket by that long, at most MaxStatementAge.
	// The report then replaces no change of zone from that time.
	StatementAge time.Duration `json:"-"`
}

// TTL is a Duration for Positions.
type TTL time.Duration

// MarshalText implements encoding.TextMarshaler.
func (t TTL) MarshalText() ([]byte, error) { return Duration(t).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *TTL) UnmarshalText(text []byte) error {
	if (*Duration)(t).UnmarshalText(text) != nil {
		return fmt.Errorf("ttl %.100q must be a duration with a unit, such as 10s; "+
			"a site without a feed needs `kernwick sites settings SITE --positions-never-lapse`", text)
	}
	return nil
}

// PositionsResult answers Positions.
type PositionsResult struct {
	// Updated is the number of members that the report named.
	Updated int `json:"updated"`
	// LedgerTime is the ticket for Positions.AsOf of a later measurement.
	LedgerTime string `json:"ledger_time,omitempty" doc:"The ticket for as_of of a later measurement."`
	// Lapsed lists the site's robots whose position has lapsed or is unknown.
	Lapsed []string `json:"lapsed,omitempty"`
}

// MeasurePositions takes a ticket of site, then calls measure once, and reports its result with that ticket as AsOf.
// measure must return positions that it has read during its call. An error of measure is returned as it is.
func (c *Client) MeasurePositions(ctx context.Context, site string, measure func(context.Context) (Positions, error)) (*PositionsResult, error) {
	asOf, err := c.GetTicket(ctx, site)
	if err != nil {
		return nil, err
	}
	positions, err := measure(ctx)
	if err != nil {
		return nil, err
	}
	positions.AsOf = asOf
	return c.ReportPositions(ctx, site, positions)
}

// ReportPositions returns once the positions are committed. The Client cannot know when they were measured, so it never
// supplies Positions.AsOf, and a report without one fails with status 428. MeasurePositions takes the ticket itself.
// After any error, measure again with a new ticket. A delayed copy of the failed call can only widen a position.
func (c *Client) ReportPositions(ctx context.Context, site string, positions Positions) (*PositionsResult, error) {
	request := newJSONRequest(http.MethodPut, positions, "sites", site, "positions")
	request.statementAge = positions.StatementAge
	return sendChange[PositionsResult](ctx, c, request)
}

// SetPositions is ReportPositions without the result.
func (c *Client) SetPositions(ctx context.Context, site string, positions Positions) error {
	_, err := c.ReportPositions(ctx, site, positions)
	return err
}
