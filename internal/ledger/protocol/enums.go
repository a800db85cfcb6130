package protocol

import (
	"fmt"
	"slices"
	"strings"
)

// Outcome says whether a message has reached its threshold.
type Outcome uint8

const (
	// OutcomePending means that the threshold is not reached and still can be.
	OutcomePending Outcome = iota
	// OutcomeComplete means that the threshold is reached.
	OutcomeComplete
	// OutcomeFailed means that refusals have made the threshold unreachable.
	OutcomeFailed
)

// PeerState is the state of one target. It changes only out of PeerPending.
type PeerState uint8

// The states of a target.
const (
	PeerPending PeerState = iota
	PeerDelivered
	PeerRefused
)

// Reason says why a target is refused.
type Reason uint8

// The reasons of a refusal. ReasonNone belongs to targets that are not refused.
const (
	ReasonNone Reason = iota
	ReasonVersion
	ReasonExpired
	ReasonRemoved
)

// Connection is what the relays of a site report about a member.
type Connection uint8

const (
	// ConnectionUnknown means that the leader is too new to have heard from every relay.
	ConnectionUnknown Connection = iota
	// Connected means that a relay has recently reported the member.
	Connected
	// Unreachable means that no relay has.
	Unreachable
)

var (
	outcomeNames   = []string{"pending", "complete", "failed"}
	peerStateNames = []string{"pending", "delivered", "refused"}
	// ReasonNames has the name of each Reason.
	ReasonNames     = []string{"", "version", "expired", "removed"}
	connectionNames = []string{"unknown", "connected", "unreachable"}
	levelNames      = []string{"delivered", "applied"}
)

func (o Outcome) String() string    { return formatEnum(o, outcomeNames) }
func (s PeerState) String() string  { return formatEnum(s, peerStateNames) }
func (r Reason) String() string     { return formatEnum(r, ReasonNames) }
func (c Connection) String() string { return formatEnum(c, connectionNames) }
func (l Level) String() string      { return formatEnum(l, levelNames) }

// ParseOutcome parses "pending", "complete" or "failed".
func ParseOutcome(text string) (Outcome, error) {
	return ParseEnum[Outcome]("outcome", text, outcomeNames)
}

// ParsePeerState parses "pending", "delivered" or "refused".
func ParsePeerState(text string) (PeerState, error) {
	return ParseEnum[PeerState]("state", text, peerStateNames)
}

// ParseLevel parses "delivered" or "applied".
func ParseLevel(text string) (Level, error) { return ParseEnum[Level]("level", text, levelNames) }

func formatEnum[T ~uint8](value T, names []string) string {
	if int(value) >= len(names) {
		return fmt.Sprintf("invalid(%d)", uint8(value))
	}
	return names[value]
}

// ParseEnum returns the index of text in names. An error names parameter.
func ParseEnum[T ~uint8](parameter, text string, names []string) (T, error) {
	index := slices.Index(names, text)
	if index < 0 {
		return 0, fmt.Errorf("%s %q must be one of %s", parameter, text, strings.Join(names, ", "))
	}
	return T(index), nil
}
