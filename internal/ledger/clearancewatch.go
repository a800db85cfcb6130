package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/clock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// clearanceWatches has the watches of clearances and zone lists of one period of leadership.
// They share one linearizable read for each change of the state and each heartbeat.
type clearanceWatches struct {
	// watches includes ended ones until the next round. count does not.
	watches   []*clearanceWatch
	count     int
	isReading bool
	// version is the state's clearanceVersion at the last round.
	version uint64
	// heartbeatAt is when every watch is next reported. changeAt is when a result may change by itself.
	heartbeatAt, changeAt monotonic.Time
	// awaitedProof is the earliest request for which awaitClockProof withholds a result, or zero. It was checked at the clock's answerCount.
	awaitedProof clock.ProofRequest
	answerCount  uint64
}

// clearanceWatch is a stream, or a single read until it is answered.
type clearanceWatch struct {
	call *protocol.Call
	// query has no Zone in the watch of a zone list.
	query     protocol.ClearanceQuery
	isList    bool
	caller    string
	startedAt monotonic.Time
	// requestedAt precedes the first linearizable read whose result may be sent. It is 0 while a single read waits for a cause to end.
	requestedAt monotonic.Time
	// provenAt is the last requestedAt that has had its proof.
	provenAt monotonic.Time
	// reported has the clearances of the last response, which other watches may share.
	reported []*protocol.Clearance
	// awaitedZones has the zones for which the last result is withheld, until the start of their clear period is committed.
	awaitedZones map[string]bool
	// record is used for the clearance of a message.
	record decisionRecord
}

// clearanceRound evaluates watches at now, on a state that was current at currentAt.
type clearanceRound struct {
	now, currentAt monotonic.Time
	isHeartbeatDue bool
	results        map[protocol.ClearanceQuery]*protocol.Clearance
}

func (r *Replica) watchClearance(now, currentAt monotonic.Time, watch *clearanceWatch) {
	all, c := &r.leadership.clearance, watch.call
	if err := r.checkClearanceWatch(watch); err != nil {
		c.SendError(err)
		return
	}
	if all.count == 0 {
		all.watches, all.version, all.heartbeatAt, all.changeAt = nil, r.state.GetClearanceVersion(), now.Add(protocol.ClearanceHeartbeatInterval), monotonic.Never
	}
	all.watches, all.count = append(all.watches, watch), all.count+1
	c.Release = func() { all.count-- }
	r.reportClearance(&clearanceRound{now: now, currentAt: currentAt, isHeartbeatDue: true}, watch)
}

func (r *Replica) checkClearanceWatch(watch *clearanceWatch) *protocol.Error {
	if level := watch.query.Level; level > protocol.LevelApplied {
		return protocol.Errorf(protocol.Invalid, "level", "level %s must be delivered or applied", level)
	}
	if err := r.checkWatchCount(); err != nil && watch.query.Watch {
		return err
	}
	if !watch.isList && watch.query.IsOfZone() {
		return r.state.CheckZoneDeclared(watch.query.Zone)
	}
	return nil
}

func (r *Replica) advanceClearanceWatches(now monotonic.Time, lead *leadership) monotonic.Time {
	all := &lead.clearance
	if all.count == 0 || all.isReading {
		return monotonic.Never
	}
	r.checkAwaitedProof(now)
	hasChanged := func(watch *clearanceWatch) bool { return r.hasWatchChanged(watch, all.version) }
	if dueAt := min(all.heartbeatAt, all.changeAt); now < dueAt && (all.version == r.state.GetClearanceVersion() || !slices.ContainsFunc(all.watches, hasChanged)) {
		all.version = r.state.GetClearanceVersion()
		return dueAt
	}
	all.isReading = true
	fail := func(err *protocol.Error) {
		all.isReading = false
		all.endAll(err)
	}
	r.readLinearizably(now, fail, func(confirmedAt monotonic.Time) {
		round := &clearanceRound{now: confirmedAt, currentAt: now, isHeartbeatDue: confirmedAt >= all.heartbeatAt}
		if round.isHeartbeatDue {
			all.heartbeatAt = now.Add(protocol.ClearanceHeartbeatInterval)
		}
		isDue, evaluatedVersion := round.isHeartbeatDue || confirmedAt >= all.changeAt, all.version
		if all.isReading, all.version = false, r.state.GetClearanceVersion(); isDue {
			all.changeAt, all.awaitedProof = monotonic.Never, clock.ProofRequest{}
		}
		all.watches = slices.DeleteFunc(all.watches, func(watch *clearanceWatch) bool { return !watch.call.IsActive() })
		for _, watch := range all.watches {
			if isDue || r.hasWatchChanged(watch, evaluatedVersion) {
				r.reportClearance(round, watch)
			}
		}
	})
	return monotonic.Never
}

// hasWatchChanged reports whether a command since version may have changed the result of watch.
func (r *Replica) hasWatchChanged(watch *clearanceWatch, version uint64) bool {
	return watch.isList && r.state.GetClearanceVersion() != version || r.state.HasClearanceChanged(watch.query.Zone, version)
}

// reportWithheldClearances follows the commit of the start of a clear period of zone. It evaluates the watches of that zone,
// and only the lists that await no other zone, since one position report can start a period in every zone of a list.
func (r *Replica) reportWithheldClearances(now, currentAt monotonic.Time, zone string) {
	round := &clearanceRound{now: now, currentAt: currentAt, isHeartbeatDue: true}
	for _, watch := range r.leadership.clearance.watches {
		if !watch.awaitedZones[zone] && (watch.query.Zone != zone || !watch.query.IsOfZone()) {
			continue
		}
		delete(watch.awaitedZones, zone)
		if len(watch.awaitedZones) == 0 {
			r.reportClearance(round, watch)
		}
	}
}

// reportClearance sends the result if it has changed or a heartbeat is due.
func (r *Replica) reportClearance(round *clearanceRound, watch *clearanceWatch) {
	if !watch.call.IsActive() {
		return
	}
	clearances, err := r.evaluateWatch(round, watch)
	if err != nil {
		watch.call.SendError(err)
		return
	}
	if !r.admitResult(round, watch, clearances) {
		return
	}
	isUnchanged := watch.reported != nil && slices.EqualFunc(clearances, watch.reported, (*protocol.Clearance).HasSameResult)
	if round.isHeartbeatDue || !isUnchanged {
		watch.reported = clearances
		response := watch.describeResult(round, isUnchanged)
		response.Ticket = r.state.IssueTicket(r.state.Stamp.Upper) // It names the history.
		watch.call.SendResponse(response)
	}
}

// evaluateWatch returns one clearance, or one for each zone of a list.
func (r *Replica) evaluateWatch(round *clearanceRound, watch *clearanceWatch) ([]*protocol.Clearance, *protocol.Error) {
	zones := []string{watch.query.Zone}
	if watch.isList {
		zones = r.Roster().Zones
	}
	if round.results == nil {
		round.results = map[protocol.ClearanceQuery]*protocol.Clearance{}
	}
	all, clearances := &r.leadership.clearance, make([]*protocol.Clearance, len(zones))
	for i, zone := range zones {
		query := protocol.ClearanceQuery{ID: watch.query.ID, Zone: zone, Level: watch.query.Level}
		if round.results[query] == nil {
			clearance, changeAt, err := r.evaluateClearance(round.now, &query)
			if err != nil {
				return nil, err
			}
			round.results[query], all.changeAt = clearance, min(all.changeAt, changeAt)
		}
		clearances[i] = round.results[query]
	}
	return clearances, nil
}

// admitResult reports whether clearances may be sent now. If not, the watch has failed, or a later round reports it.
func (r *Replica) admitResult(round *clearanceRound, watch *clearanceWatch, clearances []*protocol.Clearance) bool {
	// A single read waits for a cause that ends by itself, so that a first boot does not look like a stale feed.
	if !watch.isList && !watch.query.Watch &&
		(clearances[0].IsProvisional || clearances[0].Cause == protocol.CausePositionsStale && r.isResumptionRecent(round.now)) {
		watch.requestedAt = 0
		return false
	}
	watch.requestedAt = cmp.Or(watch.requestedAt, round.currentAt)
	if watch.query.NeedsClockProof() && r.awaitClockProof(round.now, watch, clearances) {
		return false
	}
	if !watch.query.IsOfZone() {
		return r.recordDecision(round, watch, clearances[0])
	}
	watch.awaitedZones = map[string]bool{}
	for _, clearance := range clearances {
		if !r.ensureClearPeriod(round.now, watch.query.Level, clearance) {
			watch.awaitedZones[clearance.Zone] = true
		}
	}
	return len(watch.awaitedZones) == 0
}

// describeResult returns the response for w.reported.
func (w *clearanceWatch) describeResult(round *clearanceRound, isHeartbeat bool) *protocol.Response {
	validFor, copies := protocol.MaxClearanceValidity-round.now.Sub(round.currentAt), make([]protocol.Clearance, len(w.reported))
	for _, clearance := range w.reported {
		validFor = min(validFor, clearance.ValidFor)
	}
	validFor = max(validFor, 0)
	for i, clearance := range w.reported {
		copies[i] = *clearance
		copies[i].ValidFor, copies[i].IsHeartbeat = validFor, isHeartbeat
	}
	response := &protocol.Response{More: w.query.Watch}
	if w.query.Watch {
		response.Elapsed = round.now.Sub(w.startedAt)
	}
	if w.isList {
		response.Zones = &protocol.ZoneList{Zones: copies, ValidFor: validFor, IsHeartbeat: isHeartbeat}
	} else {
		response.Clearance = &copies[0]
	}
	return response
}

func (w *clearanceWatches) endAll(err *protocol.Error) {
	for _, watch := range w.watches {
		watch.call.SendError(err)
	}
}
