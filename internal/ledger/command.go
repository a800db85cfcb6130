package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// command is one entry of the consensus log. One with only a stamp advances ledger time.
type command struct {
	Stamp stamp `cbor:"1,keyasint"`
	// Proposal, with Stamp.ClockID, lets the leader find the request that waits for the result.
	Proposal uint64 `cbor:"2,keyasint,omitempty"`

	// Epoch begins a new epoch, if one is needed.
	Epoch   message.Epoch  `cbor:"3,keyasint,omitempty"`
	Roster  *roster.Roster `cbor:"4,keyasint,omitempty"`
	Facts   []siteFacts    `cbor:"5,keyasint,omitempty"`
	Request *Request       `cbor:"6,keyasint,omitempty"`
	// Capacity accompanies a publish or a change of a zone.
	Capacity capacity `cbor:"7,keyasint,omitzero"`
	// PurgeBefore purges the messages that expired before that time.
	PurgeBefore lowerTime `cbor:"8,keyasint,omitempty"`
	// Halt is evidence that the state cannot explain.
	Halt *evidence `cbor:"25,keyasint,omitempty"`
	// LostLog has entries that the history lacks.
	LostLog *lostLog `cbor:"22,keyasint,omitempty"`
	// FullSites accompanies a publish, and names the sites that it must not target.
	FullSites []string `cbor:"10,keyasint,omitempty"`
	Freeze    *freeze  `cbor:"11,keyasint,omitempty"`
	// AppliedFreezeCount, unless 0, is the number of late freezes that the leader had applied, and that were thus committed.
	AppliedFreezeCount uint64 `cbor:"12,keyasint,omitempty"`
	// Decision is a result of a clearance, for the audit log.
	Decision     *audit.Event  `cbor:"20,keyasint,omitempty"`
	ZoneDecision *zoneDecision `cbor:"40,keyasint,omitempty"`
	Locks        *lockChanges  `cbor:"51,keyasint,omitempty"`
	// Rejection accompanies a publish that exceeds the leader's limits.
	Rejection *Error    `cbor:"70,keyasint,omitempty"`
	Archival  *archival `cbor:"80,keyasint,omitempty"`
	// Withholdings lack ReportedAt.
	Withholdings []withholding `cbor:"97,keyasint,omitempty"`
	// Capabilities completes registrations.
	Capabilities []StartCapabilities `cbor:"53,keyasint,omitempty"`
}

// stamp is the leader's view at the instant at which it proposed a command. clock.go explains the two times.
type stamp struct {
	_ struct{} `cbor:",toarray"`
	// ClockID is random for each period of leadership.
	ClockID uint64
	Lower   lowerTime
	Upper   upperTime
	Wall    wallTime
	// LastNumber is the last message that the leader had applied, and thus accepted.
	LastNumber uint64
	// FollowsGap means that an unknown time passed between the previous ClockID and this one.
	FollowsGap bool
}

// wallTime is Unix time in nanoseconds. Zero means not set.
type wallTime int64

func (w wallTime) toTime() time.Time {
	if w == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(w)).UTC()
}

// result is the outcome of a mutation, from which the leader builds the response.
type result struct {
	err        *Error
	entry      *entry
	isReplay   bool
	registered *wire.Registered
	// event is the audit record of an operator's change, which the leader also logs.
	event *audit.Event
}

func (s *state) applyCommand(c *command) (outcome result) {
	previous := s.Stamp
	s.Stamp = c.Stamp
	if s.hasEpoch() {
		s.Tickets.CountCommand(s.getMessageEpoch())
	}
	if c.Stamp.ClockID != previous.ClockID && c.Stamp.FollowsGap {
		s.lapseDeadlines()
	}
	s.startRetention(c.Stamp.LastNumber)
	s.History.Freezes.markProven(c.AppliedFreezeCount)
	voidNumber := s.History.VoidNumber
	switch {
	case c.Roster != nil:
		s.importRoster(c.Roster)
	case s.own == nil:
		outcome.err = errorf(Unavailable, "site", "the ledger of site %s has no roster yet", s.siteName)
	case c.Epoch != 0:
		s.beginEpoch(c.Epoch)
	case c.Decision != nil:
		s.recordEvent(*c.Decision)
	case c.Locks != nil:
		s.applyLockChanges(c.Locks)
	case c.Capabilities != nil:
		s.applyCapabilities(c.Capabilities)
	case c.ZoneDecision != nil:
		s.applyZoneDecision(c.ZoneDecision)
	case c.Withholdings != nil:
		s.applyWithholdings(c.Withholdings)
	case c.Freeze != nil:
		s.applyFreeze(c.Freeze)
	case c.Archival != nil:
		s.applyArchival(c.Archival)
	case c.Halt != nil:
		s.applyHalt(*c.Halt)
	case c.LostLog != nil:
		s.applyLostLog(*c.LostLog)
	case c.Request != nil && c.Rejection != nil:
		outcome = s.applyRejection(c.Request, c.Rejection)
	case c.Request != nil:
		outcome = s.applyRequestOnce(c)
	}
	for _, batch := range c.Facts {
		s.applyFacts(batch)
	}
	if s.History.VoidNumber != voidNumber {
		s.endLostResolutions()
	}
	s.advanceHold()
	s.publishZones()
	if s.getNextExpiry() <= s.Stamp.Lower {
		restarted := s.selectRestartedMembers()
		s.expireDueArchived(restarted)
		s.expireDueMessages(restarted)
	}
	s.purgeMessages(c.PurgeBefore)
	if s.hasEpoch() && s.Tickets.Epoch != s.getMessageEpoch() {
		s.Tickets.CountCommand(s.getMessageEpoch()) // The next ticket names the epoch that this command has begun.
	}
	return outcome
}

// applyRequestOnce repeats the first result for a request that is issued again.
// An accepted publish and a registration deduplicate themselves.
func (s *state) applyRequestOnce(c *command) result {
	request := c.Request
	if registration, isRegistration := request.Operation.(*Register); isRegistration {
		return s.registerIncarnation(registration)
	}
	err, isKnown := s.nonces.findResult(request.Nonce)
	if !isKnown {
		err = s.checkTicket(request)
	}
	if isReplay := err.concernsCall() && s.isAcceptedPublish(request); !isReplay && (isKnown || err != nil) {
		return result{err: err}
	}
	if err := s.checkPhase(request.Operation); err != nil {
		return result{err: err}
	}
	outcome := s.applyMutation(c)
	s.recordOrder(request.Operation, outcome.err)
	if outcome.entry == nil && (outcome.err == nil || outcome.err.Code != Unavailable) {
		s.recordCallResult(request, outcome.err)
	}
	return outcome
}

func newUnsupportedError() *Error {
	return errorf(Invalid, "", "request has no operation that this version supports")
}

// applyMutation runs on every voter, and must be deterministic. applyRequestOnce handles a Register.
func (s *state) applyMutation(c *command) result { //nolint:gocyclo // One case for each mutation.
	switch operation := c.Request.Operation.(type) {
	case *Publish:
		return s.applyPublish(c)
	case *Expire:
		return s.applyExpire(operation, c)
	case *SetPositions:
		return s.applySetPositions(operation, c)
	case *Immobilize:
		return s.applyImmobilize(operation, c)
	case *SetLabels:
		return s.applySetLabels(operation, c)
	case *Enroll:
		return s.applyEnroll(operation, c)
	case *Remove:
		return s.applyRemove(operation, c)
	case *DeclareZones:
		return s.applyDeclareZones(operation, c)
	case *SetVoters:
		return s.applySetVoters(operation, c)
	case *AddSite:
		return s.applyAddSite(operation, c)
	case *RevokeToken:
		return s.applyRevokeToken(operation, c)
	case *Resume:
		return s.applyResume(operation, c)
	case *RestoreRemovals:
		return s.applyRestoreRemovals(operation)
	case *ReportLostMembers:
		return s.applyReportLostMembers(operation)
	case *CloseZone:
		return s.applyCloseZone(operation, c)
	case *ReleaseZone:
		return s.applyReleaseZone(operation, c)
	case *SetSettings:
		return s.applySetSettings(operation, c)
	case *EnrollBatch:
		return s.applyEnrollBatch(operation, c)
	case *RecordConnections:
		return s.applyRecordConnections(operation)
	case *ConfirmOriginal:
		return s.applyConfirmOriginal(operation, c)
	case *BindMachine:
		return s.applyBindMachine(operation, c)
	case *BindSite:
		return s.applyBindSite(c)
	case *CancelCall:
		return s.applyCancelCall()
	default:
		return result{err: newUnsupportedError()}
	}
}
