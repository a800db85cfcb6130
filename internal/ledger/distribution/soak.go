package distribution

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A soak counts only the time between consecutive reports that each have a current member in its wave. A power cut, a silent
// site and a version that crashes its devices therefore all suspend it.

// soak is what this leader has counted of a soak, under one revision of the plan.
type soak struct {
	revision protocol.Revision
	// currentAt is the last progress.currentAt, and elapsed the counted time that is not yet proposed.
	currentAt monotonic.Time
	elapsed   time.Duration
	// endedAt, unless 0, follows the end of the soak. A report that was requested later has every failure until then.
	endedAt monotonic.Time
}

// countSoak adds the time through currentAt, which is that of a progress, to the soak of rollout. A wave that isExempt needs none.
func (d *Distributor) countSoak(now monotonic.Time, a *artifacts.Artifact, rollout *protocol.Rollout, currentAt monotonic.Time, isExempt bool) *soak {
	s := d.soaks[a.Plan.Artifact]
	if s == nil || s.revision != a.Plan.Revision {
		s = &soak{revision: a.Plan.Revision}
		d.soaks[a.Plan.Artifact] = s
	}
	if rollout.RemainingSoak == nil || currentAt == 0 {
		s.currentAt = 0
	} else {
		if interval := currentAt.Sub(s.currentAt); s.currentAt != 0 && interval > 0 && interval < rolloutPollInterval+reportTimeout {
			s.elapsed += interval
		}
		// The first report may precede the start of the soak.
		if s.currentAt == 0 {
			currentAt = now
		}
		s.currentAt = max(s.currentAt, currentAt)
	}
	if !isExempt && (rollout.RemainingSoak == nil || *rollout.RemainingSoak > 0) {
		s.endedAt = 0
	} else if s.endedAt == 0 {
		s.endedAt = now
	}
	return s
}

// isCommitDue reports whether the counted time is due for a command, if remaining is left of the committed soak.
func (s *soak) isCommitDue(remaining time.Duration) bool {
	return remaining > 0 && s.elapsed >= min(remaining, soakCommitInterval)
}
