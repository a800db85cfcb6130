package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// presenceTimeout is how long a relay's report holds. It tolerates one lost report.
const presenceTimeout = 2500 * time.Millisecond

// presenceTable is soft state, by member index. It explains pending targets and decides nothing.
type presenceTable []memberPresence

// memberPresence has the last time at which any relay reported each condition.
type memberPresence struct {
	relay                                   string
	seenAt, storageFailedAt, transferringAt monotonic.Time
}

func (t presenceTable) getMember(index memberset.Index) memberPresence {
	if int(index) < len(t) {
		return t[index]
	}
	return memberPresence{}
}

func isRecent(now, reportedAt monotonic.Time) bool {
	return reportedAt != 0 && now.Sub(reportedAt) < presenceTimeout
}

// ObservePresence records a relay's report about the members of the ledger's site.
func (r *Replica) ObservePresence(now monotonic.Time, report Presence) {
	own := r.Roster()
	if missing := len(own.Members) - len(r.presence); missing > 0 {
		r.presence = append(r.presence, make(presenceTable, missing)...)
	}
	seen := report.Connected.Clone()
	if index, found := own.Find(report.Relay); found {
		seen.Add(index)
	}
	for index := range seen.All() {
		if int(index) >= len(r.presence) {
			return
		}
		member := &r.presence[index]
		member.relay, member.seenAt = report.Relay, now
		if report.StorageFailed.Contains(index) {
			member.storageFailedAt = now
		}
		if report.Transferring.Contains(index) {
			member.transferringAt = now
		}
	}
}

func (r *Replica) addPresence(now monotonic.Time, member *Member) {
	known := r.presence.getMember(member.Index)
	switch {
	case isRecent(now, known.seenAt):
		member.Connection = Connected
	case !isRecent(now, r.leadership.startedAt):
		member.Connection = Unreachable
	}
	member.StorageFailed, member.Transferring = isRecent(now, known.storageFailedAt), isRecent(now, known.transferringAt)
	if known.seenAt != 0 {
		member.Relay, member.LastSeenAt = known.relay, (r.getWallTime() - wallTime(now.Sub(known.seenAt))).toTime()
	}
}
