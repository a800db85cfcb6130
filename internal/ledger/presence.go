package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// presenceTimeout is how long a relay's report holds. It tolerates one lost report.
const presenceTimeout = 2500 * time.Millisecond

// presenceTable is soft state. It explains pending targets, and shows which robots follow this history.
type presenceTable struct {
	// members is by member index.
	members []memberPresence
	// Reports have arrived without an interruption, such as a pause of this process, from observedSince to observedAt.
	observedSince, observedAt monotonic.Time
	connectionTimer           monotonic.PeriodicTimer
}

// memberPresence has the last time at which any relay reported each condition.
type memberPresence struct {
	relay                                   string
	seenAt, storageFailedAt, transferringAt monotonic.Time
	// stalls is from the report at seenAt.
	stalls wire.Stalls
}

func (t *presenceTable) getMember(index memberset.Index) memberPresence {
	if int(index) < len(t.members) {
		return t.members[index]
	}
	return memberPresence{}
}

func isRecent(now, reportedAt monotonic.Time) bool {
	return reportedAt != 0 && now.Sub(reportedAt) < presenceTimeout
}

// ObservePresence records a relay's report about the members of the ledger's site.
func (r *Replica) ObservePresence(now monotonic.Time, report Presence) {
	own := r.Roster()
	if missing := len(own.Members) - len(r.presence.members); missing > 0 {
		r.presence.members = append(r.presence.members, make([]memberPresence, missing)...)
	}
	seen := report.Connected.Clone()
	if index, found := own.Find(report.Relay); found {
		seen.Add(index)
	}
	for index := range seen.All() {
		if int(index) >= len(r.presence.members) {
			break
		}
		member := &r.presence.members[index]
		member.relay, member.seenAt, member.stalls = report.Relay, now, nil
		if report.StorageFailed.Contains(index) {
			member.storageFailedAt = now
		}
		if report.Transferring.Contains(index) {
			member.transferringAt = now
		}
	}
	for _, stalled := range report.Stalls {
		if int(stalled.Member) < len(r.presence.members) {
			r.presence.members[stalled.Member].stalls = stalled.Stalls
		}
	}
	if !isRecent(now, r.presence.observedAt) {
		r.presence.observedSince = now
	}
	r.presence.observedAt = now
	r.proposeConnections(now)
}

func (r *Replica) addPresence(now monotonic.Time, member *Member) {
	known := r.presence.getMember(member.Index)
	switch {
	case isRecent(now, known.seenAt):
		member.Connection, member.Stalls = Connected, known.stalls
	case !isRecent(now, r.leadership.startedAt):
		member.Connection = Unreachable
	}
	member.StorageFailed, member.Transferring = isRecent(now, known.storageFailedAt), isRecent(now, known.transferringAt)
	if known.seenAt != 0 {
		member.Relay, member.LastSeenAt = known.relay, (r.getWallTime() - wallTime(now.Sub(known.seenAt))).toTime()
	}
}
