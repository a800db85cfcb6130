package fsm

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/zones"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// recordChange returns the result of the request in c, and records event unless the request failed with err.
func (s *State) recordChange(c *Command, err *protocol.Error, event audit.Event) Result {
	if err != nil {
		return Result{Err: err}
	}
	event.Caller = c.Request.Caller
	s.RecordEvent(event)
	return Result{Event: &event}
}

func (s *State) recordMemberChange(c *Command, err *protocol.Error, name string, event audit.Event) Result {
	if index, found := s.Own.Index.FindLatest(name); found && name != "" {
		event.Members = memberset.Of(index)
	}
	return s.recordChange(c, err, event)
}

// formatLabelChange uses the syntax of `kernwick members label`.
func formatLabelChange(change *protocol.SetLabels) string {
	var fields []string
	for _, key := range slices.Sorted(maps.Keys(change.Set)) {
		fields = append(fields, fmt.Sprintf("%s=%s", key, change.Set[key]))
	}
	for _, key := range change.Delete {
		fields = append(fields, key+"-")
	}
	return strings.Join(fields, " ")
}

func (s *State) applyCancelCall() Result {
	return Result{Err: protocol.Errorf(protocol.Conflict, protocol.CallIDParameter, "the call with this %s was cancelled; use a new one", protocol.CallIDParameter)}
}

// Command is one entry of the consensus log. One with only a stamp advances ledger time.
type Command struct {
	Stamp ledgertime.Stamp `cbor:"1,keyasint"`
	// Proposal, with Stamp.ClockID, lets the leader find the request that waits for the result.
	Proposal uint64 `cbor:"2,keyasint,omitempty"`

	// Epoch begins a new epoch, if one is needed.
	Epoch   message.Epoch        `cbor:"3,keyasint,omitempty"`
	Roster  *roster.Roster       `cbor:"4,keyasint,omitempty"`
	Facts   []messages.SiteFacts `cbor:"5,keyasint,omitempty"`
	Request *protocol.Request    `cbor:"6,keyasint,omitempty"`
	// Capacity accompanies a publish or a change of a zone.
	Capacity messages.Capacity `cbor:"7,keyasint,omitzero"`
	// PurgeBefore purges the messages that expired before that time.
	PurgeBefore ledgertime.Lower `cbor:"8,keyasint,omitempty"`
	// Halt is evidence that the state cannot explain.
	Halt *core.Evidence `cbor:"25,keyasint,omitempty"`
	// LostLog has entries that the history lacks.
	LostLog *core.LostLog `cbor:"22,keyasint,omitempty"`
	// FullSites accompanies a publish, and names the sites that it must not target.
	FullSites []string         `cbor:"10,keyasint,omitempty"`
	Freeze    *messages.Freeze `cbor:"11,keyasint,omitempty"`
	// AppliedFreezeCount, unless 0, is the number of late freezes that the leader had applied, and that were thus committed.
	AppliedFreezeCount uint64 `cbor:"12,keyasint,omitempty"`
	// AppliedMark, unless 0, is the last mark of the state's Commits that the leader had applied, and that was thus committed.
	AppliedMark permit.Mark `cbor:"52,keyasint,omitempty"`
	// Decision is a result of a clearance, for the audit log.
	Decision     *audit.Event        `cbor:"20,keyasint,omitempty"`
	ZoneDecision *zones.ZoneDecision `cbor:"40,keyasint,omitempty"`
	Locks        *LockChanges        `cbor:"51,keyasint,omitempty"`
	// Rejection accompanies a publish that exceeds the leader's limits.
	Rejection *protocol.Error    `cbor:"70,keyasint,omitempty"`
	Archival  *messages.Archival `cbor:"80,keyasint,omitempty"`
	// ContinuesRemovals is one step of the unfinished removals.
	ContinuesRemovals bool `cbor:"81,keyasint,omitempty"`
	// Withholdings lack ReportedAt.
	Withholdings []core.Withholding      `cbor:"97,keyasint,omitempty"`
	Results      *protocol.ReportResults `cbor:"60,keyasint,omitempty"`
	Rollout      *artifacts.Decision     `cbor:"111,keyasint,omitempty"`
	// MaxArtifactBytes accompanies an operation on artifacts.
	MaxArtifactBytes uint64                       `cbor:"110,keyasint,omitempty"`
	OwnPositions     *protocol.ReportOwnPositions `cbor:"61,keyasint,omitempty"`
	// Capabilities completes registrations.
	Capabilities []protocol.StartCapabilities `cbor:"53,keyasint,omitempty"`
	// RosterCheck has succeeded in every other site.
	RosterCheck *protocol.RosterCheck `cbor:"88,keyasint,omitempty"`
}

// Result is the outcome of a mutation, from which the leader builds the response.
type Result struct {
	Err        *protocol.Error
	Entry      *messages.Entry
	IsReplay   bool
	Registered *wire.Registered
	// Refusals is protocol.Response.Refusals.
	Refusals map[int]string
	// Event is the audit record of an operator's change, which the leader also logs.
	Event *audit.Event
}

// ApplyCommand applies one committed entry. Equal states and commands give equal states, events and results on every voter.
func (s *State) ApplyCommand(c *Command) (outcome Result) { //nolint:gocyclo // One case for each kind of command.
	previous := s.Stamp
	s.Stamp = c.Stamp
	s.Commits.BeginCommand(s.AppliedAt, permit.Time(c.Stamp.Lower), c.AppliedMark)
	if s.HasEpoch() {
		s.Tickets.CountCommand(s.GetMessageEpoch())
	}
	if c.Stamp.ClockID != previous.ClockID {
		s.MarkPayloadsOverdue()
		if c.Stamp.FollowsGap {
			s.LapseDeadlines()
		}
	}
	s.StartRetention(c.Stamp.LastNumber)
	s.History.Freezes.MarkProven(c.AppliedFreezeCount)
	voidNumber := s.History.VoidNumber
	switch {
	case c.Roster != nil:
		s.recordDepartures(c.Roster)
		s.importRoster(c.Roster)
	case s.Own == nil:
		outcome.Err = protocol.Errorf(protocol.Unavailable, "site", "the ledger of site %s has no roster yet", s.SiteName)
	case c.Epoch != 0:
		s.beginEpoch(c.Epoch)
	case c.Decision != nil:
		s.RecordEvent(*c.Decision)
	case c.Locks != nil:
		s.applyLockChanges(c.Locks)
	case c.Capabilities != nil:
		s.ApplyCapabilities(c.Capabilities)
	case c.ZoneDecision != nil:
		s.ApplyZoneDecision(c.ZoneDecision)
	case c.Rollout != nil:
		s.Artifacts.ApplyDecision(c.Rollout)
	case c.Withholdings != nil:
		s.ApplyWithholdings(c.Withholdings)
	case c.Results != nil:
		outcome.Err = s.applyResults(c.Results)
	case c.OwnPositions != nil:
		outcome = s.applyOwnPositions(c.OwnPositions)
	case c.Freeze != nil:
		s.ApplyFreeze(c.Freeze)
	case c.RosterCheck != nil:
		s.ApplyRosterCheck(c.RosterCheck)
	case c.Archival != nil:
		s.ApplyArchival(c.Archival)
	case c.ContinuesRemovals:
		s.ContinueRemovals()
	case c.Halt != nil:
		s.ApplyHalt(*c.Halt)
	case c.LostLog != nil:
		s.ApplyLostLog(*c.LostLog)
	case c.Request != nil && c.Rejection != nil:
		outcome = s.applyRejection(c.Request, c.Rejection)
	case c.Request != nil:
		outcome = s.applyRequestOnce(c)
	}
	for _, batch := range c.Facts {
		s.applyFacts(batch)
	}
	if s.History.VoidNumber != voidNumber {
		s.EndLostResolutions()
	}
	s.AdvanceHold()
	s.PublishZones()
	s.Artifacts.PublishArtifacts()
	if s.GetNextExpiry() <= s.Stamp.Lower {
		restarted := s.SelectRestartedMembers()
		s.ExpireDueArchived(restarted)
		s.ExpireDueMessages(restarted)
	}
	s.PurgeMessages(c.PurgeBefore)
	s.Nonces.purgedBefore = max(s.Nonces.purgedBefore, c.PurgeBefore)
	if s.HasEpoch() && s.Tickets.Epoch != s.GetMessageEpoch() {
		s.Tickets.CountCommand(s.GetMessageEpoch()) // The next ticket names the epoch that this command has begun.
	}
	return outcome
}

// applyRequestOnce repeats the first result for a request that is issued again.
// An accepted publish and a registration deduplicate themselves.
func (s *State) applyRequestOnce(c *Command) Result {
	request := c.Request
	if registration, isRegistration := request.Operation.(*protocol.Register); isRegistration {
		return s.registerIncarnation(registration)
	}
	order := protocol.DescribeOrder(request.Operation)
	err, isKnown := s.recallResult(request, order)
	if !isKnown {
		err = s.CheckTicket(request)
	}
	if isReplay := err.ConcernsCall() && s.IsAcceptedPublish(request); !isReplay && (isKnown || err != nil) {
		return Result{Err: err}
	}
	if err := s.CheckPhase(request.Operation); err != nil {
		return Result{Err: err}
	}
	outcome := s.applyMutation(c)
	s.RecordOrder(request.Operation, outcome.Err)
	if outcome.Entry == nil && (outcome.Err == nil || outcome.Err.Code != protocol.Unavailable) {
		s.recordCallResult(request, outcome.Err)
		s.Nonces.resources.recordCall(request, order, s.Tickets.Index, outcome.Err)
	}
	return outcome
}

// NewUnsupportedError returns the refusal of an operation that a ledger does not carry out.
func NewUnsupportedError() *protocol.Error {
	return protocol.Errorf(protocol.Invalid, "", "request has no operation that this version supports")
}

// applyMutation runs on every voter, and must be deterministic. applyRequestOnce handles a Register.
func (s *State) applyMutation(c *Command) Result { //nolint:gocyclo // One case for each mutation.
	switch operation := c.Request.Operation.(type) {
	case *protocol.Publish:
		return s.applyPublish(c)
	case *protocol.Expire:
		return s.applyExpire(operation, c)
	case *protocol.SetPositions:
		return s.applySetPositions(operation, c)
	case *protocol.Park:
		return s.applyPark(operation, c)
	case *protocol.Unpark:
		return s.applyUnpark(operation, c)
	case *protocol.Immobilize:
		return s.applyImmobilize(operation, c)
	case *protocol.SetLabels:
		return s.applySetLabels(operation, c)
	case *protocol.Enroll:
		return s.applyEnroll(operation, c)
	case *protocol.Remove:
		return s.applyRemove(operation, c)
	case *protocol.DeclareZones:
		return s.applyDeclareZones(operation, c)
	case *protocol.SetVoters:
		return s.applySetVoters(operation, c)
	case *protocol.AddSite:
		return s.applyAddSite(operation, c)
	case *protocol.RevokeToken:
		return s.applyRevokeToken(operation, c)
	case *protocol.Resume:
		return s.applyResume(operation, c)
	case *protocol.RestoreRemovals:
		return s.applyRestoreRemovals(operation)
	case *protocol.ReportSiteWitnesses:
		s.AddSiteWitnesses(operation.Members)
		return Result{}
	case *protocol.ReportLostMembers:
		return s.applyReportLostMembers(operation)
	case *protocol.CloseZone:
		return s.applyCloseZone(operation, c)
	case *protocol.ReleaseZone:
		return s.applyReleaseZone(operation, c)
	case *protocol.SetSettings:
		return s.applySetSettings(operation, c)
	case *protocol.EnrollBatch:
		return s.applyEnrollBatch(operation, c)
	case *protocol.RecordConnections:
		return s.applyRecordConnections(operation)
	case *protocol.ConfirmOriginal:
		return s.applyConfirmOriginal(operation, c)
	case *protocol.BindMachine:
		return s.applyBindMachine(operation, c)
	case *protocol.BindSite:
		return s.applyBindSite(c)
	case *protocol.StoreVersion:
		return Result{Err: s.Artifacts.StoreVersion(operation, c.Request.Caller, c.MaxArtifactBytes)}
	case *protocol.InstallPlan:
		return Result{Err: s.Artifacts.InstallPlan(operation)}
	case protocol.ArtifactChange:
		return Result{Err: s.Artifacts.ApplyChange(c.Request, operation)}
	case protocol.IdentityChange:
		return s.applyIdentityChange(operation, c)
	case *protocol.CancelCall:
		return s.applyCancelCall()
	default:
		return Result{Err: NewUnsupportedError()}
	}
}

// applyRejection gives a publish and its later copies the result rejection, unless an earlier copy has a result.
func (s *State) applyRejection(request *protocol.Request, rejection *protocol.Error) Result {
	if _, isKnown := s.Nonces.FindResult(request.Nonce); isKnown || s.IsAcceptedPublish(request) {
		return s.applyRequestOnce(&Command{Request: request})
	}
	if err := s.CheckTicket(request); err != nil {
		return Result{Err: err}
	}
	s.recordCallResult(request, rejection)
	return Result{Err: rejection}
}
