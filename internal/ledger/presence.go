package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/wire"
)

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
	// restartedAt and wipedAt are set by recordRestart.
	restartedAt, wipedAt monotonic.Time
	// stalls is from the report at seenAt.
	stalls wire.Stalls
}

func (t *presenceTable) getMember(index memberset.Index) memberPresence {
	if int(index) < len(t.members) {
		return t.members[index]
	}
	return memberPresence{}
}

func (t *presenceTable) growMembers(memberCount int) {
	if missingCount := memberCount - len(t.members); missingCount > 0 {
		t.members = append(t.members, make([]memberPresence, missingCount)...)
	}
}

func isRecent(now, reportedAt monotonic.Time) bool {
	return reportedAt != 0 && now.Sub(reportedAt) < presenceTimeout
}

// ObservePresence records a relay's report about the members of the ledger's site.
func (r *Replica) ObservePresence(now monotonic.Time, report Presence) {
	own := r.Roster()
	r.presence.growMembers(len(own.Members))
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

// leaderUptime is the period for which this replica has led without a pause, and so could receive every report.
type leaderUptime struct{ since, lastTurnAt monotonic.Time }

func (u *leaderUptime) recordTurn(now monotonic.Time) { u.since, u.lastTurnAt = u.getStart(now), now }

func (u *leaderUptime) getStart(now monotonic.Time) monotonic.Time {
	if u.lastTurnAt == 0 || now.Sub(u.lastTurnAt) > maxLeaderPause {
		return now
	}
	return u.since
}

// getUptimeStart returns the time before which a report may have gone to another leader, or may still wait in a buffer.
func (r *Replica) getUptimeStart(now monotonic.Time) monotonic.Time {
	if r.leadership == nil {
		return now
	}
	return r.leadership.uptime.getStart(now)
}

// getConnection calls a member unreachable only if this leader would have heard of it.
func (r *Replica) getConnection(now monotonic.Time, index memberset.Index) protocol.Connection {
	switch {
	case isRecent(now, r.presence.getMember(index).seenAt):
		return protocol.Connected
	case now.Sub(r.getUptimeStart(now)) < presenceTimeout:
		return protocol.ConnectionUnknown
	}
	return protocol.Unreachable
}

func (r *Replica) addPresence(now monotonic.Time, member *protocol.Member) {
	known := r.presence.getMember(member.Index)
	member.Connection = r.getConnection(now, member.Index)
	if member.Connection == protocol.Connected {
		member.Stalls = known.stalls
	}
	member.StorageFailed, member.Transferring = isRecent(now, known.storageFailedAt), isRecent(now, known.transferringAt)
	// After an older report, another leader may have seen the member.
	if known.seenAt != 0 && (member.Connection == protocol.Connected || known.seenAt >= r.getUptimeStart(now)) {
		member.Relay, member.LastSeenAt = known.relay, (r.getWallTime() - ledgertime.Wall(now.Sub(known.seenAt))).ToTime()
	}
}
