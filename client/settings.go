package client

import (
	"context"
	"net/http"
)

// Settings is what the answers of a site's ledger depend on.
type Settings struct {
	// RobotClasses lists the classes whose members must confirm for clearance.
	RobotClasses []string `json:"robot_classes"`
	// Classes has the declarations of the classes that make any.
	Classes map[string]ClassSettings `json:"classes,omitempty"`
	// History is how long a status and an idempotency key outlive retention. Zero means 15 minutes.
	History Duration `json:"history,omitempty"`
	// PositionsNeverLapse is for a site without a position feed: a position without a TTL stays valid until it is changed.
	PositionsNeverLapse bool `json:"positions_never_lapse" required:"false" doc:"For a site without a position feed: a position without a ttl stays valid. If a request omits it, the site keeps its value."`
	// TimeZone is an IANA name such as Europe/Amsterdam, for the windows of rollouts. If it is empty, the site keeps its value.
	TimeZone string `json:"time_zone,omitempty" doc:"An IANA name, for the windows of rollouts. If a request omits it, the site keeps its value."`
	// RosterVersion is the version that was read. Unless it is zero, SetSettings fails with status 409 after any later change of the roster.
	RosterVersion uint64 `json:"roster_version,omitempty" doc:"In a request, a precondition: any other current version is a 409."`
}

// ClassSettings is what the fleet declares about the application of a class.
type ClassSettings struct {
	// ZoneState declares that the application reads zone state.
	ZoneState bool `json:"zone_state"`
	// StopGuarantee requires ZoneState.
	StopGuarantee *StopGuarantee `json:"stop_guarantee,omitempty"`
	// ZonesOnly declares that only zone state gates the robot's motion, so that it is ready and fresh while it lacks
	// other safety messages. It requires ZoneState.
	ZonesOnly bool `json:"zones_only,omitempty" doc:"Only zone state gates the robot's motion, so it is ready and fresh while it lacks other safety messages. Requires zone_state."`
	// ReportsPosition allows each member to report its own position through its node, without a token.
	ReportsPosition bool `json:"reports_position,omitempty" doc:"Each member may report its own position through its node, without a token."`
}

// StopGuarantee declares that a robot stands still within BrakingTime once its staleness reaches MaxStaleness, also if its node hangs.
type StopGuarantee struct {
	MaxStaleness Duration `json:"max_staleness"`
	BrakingTime  Duration `json:"braking_time"`
}

// GetSettings returns the settings of site.
func (c *Client) GetSettings(ctx context.Context, site string) (*Settings, error) {
	return callAPI[Settings](ctx, c, newRequest(http.MethodGet, nil, "sites", site, "settings"))
}

// SetSettings replaces the settings of site, and returns the current ones.
func (c *Client) SetSettings(ctx context.Context, site string, settings Settings) (*Settings, error) {
	return mutateInOrder[Settings](ctx, c, newJSONRequest(http.MethodPut, settings, "sites", site, "settings"))
}
