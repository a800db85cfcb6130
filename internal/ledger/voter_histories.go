package ledger

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/history"
)

// Each Raft message names its history, and reaches only the group of that history. A voter answers any other with a
// HistoryNoticeMessage, from which the sender learns of a later or a conflicting history, or of a leader to join.

func appendIdentity(buffer []byte, identity history.Identity) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, uint64(identity.Number)), uint64(identity.ID))
}

func readIdentity(reader *codec.Reader) history.Identity {
	return history.Identity{Number: history.Number(reader.Bounded(uint64(history.MaxNumber))), ID: history.ID(reader.Uint())}
}

func (r *Replica) sendConsensusMessage(name string, isBulk bool, data []byte) {
	record := &r.standing.record
	if record.Standing == charter.Stopped {
		r.sendHistoryNotice(name)
	} else if !r.reopening.hasNewLog {
		r.scratch = append(appendIdentity(append(r.scratch[:0], protocol.ConsensusMessage), record.Charter.History), data...)
		r.config.Host.SendToVoter(name, isBulk, r.scratch)
	}
}

func (r *Replica) sendHistoryNotice(name string) {
	data := appendIdentity([]byte{protocol.HistoryNoticeMessage}, r.standing.record.Latest)
	r.config.Host.SendToVoter(name, false, codec.AppendBool(data, r.group.IsLeader()))
}

// filterConsensusMessage passes a message of the own history to the group.
func (r *Replica) filterConsensusMessage(now monotonic.Time, from string, reader *codec.Reader) error {
	other, record := readIdentity(reader), &r.standing.record
	if reader.Err() != nil {
		return reader.Err()
	}
	if other == record.Charter.History && record.TakesPart() {
		return r.clock.HandleConsensusMessage(now, from, reader.Rest())
	}
	r.observeVoterHistory(now, other)
	r.sendHistoryNotice(from)
	return nil
}

func (r *Replica) handleHistoryNotice(now monotonic.Time, reader *codec.Reader) {
	latest, isLeader := readIdentity(reader), reader.Bool()
	if reader.Err() != nil {
		return
	}
	r.observeVoterHistory(now, latest)
	if isLeader {
		r.joinLeader(now, latest)
	}
}

// observeVoterHistory spares a voter without a log, which has nothing to stop. That one learns of histories from
// rosters alone, and so of none that an interrupted command has left unfounded.
func (r *Replica) observeVoterHistory(now monotonic.Time, other history.Identity) {
	if r.standing.record.Standing != charter.NoLog {
		r.ObserveHistory(now, other)
	}
}

// reportSupersededLog tells the leader of a later history where this voter's log ends, and then moves it aside.
// Until such a leader exists, the log stays available to a recovery.
func (r *Replica) reportSupersededLog(now monotonic.Time) {
	v := &r.standing
	if v.record.Latest.RelateTo(v.record.Charter.History) != history.Later {
		return
	}
	r.sendSupersededLog(now, &protocol.SupersededLog{End: r.getLogEnd(now)}, func(now monotonic.Time) {
		r.config.Logger.Warn("moving the log of a superseded history aside", "history", v.record.Charter.History, "log", v.record.LogName)
		r.setRecord(now, v.record.WithoutLog(true))
	})
}

// sendSupersededLog completes report and sends it, unless another is on its way or has just failed.
func (r *Replica) sendSupersededLog(now monotonic.Time, report *protocol.SupersededLog, handleSuccess func(monotonic.Time)) {
	v := &r.standing
	if v.cancelReport != nil || now < v.reportAt {
		return
	}
	isAnswered := false
	report.Voter, report.Latest = r.config.Self, v.record.Latest
	cancel := r.config.Host.CallLedger(now, r.config.Site, &protocol.Request{Operation: report}, func(now monotonic.Time, response *protocol.Response) {
		isAnswered, v.cancelReport, v.reportAt = true, nil, now.Add(reopenInterval)
		if response.Err == nil {
			handleSuccess(now)
		}
	})
	if !isAnswered {
		v.cancelReport = cancel
	}
}

// checkGossipedRoster runs on the leader. Only this history writes rosters with its identity, so a newer one than
// the log has shows that the disks were rolled back.
func (r *Replica) checkGossipedRoster(now monotonic.Time) {
	lead, gossiped := r.leadership, r.standing.gossiped
	isAhead := func() bool {
		own := r.state.Own.GetRoster()
		return gossiped.History() == own.History() && gossiped.Version > own.Version
	}
	if lead.isCheckingRoster || r.getPhase() == protocol.PhaseHalted || !isAhead() {
		return
	}
	if r.standing.gossipedVoters != nil && len(r.QuorumVoters()) == 1 &&
		!slices.Equal(listVoterNames(r.standing.gossipedVoters), r.QuorumVoters()) {
		// Only this disk is old, and the later voters have the history.
		r.config.Logger.Error("moving the log aside, because it predates the other voters", "roster_version", gossiped.Version)
		r.setRecord(now, r.standing.record.WithoutLog(true))
		return
	}
	if !r.state.HasEpoch() {
		return
	}
	lead.isCheckingRoster = true
	// A deposed leader also hears of newer rosters, but its read fails.
	r.readLinearizably(now, func(*protocol.Error) { lead.isCheckingRoster = false }, func(now monotonic.Time) {
		if lead.isCheckingRoster = false; isAhead() {
			r.haltOnEvidence(now, core.Evidence{Detail: fmt.Sprintf("has roster version %d, which the ledger never wrote", gossiped.Version)})
		}
	})
}
