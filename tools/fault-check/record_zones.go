package main

import (
	"fmt"
	"time"

	"github.com/kernwick/kernwick/client"
)

// closure has the calls that began and ended one holder's closure. One that stands at the end has its Release at maxTimestamp.
type closure struct {
	Site, Zone, Holder, ID string
	HasPayload             bool
	Close, Release         interval
	// StaleReleaseCode answers a release with the holder's previous closure ID. It is 0 without a definite answer.
	StaleReleaseCode int
}

// clearance is an answer about Zone or, if MessageID is set, about that message in Zone.
type clearance struct {
	interval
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
func (c clearance) String() string {
	return fmt.Sprintf("%s/%s %s at level %q from %d to %d, status %d: %+v", c.Site, c.Zone, c.MessageID, c.Level, c.Start, c.End, c.StatusCode, *c.Answer)
}

// zoneAnswer is a robot's GET /v1/zones, or what a tugger concludes from its health and its payloads.
type zoneAnswer struct {
	interval
	Device  string
	IsClone bool `json:",omitempty"`
	// StartedAt precedes the start of the process that has answered.
	StartedAt      timestamp
	ID             string   `json:"id"`
	Closed         []string `json:"closed"`
	ValidForMillis int64    `json:"valid_for_ms"`
}

func (a *zoneAnswer) getExpiry() timestamp {
	return a.Start + time.Duration(a.ValidForMillis)*time.Millisecond
}

// getCurrentTime returns a lower bound of the time at which the robot's node claims to have been current.
func (a *zoneAnswer) getCurrentTime() timestamp {
	return a.getExpiry() - parametersBySite[getSite(a.Device)].maxStaleness
}

// positions is an acknowledged report of the zones of each robot of Site, by a feed whose reports never overlap.
type positions struct {
	interval
	Site  string
	Zones map[string][]string
}

// immobilization is a statement that Device cannot move. A Duration of 0 withdraws the earlier ones.
type immobilization struct {
	interval
	Device      string
	Duration    time.Duration
	IsConfirmed bool
}

// report is one copy of a position report in failingSite, whose ticket had arrived at TicketAt.
type report struct {
	SentAt, TicketAt timestamp
	Source           string
}

// listedPosition is a position that the ledger lists as valid.
type listedPosition struct {
	interval
	Device string
	Zones  []string
}

// motion lets the motors of Device run from Time until Deadline or the next motion.
type motion struct {
	Device         string
	Time, Deadline timestamp
}

// location is where Device really is from Time on. The feed Source reports it.
type location struct {
	Device, Source string
	Time           timestamp
	Zones          []string
}

// siteAnswer is the state of failingSite, from a ledger with a quorum.
type siteAnswer struct {
	interval
	History int
	Phase   string
}
