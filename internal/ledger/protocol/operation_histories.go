package protocol

import (
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The operations that begin a history, and that follow the end of one.

// BeginHistory is an operator's command, which the router of any gateway carries out: it surveys the gateways, plans
// a charter, sends it to its voters and waits for their leader. It is answered with Charter. The code Unavailable means
// that a repetition may succeed.
type BeginHistory struct {
	Request charter.Request `cbor:"1,keyasint"`
	// IsDryRun ends the command before the charter is sent.
	IsDryRun bool `cbor:"2,keyasint,omitempty"`
	// Rosters has those of the fleet directory. The gateway adopts the ones that it lacks.
	Rosters []*roster.Roster `cbor:"3,keyasint,omitempty"`
}

// AcceptCharter gives a charter to one of its voters, which need not lead. It is answered once the charter is durable.
type AcceptCharter struct {
	Charter charter.Charter `cbor:"1,keyasint"`
}

// SupersededLog says where the log of a voter of an earlier history ends. It is answered once the ledger has
// accounted for any entries that it lacks.
type SupersededLog struct {
	Voter string         `cbor:"1,keyasint"`
	End   charter.LogEnd `cbor:"2,keyasint"`
	// Latest is the history that has stopped the voter.
	Latest history.Identity `cbor:"3,keyasint"`
	// IsReleased means that the log is of an earlier release, so that End is unknown.
	IsReleased bool `cbor:"4,keyasint,omitempty"`
}

// RestoreRemovals repeats removals and revocations that a gateway has seen, and that the site's history has lost.
type RestoreRemovals struct {
	Removals roster.Removals `cbor:"1,keyasint"`
}

func (*RestoreRemovals) validate(string, *Limits) *Error { return nil }

// PositionWitness lists messages of the site's senders that Member has resolved, and that its relay cannot find in
// the feed. It is answered with an empty Response if the ledger can explain them all, and otherwise with an error.
type PositionWitness struct {
	Member    memberset.Index `cbor:"1,keyasint"`
	Positions []message.ID    `cbor:"2,keyasint"`
}
