package record

import (
	"fmt"
	"time"

	"github.com/kernwick/kernwick/client"
)

// Closure has the calls that began and ended one holder's closure. One that stands at the end has its Release at MaxTimestamp.
type Closure struct {
	Site, Zone, Holder, ID string
	HasPayload             bool
	Close, Release         Interval
	// StaleReleaseCode answers a release with the holder's previous closure ID. It is 0 without a definite answer.
	StaleReleaseCode int
}

// Clearance is an answer about Zone or, if MessageID is set, about that message in Zone.
type Clearance struct {
	Interval
	Site, Zone string
	MessageID  string `json:",omitempty"`
	Level      client.Level
	// StatusCode is 0 unless the answer came from a request in plain HTTP for this clearance alone.
	StatusCode int `json:",omitempty"`
	// IsStartEstimated marks an interval whose Start is too late if this tool is delayed.
	IsStartEstimated bool `json:",omitempty"`
	Answer           *client.Clearance
}

// String shows the answer itself in a report, instead of its address.
func (c Clearance) String() string {
	return fmt.Sprintf("%s/%s %s at level %q from %d to %d, status %d: %+v", c.Site, c.Zone, c.MessageID, c.Level, c.Start, c.End, c.StatusCode, *c.Answer)
}

// ZoneAnswer is a robot's GET /v1/zones, or what a tugger concludes from its health and its payloads.
type ZoneAnswer struct {
	Interval
	Device  string
	IsClone bool `json:",omitempty"`
	// StartedAt precedes the start of the process that has answered.
	StartedAt      Timestamp
	ID             string   `json:"id"`
	Closed         []string `json:"closed"`
	ValidForMillis int64    `json:"valid_for_ms"`
}

// GetExpiry returns the end of the permit.
func (a *ZoneAnswer) GetExpiry() Timestamp {
	return a.Start + time.Duration(a.ValidForMillis)*time.Millisecond
}

// getCurrentTime returns a lower bound of the time at which the robot's node claims to have been current.
func (a *ZoneAnswer) getCurrentTime() Timestamp {
	return a.GetExpiry() - ParametersBySite[GetSite(a.Device)].MaxStaleness
}

// Positions is an acknowledged report of the zones of each robot of Site, by a feed whose reports never overlap.
type Positions struct {
	Interval
	Site  string
	Zones map[string][]string
}

// Immobilization is a statement that Device cannot move. A Duration of 0 withdraws the earlier ones.
type Immobilization struct {
	Interval
	Device      string
	Duration    time.Duration
	IsConfirmed bool
}

// Report is one copy of a position report in FailingSite, whose ticket had arrived at TicketAt.
type Report struct {
	SentAt, TicketAt Timestamp
	Source           string
}

// ListedPosition is a position that the ledger lists as valid.
type ListedPosition struct {
	Interval
	Device string
	Zones  []string
}

// Motion lets the motors of Device run from Time until Deadline or the next motion.
type Motion struct {
	Device         string
	Time, Deadline Timestamp
}

// Location is where Device really is from Time on. The feed Source reports it.
type Location struct {
	Device, Source string
	Time           Timestamp
	Zones          []string
}

// SiteAnswer is the state of FailingSite, from a ledger with a quorum.
type SiteAnswer struct {
	Interval
	History int
	Phase   string
}
