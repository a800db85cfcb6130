package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// The effects of package keylock in the state machine. They keep this invariant: whenever a zone is clear, each machine
// with a robot's key has the closure or has no lease. No detection of a duplicate is needed for that:
//
//   - Relays give a lease only to the holder that the feed names (publishLeaseTerms).
//   - Confirmations are only those of the present holder (withdrawConfirmations, selectHolders).
//   - They count only once the former holder's lease and braking time have ended (computeFormerMotionEnd).

// lockChanges is the leader's command about key locks.
type lockChanges struct {
	Sightings []sighting `cbor:"1,keyasint,omitempty"`
	Grants    []grant    `cbor:"2,keyasint,omitempty"`
}

// sighting is a start from which a relay has received data after HeardAfter. Its incarnation is 0 if it cannot name that.
type sighting struct {
	Start      receipt.Start `cbor:"1,keyasint"`
	HeardAfter upperTime     `cbor:"2,keyasint"`
}

func (s sighting) toEvent() keylock.Event {
	return keylock.Event{Kind: keylock.Observe, Start: s.Start.Incarnation, HeardAfter: keylock.Time(s.HeardAfter)}
}

// grant gives a key to the start that waits for it.
type grant struct {
	Member      memberset.Index     `cbor:"1,keyasint"`
	Incarnation receipt.Incarnation `cbor:"2,keyasint"`
	// RevokedAt is a time at which the leader had applied the revocation of the former holder.
	// The stamp of that command would not do: relays get new ages until it is committed.
	RevokedAt lowerTime `cbor:"3,keyasint"`
}

func (s *state) applyLockChanges(changes *lockChanges) {
	for _, heard := range changes.Sightings {
		switch index := heard.Start.Member; {
		case !s.own.index.Live().Contains(index):
		case heard.Start.Incarnation == 0:
			s.requestMarkerFor(index)
		case s.own.getRoster().Members[index].AcceptsMachine(heard.Start.MachineID):
			s.applyLockEvent(index, heard.toEvent(), heard.Start.MachineID)
		default:
			s.recordRefusedMachine(index, heard.Start.MachineID)
		}
	}
	for _, granted := range changes.Grants {
		if s.applyLockEvent(granted.Member, keylock.Event{Kind: keylock.Grant, Start: granted.Incarnation}, 0) {
			s.recordGrant(granted.Member, granted.RevokedAt)
		}
	}
}

// applyLockEvent is the only function that changes a lock. machineID is that of event.Start, or 0 if it is unknown.
func (s *state) applyLockEvent(index memberset.Index, event keylock.Event, machineID uint64) (isChanged bool) {
	previous, next := s.changeLock(index, event, machineID)
	if next == previous {
		return false
	}
	if next.Start != previous.Start {
		s.withdrawConfirmations(index)
		if next.Start != 0 {
			s.withdrawGuaranteeOfLaterStart(index)
		}
	}
	s.publishLeaseTerms(index)
	s.listAsDuplicate(index, next.State == keylock.Duplicate)
	return true
}

// changeLock applies event to the member's own state. Its caller must apply the effects on zones, leases and the roster.
func (s *memberRegistry) changeLock(index memberset.Index, event keylock.Event, machineID uint64) (previous, next keylock.Lock) {
	member := &s.members.states[index]
	previous, next = member.Lock, member.Lock.Apply(event, keylock.Time(s.Stamp.Upper))
	if next == previous {
		return previous, next
	}
	member.Lock = next
	if next.Latest != previous.Latest {
		member.Nonce, member.RegisteredAt = 0, s.Stamp.Upper
		s.recordRegistration(index)
		s.endImmobilization(index, "the robot started again")
	}
	if next.Start != previous.Start {
		member.ReportedMachineID, member.Withdrawals = 0, nil
	}
	if next.Start != 0 && next.Start != previous.Start {
		if machineID == 0 && member.CapabilitiesIncarnation == next.Start {
			machineID = member.Capabilities.MachineID
		}
		member.ReportedMachineID = machineID
	}
	if next.State == keylock.Duplicate && previous.State != keylock.Duplicate {
		s.recordEvent(audit.Event{
			Kind: audit.KindDuplicate, Members: memberset.Of(index), State: "detected",
			Detail: fmt.Sprintf("incarnation %d runs beside incarnation %d", event.Start, previous.Start),
		})
	}
	s.members.lockVersion++
	s.invalidateClearances()
	return previous, next
}

// recordGrant follows the grant of a key, whose former holder was revoked at revokedAt.
func (s *memberRegistry) recordGrant(index memberset.Index, revokedAt lowerTime) {
	s.members.states[index].RevokedAt = &revokedAt
}

func (s *memberRegistry) isRobot(index memberset.Index) bool {
	return slices.Contains(s.getSettings().RobotClasses, s.own.getRoster().Members[index].Class)
}

// publishLeaseTerms appends a record to the site's own feed if that differs from the member's lock or class.
func (s *zoneRegistry) publishLeaseTerms(index memberset.Index) {
	holder := s.members.states[index].Lock.GetHolder()
	terms := feed.LeaseTerms{Holder: holder, AdmitsUnnamedStart: holder != 0 && !s.isRobot(index)}
	if terms != s.own.feed.Base.Leases.GetTerms(index) {
		s.appendLeaseChange(feed.LeaseChange{Member: index, Terms: terms})
	}
}

// publishAllLeaseTerms follows a change of the own roster, which may have changed the robot classes.
func (s *zoneRegistry) publishAllLeaseTerms() {
	for index := range s.own.index.Live().All() {
		s.publishLeaseTerms(index)
	}
}

// listAsDuplicate updates the roster. Relays store that, so they drop the member's claims for other sites
// also after a restart without the ledger.
func (s *state) listAsDuplicate(index memberset.Index, isDuplicate bool) {
	if s.own.getRoster().Duplicates.Contains(index) == isDuplicate {
		return
	}
	next := s.own.getRoster().CloneNextVersion()
	if isDuplicate {
		next.Duplicates.Add(index)
	} else {
		next.Duplicates.Remove(index)
	}
	s.installRoster(next)
}

// reconcileDuplicates follows the adoption of a roster that the log did not produce. A duplicate of either one stays.
func (s *state) reconcileDuplicates() {
	for index := range s.own.index.Live().All() {
		if s.own.getRoster().Duplicates.Contains(index) || s.members.states[index].Lock.State == keylock.Duplicate {
			s.applyLockEvent(index, keylock.Event{Kind: keylock.InheritDuplicate}, 0)
			s.listAsDuplicate(index, true)
		}
	}
}

// omitDuplicates removes from fact the members of the own site whose claim may be that of a copy. Relays repeat the claims later.
func (s *siteTable) omitDuplicates(fact *receipt.Fact) {
	if duplicates := s.own.getRoster().Duplicates; duplicates.Intersects(fact.Members) {
		*fact = fact.SelectMembers(fact.Members.Difference(duplicates))
	}
}

// computeFormerMotionEnd returns the time, on this replica's clock, until which a former holder of a robot's key may
// have a lease or still brake.
func (s *zoneRegistry) computeFormerMotionEnd(index memberset.Index) monotonic.Time {
	revokedAt := s.members.states[index].RevokedAt
	if revokedAt == nil {
		return 0
	}
	maxStaleness := max(s.getLongestMaxStaleness(index), s.zones.getRobot(index).EarlierMaxStaleness)
	// At appliedAt, at least that much real time had passed since the revocation.
	elapsed := time.Duration(s.Stamp.Lower - *revokedAt)
	return s.appliedAt.Add(addClockMargin(maxStaleness+s.getLongestBrakingTime(index)) - elapsed)
}

// ConfirmOriginal is an operator's statement that only one machine still uses the key of a duplicate. It is answered with Member.
type ConfirmOriginal struct {
	Name string `cbor:"1,keyasint"`
	// Incarnation is the start of that machine. If it is 0, the key goes to the one that relays still hear.
	Incarnation receipt.Incarnation `cbor:"2,keyasint,omitempty"`
}

func (*ConfirmOriginal) validate(string, *Limits) *Error { return nil }

func (o *ConfirmOriginal) describeOrder() callOrder {
	return callOrder{requiresTicket: true, members: []string{o.Name}}
}

func (s *state) applyConfirmOriginal(o *ConfirmOriginal, c *command) result {
	event := audit.Event{Kind: audit.KindDuplicate, State: "confirmed", Detail: "the remaining start"}
	if o.Incarnation != 0 {
		event.Detail = fmt.Sprintf("incarnation %d", o.Incarnation)
	}
	return s.recordMemberChange(c, s.confirmOriginal(o), o.Name, event)
}

func (s *state) confirmOriginal(request *ConfirmOriginal) *Error {
	index, err := s.findLiveMember(request.Name)
	if err != nil {
		return err
	}
	switch lock := s.members.states[index].Lock; {
	case request.Incarnation > lock.Latest:
		return errorf(Conflict, "incarnation", "incarnation %d exceeds the latest start of %q, which is %d", request.Incarnation, request.Name, lock.Latest)
	case lock.State != keylock.Duplicate && request.Incarnation != 0 && request.Incarnation != lock.Start:
		return errorf(Conflict, "incarnation", "%q is no duplicate, and incarnation %d does not have its key", request.Name, request.Incarnation)
	}
	s.applyLockEvent(index, keylock.Event{Kind: keylock.Confirm, Start: request.Incarnation}, 0)
	return nil
}

func (s *siteTable) findLiveMember(name string) (memberset.Index, *Error) {
	index, err := s.findMember("name", name)
	if err == nil && s.own.index.Removed().Contains(index) {
		return 0, errorf(NotFound, "name", "member %q is removed", name)
	}
	return index, err
}
