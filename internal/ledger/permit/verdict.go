package permit

import "github.com/kernwick/kernwick/internal/base/monotonic"

// Location is what a robot's position says about one zone.
type Location uint8

const (
	// Anywhere means that the position is unknown or has lapsed. The robot counts as being in every zone.
	Anywhere Location = iota
	// Inside means that a valid position lists the zone.
	Inside
	// Outside means that a valid position does not.
	Outside
)

// Robot is the evidence about one robot and one closure. Each time is on the evaluating replica's clock, and is
// monotonic.Never if the condition does not come about by itself.
type Robot struct {
	Location Location
	// ConfirmedFrom is when its confirmation counts, which is once no former holder of its key can move.
	ConfirmedFrom monotonic.Time
	// KeptOutFrom is when it can no longer drive into the zone from outside.
	KeptOutFrom monotonic.Time
	// IsOutOfReach means that the lookahead of its position covers the time until KeptOutFrom.
	IsOutOfReach bool
	// StoppedFrom is when it has the closure or stands still, wherever it is.
	StoppedFrom monotonic.Time
	// ParkedFrom is when it is parked, and its last permit and its braking time have passed.
	ParkedFrom monotonic.Time
	// ImmobilizedFrom is when it is immobilized, and no permit without the closure can allow motion.
	ImmobilizedFrom monotonic.Time
}

// Site is the evidence that the site's robots and position feeds follow this ledger, and not another history.
type Site struct {
	// HasValidPosition means that the position of at least one robot is valid.
	HasValidPosition bool
	// HasLeaseMajority means that most of the unparked robots hold leases of this ledger.
	HasLeaseMajority bool
}

// Verdict says why a robot does not block a zone. Only Confirmed rests on a receipt.
type Verdict uint8

// The verdicts. If several apply, Judge returns the first.
const (
	Confirmed Verdict = iota
	KeptOut
	Parked
	Stopped
	Immobilized
	Blocking
)

// Judge returns the verdict on robot at now. Time alone never turns a verdict into Blocking: only a change of the
// evidence does.
func Judge(now monotonic.Time, robot *Robot, site Site) Verdict {
	isLocated := robot.Location != Anywhere
	switch {
	case now >= robot.ConfirmedFrom && (isLocated || site.HasValidPosition):
		return Confirmed
	case robot.Location == Outside && (now >= robot.KeptOutFrom || robot.IsOutOfReach):
		return KeptOut
	case now >= robot.ParkedFrom:
		return Parked
	case now >= robot.StoppedFrom && (isLocated || site.HasValidPosition && site.HasLeaseMajority):
		return Stopped
	case now >= robot.ImmobilizedFrom:
		return Immobilized
	default:
		return Blocking
	}
}

// GetNextChange returns the first time after now at which the verdict on r can change by itself, or monotonic.Never.
func (r *Robot) GetNextChange(now monotonic.Time) monotonic.Time {
	next := monotonic.Never
	times := []monotonic.Time{r.ConfirmedFrom, r.StoppedFrom, r.ParkedFrom, r.ImmobilizedFrom, r.KeptOutFrom}
	if r.Location != Outside {
		times = times[:len(times)-1]
	}
	for _, at := range times {
		if at > now {
			next = min(next, at)
		}
	}
	return next
}
