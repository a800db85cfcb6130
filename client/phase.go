package client

import (
	"context"
	"net/http"
	"time"
)

// The values of Site.Phase. CauseHeld and CauseHalted are also values of Clearance.Cause.
const (
	PhaseServing = "serving"
	// PhaseHeld follows a recovery or an upgrade. Messages are delivered, but no robot moves and no zone is clear.
	PhaseHeld = "held"
	// PhaseHalted follows evidence that the ledger has lost entries or been replaced. It also refuses changes.
	PhaseHalted = "halted"

	CauseHeld   = PhaseHeld
	CauseHalted = PhaseHalted
)

// Hold lists what a held site still needs before it can resume.
type Hold struct {
	// UnmarkedRobots have not reached the site's present history, and UnpositionedRobots have had no position in it.
	UnmarkedRobots     []string `json:"unmarked_robots"`
	UnpositionedRobots []string `json:"unpositioned_robots"`
	// RemainingWait is the time until the positions and leases of the replaced history have ended.
	RemainingWait Duration `json:"remaining_wait" doc:"The time until the positions and leases of the replaced history have ended. It starts again when a further robot joins."`
}

// SitePhase says whether a site's robots may move and its zones can be clear.
type SitePhase struct {
	// Phase is empty without a quorum.
	Phase string `json:"phase,omitempty" doc:"serving, held or halted. It is absent without a quorum."`
	// PhaseReason says why the site is not serving, and PhaseSince from when.
	PhaseReason string    `json:"phase_reason,omitempty"`
	PhaseSince  time.Time `json:"phase_since,omitzero"`
	// Hold is set in PhaseHeld.
	Hold *Hold `json:"hold,omitempty"`
}

// Resumption is an operator's statement that every zone with a person in it is closed.
type Resumption struct {
	// Absent names robots that are switched off or off site, so that the site does not wait for them.
	Absent []string `json:"absent,omitempty"`
	// Ticket is from GetTicket. Take it once Hold.RemainingWait is zero, and check the zones after that.
	Ticket string `json:"-"`
}

// ResumeSite ends the hold of site. It fails with status 409 while the site's Hold lists a robot that is not absent or
// a remaining wait, and with 412 if the ticket precedes the end of that wait. It changes nothing on a site that is serving.
func (c *Client) ResumeSite(ctx context.Context, site string, resumption Resumption) error {
	resume := newJSONRequest(http.MethodPost, resumption, "sites", site, "resume")
	// The Client must not replace the ticket, which stands for the time of the operator's check.
	resume.ticket, resume.isTicketFixed = resumption.Ticket, true
	_, err := sendChange[struct{}](ctx, c, resume)
	return err
}
