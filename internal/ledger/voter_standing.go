package ledger

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A voter continues only the history of its charter. It gets one from an operator's command (AcceptCharter), or from
// the running leader of the latest history. This file moves its Record between the standings:
//
//	any      -> Founding  an operator's charter
//	NoLog    -> Joining   a leader of the history whose roster lists this voter
//	Founding -> Original  the group admits this run; likewise from Joining
//	Original -> Joining   the files are a copy, or have lost entries; likewise from Founding
//	with log -> Stopped   a later or a conflicting history exists
//	Stopped  -> NoLog     the leader of a later history has been told where the log ends
//	with log -> NoLog     the roster no longer lists this voter

// voterStanding is a replica's record, and the work that follows from it.
type voterStanding struct {
	// record is in force at once. A change of the log or the history also reopens the replica, once it is durable.
	record, stored voterrecord.Record
	// version counts the changes of record, of which storedVersion are durable.
	version, storedVersion uint64
	// writeErr is that of the last write, which is repeated at retryAt.
	writeErr error
	retryAt  monotonic.Time
	// acceptances wait until record is durable.
	acceptances []*protocol.Call

	// gossiped is the newest roster of the site that is known from outside the log, and gossipedVoters its voters.
	gossiped       *roster.Roster
	gossipedVoters []consensus.Voter
	hasReleasedLog bool
	// isReleasedLogReported means that a leader has answered the SupersededLog for that log.
	isReleasedLogReported bool
	adviseAt              monotonic.Time
	// hasSeenLeader selects only the advice for an operator.
	hasSeenLeader bool
	// cancelReport is nil unless a SupersededLog is on its way. The next one waits for reportAt.
	cancelReport func()
	reportAt     monotonic.Time
}

func (v *voterStanding) isStored() bool { return v.version == v.storedVersion }

// loadStanding precedes the first openState.
func (r *Replica) loadStanding(now monotonic.Time) error {
	files, v := r.config.FS, &r.standing
	names, err := files.List()
	if err != nil {
		return err
	}
	if v.stored, err = voterrecord.Read(files, names); err != nil {
		return err
	}
	v.record, v.adviseAt = v.stored, now.Add(adviceDelay)
	v.hasReleasedLog = slices.ContainsFunc(names, voterrecord.IsReleasedFile)
	if r.provenance = readProvenance(files); r.provenance.isCopy && v.record.Standing.CountsInColdStart() {
		r.config.Logger.Warn("the ledger's files are a copy, so this voter counts only once it has joined a running leader")
		v.record = v.record.WithStanding(charter.Joining)
	}
	if released := v.getReleasedRecord(); r.provenance.isCopy && released.Standing.CountsInColdStart() {
		v.record.Released = new(released.WithStanding(charter.Joining))
	}
	if r.provenance.isCopy || !r.provenance.hasBirthTime && v.record.Standing != charter.NoLog {
		v.version++
	}
	return nil
}

// configureLog sets the fields of config that depend on the record. A voter without a log writes none.
func (r *Replica) configureLog(config *consensus.Config) {
	record := &r.standing.record
	config.FS, config.History = store.NewMemFS(), record.Charter.History.Number
	if record.LogName != "" {
		config.FS = voterrecord.SelectLog(r.config.FS, record.LogName)
	}
	if config.Voters = r.standing.gossipedVoters; len(config.Voters) == 0 {
		config.Voters = []consensus.Voter{{Name: r.config.Self}}
	}
	if record.Standing == charter.Founding {
		config.Founding = &consensus.Founding{Base: record.Charter.Base.Position, Data: protocol.EncodeCBOR(&record.Charter)}
		for _, voter := range record.Charter.Voters {
			config.Founding.Voters = append(config.Founding.Voters, consensus.Voter{Name: voter.Name, IsRemote: voter.Member.Site != r.config.Site})
		}
	}
}

func (r *Replica) setRecord(now monotonic.Time, next voterrecord.Record) {
	v := &r.standing
	previous := v.record
	v.record, v.retryAt, r.hasNewWork = next, 0, true
	v.version++
	if v.cancelReport != nil && next.Standing != charter.Stopped {
		v.cancelReport()
		v.cancelReport = nil
	}
	if next.Standing != previous.Standing {
		v.adviseAt = now.Add(adviceDelay)
	}
	switch {
	case next.LogName != previous.LogName || next.Charter.History != previous.Charter.History:
		r.reopening.hasNewLog = true
	case next.Standing == charter.Stopped && previous.Standing != charter.Stopped:
		r.config.Logger.Error("stopping this history, because a later or a conflicting one exists",
			"history", next.Charter.History, "latest_history", next.Latest)
		r.group.EndRun(now)
		r.stepDown()
	}
	r.group.SetEligible(next.Standing.CountsInColdStart())
}

// ObserveHistory reports that other, a history of the site, exists. An ID of 0 stands for two with that number.
func (r *Replica) ObserveHistory(now monotonic.Time, other history.Identity) {
	if next := r.standing.record.WithObserved(other); next.Latest != r.standing.record.Latest {
		r.setRecord(now, next)
	}
}

// observeOwnRoster takes a roster of the own site from outside the log.
func (r *Replica) observeOwnRoster(now monotonic.Time, gossiped *roster.Roster) {
	v := &r.standing
	r.ObserveHistory(now, gossiped.History())
	if gossiped.Version > v.gossiped.Version {
		v.gossiped, v.gossipedVoters = gossiped, nil
	}
	if v.gossipedVoters == nil {
		v.gossipedVoters = core.ListDesiredVoters(v.gossiped, append([]*roster.Roster{v.gossiped}, r.listKnownRosters()...))
		r.group.SetRosterVoters(v.gossipedVoters)
	}
}

// isListed is false while the newest roster names a voter of a site whose roster is unknown.
func (r *Replica) isListed() bool {
	return slices.Contains(listVoterNames(r.standing.gossipedVoters), r.config.Self)
}

// isDemoted reports whether a roster of this voter's history has dropped it. The roster does so only after the group.
func (r *Replica) isDemoted() bool {
	v := &r.standing
	return v.record.TakesPart() && v.gossiped.History() == v.record.Charter.History &&
		v.gossiped.Version > v.record.ListedVersion && v.gossipedVoters != nil && !r.isListed()
}

// IsRetired reports whether the replica has no log and is not a voter, so that its host may close it.
func (r *Replica) IsRetired() bool {
	return r.standing.record.Standing == charter.NoLog && r.standing.isStored() && !r.hasFailed() && !r.AwaitsUpgrade() && !r.mustReportReleasedLog() &&
		r.reopening.jobCount == 0 && len(r.reopening.heldPayloads) == 0 && r.standing.gossipedVoters != nil && !r.isListed()
}

// joinLeader follows a message of the leader of leaderHistory.
func (r *Replica) joinLeader(now monotonic.Time, leaderHistory history.Identity) {
	v := &r.standing
	if v.record.Standing == charter.NoLog && leaderHistory == v.record.Latest && leaderHistory == v.gossiped.History() && r.isListed() {
		r.config.Logger.Info("joining the running ledger", "history", leaderHistory)
		r.setRecord(now, v.record.WithJoined(v.gossiped.Version))
	}
}

// acceptCharter answers c once accepted is durable. A repetition has no further effect.
func (r *Replica) acceptCharter(now monotonic.Time, accepted *charter.Charter, c *protocol.Call) *protocol.Error {
	v, self := &r.standing, accepted.FindVoter(r.config.Self)
	switch {
	case self == nil || accepted.Roster == nil || accepted.Roster.Site != r.config.Site:
		return protocol.Errorf(protocol.Invalid, "", "the charter of history %s does not make %s a voter of site %s", accepted.History, r.config.Self, r.config.Site)
	case accepted.History != v.record.Latest && accepted.History.RelateTo(v.record.Latest) != history.Later:
		return protocol.Errorf(protocol.Conflict, "site", "voter %s knows history %s, so it refuses history %s; repeat the command",
			r.config.Self, v.record.Latest, accepted.History)
	case accepted.History != v.record.Charter.History:
		r.config.Logger.Warn("audit: begin a history", "history", accepted.History, "caller", accepted.Caller,
			"voters", accepted.ListVoterNames(), "excluded", accepted.Excluded, "keeps_log", self.KeepsLog)
		r.setRecord(now, v.record.WithAccepted(accepted, self.KeepsLog))
	}
	if v.isStored() {
		c.SendResponse(&protocol.Response{})
	} else {
		v.acceptances = append(slices.DeleteFunc(v.acceptances, func(waiting *protocol.Call) bool { return !waiting.IsActive() }), c)
	}
	return nil
}

// advanceStanding makes the transitions that need no message. It needs no deadline, because the group's timers wake the replica.
func (r *Replica) advanceStanding(now monotonic.Time) {
	record := &r.standing.record
	switch standing := record.Standing; {
	case standing == charter.Stopped:
		r.reportSupersededLog(now)
	case standing == charter.NoLog && r.standing.gossipedVoters != nil && !r.isListed():
		r.reportReleasedLog(now)
		r.releaseHeldPayloads()
	case r.isDemoted():
		r.config.Logger.Info("giving up the log, because this gateway is no longer a voter", "roster_version", r.standing.gossiped.Version)
		r.setRecord(now, record.WithoutLog(false))
	case (standing == charter.Founding || standing == charter.Joining) && r.group.IsAdmitted():
		r.setRecord(now, record.WithStanding(charter.Original))
	case r.group.HasLostEntries() && standing.CountsInColdStart() || standing == charter.Original && !r.hasOwnEntry(now):
		r.config.Logger.Error("the ledger's files have lost entries, so this voter counts only once it has joined a running leader")
		r.setRecord(now, record.WithStanding(charter.Joining))
	}
	r.adviseOperator(now)
	r.storeRecord(now)
}

// hasOwnEntry reports whether the log has an entry of the charter's history.
func (r *Replica) hasOwnEntry(now monotonic.Time) bool {
	return history.OfTerm(r.group.GetProgress(now).LastTerm) == r.standing.record.Charter.History.Number
}

// storeRecord starts a write of the charter file if one is due, and otherwise refreshes the provenance.
func (r *Replica) storeRecord(now monotonic.Time) {
	v := &r.standing
	if r.provenance.isWriting || now < v.retryAt || r.reopening.hasNewLog {
		return
	} else if v.isStored() {
		r.touchProvenance(now)
		return
	}
	files, record, previous, version := r.config.FS, v.record, v.stored, v.version
	var err, provenanceErr error
	r.provenance.isWriting = true
	r.config.Submit(job.Job{Run: func() {
		// The record comes first: it is what remembers that the files were a copy.
		if err = voterrecord.Write(files, record, previous); err == nil {
			provenanceErr = voterrecord.WriteProvenance(files)
		}
	}, Finish: func(now monotonic.Time) {
		r.provenance.isWriting = false
		if err == nil {
			v.stored, v.storedVersion = record, version
			r.finishProvenance(provenanceErr)
		} else if v.retryAt = now.Add(reopenInterval); v.writeErr == nil {
			r.config.Logger.Error("cannot write the charter", "error", err)
		}
		v.writeErr = err
		r.answerAcceptances()
	}})
}

func (r *Replica) answerAcceptances() {
	v, response := &r.standing, protocol.Response{}
	if v.writeErr != nil {
		response.Err = protocol.Errorf(protocol.Unavailable, "site", "voter %s cannot write the charter: %v", r.config.Self, v.writeErr)
	} else if !v.isStored() {
		return
	}
	acceptances := v.acceptances
	v.acceptances = nil
	for _, waiting := range acceptances {
		waiting.SendResponse(new(response))
	}
}

// adviseOperator logs what this voter alone can tell. A survey knows more.
func (r *Replica) adviseOperator(now monotonic.Time) {
	v := &r.standing
	if leader, _ := r.group.Leader(); leader != "" {
		v.adviseAt, v.hasSeenLeader = now.Add(adviceDelay), true
	}
	if now < v.adviseAt {
		return
	}
	v.adviseAt = now.Add(adviceInterval)
	recoverCommand := fmt.Sprintf("`kernwick sites recover %s --accept-data-loss`", r.config.Site)
	var advice string
	switch standing := v.record.Standing; {
	case standing == charter.NoLog && v.hasReleasedLog && v.gossiped.History().Number <= v.getReleasedRecord().Charter.History.Number:
		advice = fmt.Sprintf("the ledger is that of an earlier release; run `kernwick sites upgrade %s --dir FLEET`", r.config.Site)
	case standing == charter.NoLog && v.gossiped.IsGenesis():
		advice = fmt.Sprintf("this voter knows no history; if the site is new, run `kernwick sites start %s --dir FLEET`, "+
			"and if its gateways have lost their disks, %s", r.config.Site, recoverCommand)
	case standing == charter.Stopped:
		advice = "this voter's history has ended; unless `kernwick sites` shows that a later one runs, run " + recoverCommand
	case !standing.CountsInColdStart():
		advice = "this voter lacks its original disk, and finds no leader to join; unless `kernwick sites` shows one, run " + recoverCommand
	case v.hasSeenLeader:
		advice = "this voter has lost the leader: it is cut off, or most voters are down or overloaded; `kernwick sites` says what is missing"
	default:
		advice = "this voter has found no leader since its start; if most voters have restarted, a cold start needs every voter " +
			"with its original disk; `kernwick sites` says what is missing"
	}
	r.config.Logger.Warn(advice, "standing", v.record.Standing)
}

// BuildReport describes the replica for a survey. The caller sets RunNonce, Removals and Sites.
func (r *Replica) BuildReport(now monotonic.Time) charter.Report {
	v, progress := &r.standing, r.group.GetProgress(now)
	record, released := &v.record, v.getReleasedRecord()
	report := charter.Report{
		Name: r.config.Self, RuleVersion: charter.CurrentRuleVersion, Standing: record.Standing, History: record.Charter.History, Base: record.Charter.Base,
		HighestNumber: record.Latest.Number, HasReleasedLog: v.hasReleasedLog,
		ReleasedHistory: released.Charter.History.Number, ReleasedStanding: released.Standing,
		HasQuorum:     record.TakesPart() && !r.hasFailed() && progress.IsCurrent && r.state.HasEpoch(),
		IsUnusedStart: record.Standing == charter.Founding && record.Charter.Kind == charter.Start && !r.group.HasPromised(),
		// While the replica reopens, the group does not describe the log that the record names.
		IsStorageFailed: progress.IsStorageFailed || v.writeErr != nil || r.hasFailed(),
	}
	if report.Log = r.getLogEnd(now); !report.Log.IsEmpty() {
		report.LogVoters = listVoterNames(r.group.ListColdStartVoters())
	}
	if r.state.Own != nil && r.getPhase() == protocol.PhaseHalted {
		witnessed := r.state.DescribePhaseAt(r.state.Stamp.Lower).WitnessedHistory
		report.IsHalted, report.HighestNumber = true, max(report.HighestNumber, witnessed)
	}
	return report
}

func (r *Replica) getLogEnd(now monotonic.Time) charter.LogEnd {
	progress, own := r.group.GetProgress(now), &r.standing.record.Charter
	end := charter.LogEnd{History: own.History, Position: history.Position{Term: progress.LastTerm, Index: progress.LastIndex}}
	if own.Kind != 0 && !r.hasOwnEntry(now) {
		end.History = own.Base.History // The voter has accepted a charter that was not founded.
	}
	return end
}
