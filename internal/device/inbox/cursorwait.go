package inbox

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// cursorTimeout bounds a cursorWait, because a node must confirm even if no application runs.
const cursorTimeout = 5 * time.Second

// cursorWait delays the Delivered claims of a disk that may be wiped. Only the application's cursor shows which of its messages were gaps.
type cursorWait struct {
	// endsAt is 0 unless the wait is in progress.
	endsAt monotonic.Time
	// isDecided means that no further wait begins.
	isDecided bool
	// hasWithheldClaims means that a replay must follow the wait.
	hasWithheldClaims bool
}

// beginCursorWait precedes each Attach.
func (u *uplink) beginCursorWait(now monotonic.Time) {
	if !u.replay.cursorWait.isDecided && len(u.streams.list) == 0 && u.config.Site != "" {
		u.replay.cursorWait.endsAt = now.Add(cursorTimeout)
	}
	u.replay.cursorWait.isDecided = true
}

func (w *cursorWait) endWait() { w.endsAt, w.isDecided = 0, true }

// getReplayDeadline returns when the withheld claims are due, or Never.
func (w *cursorWait) getReplayDeadline() monotonic.Time {
	if !w.hasWithheldClaims {
		return monotonic.Never
	}
	return w.endsAt
}

// withholdDeliveries returns claims with Skipped for Delivered, so that the relay still continues.
func (w *cursorWait) withholdDeliveries(claims []receipt.Claim) []receipt.Claim {
	if w.endsAt == 0 {
		return claims
	}
	claims = slices.Clone(claims)
	for index := range claims {
		if claim := &claims[index]; claim.Outcome == receipt.Delivered && !zonestate.IsReserved(claim.Sender) {
			claim.Outcome, w.hasWithheldClaims = receipt.Skipped, true
		}
	}
	return claims
}
