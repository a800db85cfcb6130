package record

import (
	"time"

	"github.com/kernwick/kernwick/client"
)

const (
	// ArtifactName is the only artifact of FailingSite.
	ArtifactName = "map"
	// ArtifactSender publishes its versions. The first line of each is its name.
	ArtifactSender = FailingSite + "/kernwick.artifact." + FailingSite + "." + ArtifactName
	// RolloutSoak follows the first wave of each rollout.
	RolloutSoak = time.Second
)

// Measurement is the part of a position report that concerns Device. It was measured at Start, and each robot's follow one another.
type Measurement struct {
	Interval
	Device    string
	Zones     []string
	TicketAt  Timestamp
	Lookahead time.Duration `json:",omitempty"`
	// IsCommitted means that the ledger had confirmed the report by End. Any other may be committed at any later time.
	IsCommitted bool `json:",omitempty"`
}

// Parking has the calls that parked and unparked Device. Each spans its repetitions after a loss of history.
type Parking struct {
	Device       string
	Park, Unpark Interval
	// IsJoin marks a robot that is parked from its join. Unpark begins before it has both an approval and a position.
	IsJoin bool `json:",omitempty"`
}

// Offer lasts from the call that assigns Version to all robots until a later assignment is committed for good.
type Offer struct {
	Interval
	Version  string
	Checksum uint32
	// Canary is the only device in the first wave of a rollout, which has the level applied and tolerates no failure. An assignment has none.
	Canary string `json:",omitempty"`
}

// ArtifactStatus is an answer about every robot's version.
type ArtifactStatus struct {
	Interval
	Level      client.Level
	IsComplete bool
	Peers      []client.ArtifactPeer
}

// StreamEvent is an event of FailingSite, or a gap, that Reader got at Time. Each reader begins at the oldest event, and reads beyond the end of the load.
type StreamEvent struct {
	Time                     Timestamp
	Reader, Kind             string
	ID, Message, State, Zone string `json:",omitempty"`
	// Checksum covers all fields of the event.
	Checksum uint32
}
