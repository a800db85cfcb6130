package ledger

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// A start ends before the next one registers, unless two machines use one identity. Relays therefore report which
// starts they hear from, and one that is heard after a later registration is a duplicate. See journal/duplicate-identities.md.
const (
	// StartReportInterval is the period of a relay's StartReport.
	StartReportInterval = 500 * time.Millisecond
	// duplicateDetectionTime is how long after a registration the previous start has to show that it still runs.
	// A copy can replace both of its links. It then dials again only when their leases lapse, and the next report follows.
	duplicateDetectionTime = credit.Lease + 3*StartReportInterval
	// duplicateReportTime lets relays find a new leader and repeat the sightings that its predecessor did not settle.
	duplicateReportTime = 2 * StartReportInterval
	// MaxSightingPeriodCount bounds a StartReport. A running start is heard in at least one of that many periods.
	MaxSightingPeriodCount = int(duplicateDetectionTime/StartReportInterval) + 1
	// duplicateTimeout is how long only the original must be heard before the copies count as ended.
	// A copy that is left alone never counts, because the original may be paused or cut off rather than off.
	duplicateTimeout = 5 * time.Second
	// replacementTimeout replaces duplicateTimeout for a start from a new address whose predecessor was heard only briefly.
	replacementTimeout = time.Minute
	// maxSightingGap is the longest silence of a start that counts as heard without interruption.
	maxSightingGap = 3 * StartReportInterval
)

// StartReport has the sightings of a relay that no leader has settled, oldest first.
type StartReport struct {
	Periods []SightingPeriod
	// Samples are from polls that arrived after SampledSince.
	Samples      []ClockSample `cbor:"1,keyasint,omitempty"`
	SampledSince Time          `cbor:"2,keyasint,omitzero"`
	// VerdictDigest asks for StartVerdicts, and is the Digest of those that the relay has.
	VerdictDigest *uint64 `cbor:"3,keyasint,omitempty"`
	// Capabilities answers the last StartVerdicts.IncompleteStarts.
	Capabilities []StartCapabilities `cbor:"4,keyasint,omitempty"`
}

// SightingPeriod lists starts from which a relay has received data after the time Since.
type SightingPeriod struct {
	_      struct{} `cbor:",toarray"`
	Since  Time
	Starts []receipt.Start
}

// duplicate is the evidence that several machines use one identity.
type duplicate struct {
	// IsProven is false while a delayed packet of an ended start could explain it.
	IsProven bool `cbor:"3,keyasint,omitempty"`
	// IsAmbiguous means that the former original is among the machines. Two have then run alone, and either may be the real device.
	IsAmbiguous bool `cbor:"4,keyasint,omitempty"`
}

// original is the machine that last ran alone under a member's identity. It is taken for the real device.
// The order of registrations would not identify it, because that is random after a power cut.
type original struct {
	_       struct{} `cbor:",toarray"`
	Address netip.AddrPort
	// Incarnation is the latest start from Address, and Predecessor the one before.
	Incarnation, Predecessor receipt.Incarnation
}

// followRestart records incarnation if it has registered from the address of o.
func (o *original) followRestart(incarnation receipt.Incarnation, address netip.AddrPort) {
	if address.IsValid() && address == o.Address {
		o.Predecessor, o.Incarnation = o.Incarnation, incarnation
	}
}

// promoteToOriginal makes the current start the original, if it has run alone.
func (m *memberState) promoteToOriginal(now upperTime) {
	if m.Duplicate != nil || m.mayHaveUndetectedDuplicate(now) {
		return
	}
	if m.Incarnation != m.Original.Incarnation && (!m.Address.IsValid() || m.Address != m.Original.Address) {
		m.FormerOriginal = m.Original
	}
	m.Original = original{Address: m.Address, Incarnation: m.Incarnation}
}

// trackOriginal precedes the registration of incarnation from address.
func (s *stateCore) trackOriginal(member *memberState, incarnation receipt.Incarnation, address netip.AddrPort) {
	isUnproven := member.mayHaveUndetectedDuplicate(s.Stamp.Upper)
	member.promoteToOriginal(s.Stamp.Upper)
	member.Original.followRestart(incarnation, address)
	member.FormerOriginal.followRestart(incarnation, address)
	// The previous start may still be reachable, unless the new one has taken over its address.
	// A restart during the detection voids the sightings so far, and can replace the original's links again.
	if incarnation > 1 && (isUnproven || member.HasRoamed || !address.IsValid() || address != member.Address) {
		member.UnprovenUntil = s.computeDeadline(duplicateDetectionTime)
	}
	member.Address, member.HasRoamed = address, false
}

// duplicateChange is the leader's conclusion from its sightings of Start.
type duplicateChange struct {
	Start receipt.Start `cbor:"1,keyasint"`
	// RegisteredAt must still be that of the member.
	RegisteredAt upperTime `cbor:"2,keyasint"`
	// Evidence is nil if Start is the only one that is left.
	Evidence *duplicate `cbor:"3,keyasint,omitempty"`
	// HasRoamed makes the change set only memberState.HasRoamed.
	HasRoamed bool `cbor:"4,keyasint,omitempty"`
	// IsRegistrationLost makes the change set only memberState.LostIncarnation.
	IsRegistrationLost bool `cbor:"5,keyasint,omitempty"`
}

func (m *memberState) getHighestIncarnation() receipt.Incarnation {
	return max(m.Incarnation, m.HighestIncarnation)
}

// isRegistrationLost reports whether a device can have got incarnation only from a history that the ledger has lost.
func (s *stateCore) isRegistrationLost(member *memberState, incarnation receipt.Incarnation) bool {
	return incarnation > member.getHighestIncarnation() && member.RegisteredEpoch != s.Epoch
}

func (m *memberState) mayHaveUndetectedDuplicate(now upperTime) bool {
	return m.UnprovenUntil != 0 && now < m.UnprovenUntil
}

func (m *memberState) isFirstSightingAfterRoaming(start receipt.Start) bool {
	return !m.HasRoamed && start.Incarnation == m.Incarnation && m.Address.IsValid() && start.Address.IsValid() && start.Address != m.Address
}

func (s *state) applyDuplicateChange(change *duplicateChange) *Error {
	index, incarnation := change.Start.Member, change.Start.Incarnation
	if int(index) >= len(s.members.states) || s.members.states[index].RegisteredAt != change.RegisteredAt {
		return errorf(Conflict, "member", "member %d has registered again", index)
	}
	member := &s.members.states[index]
	if change.IsRegistrationLost {
		member.LostIncarnation = max(member.LostIncarnation, incarnation)
		return nil
	}
	if change.HasRoamed {
		member.HasRoamed = true
		return nil
	}
	if incarnation == member.Incarnation {
		member.promoteToOriginal(s.Stamp.Upper) // Its copy has not registered yet.
	}
	wasDuplicate := member.Duplicate != nil
	member.Duplicate = change.Evidence
	if change.Evidence != nil && change.Evidence.IsProven && (incarnation == member.Original.Predecessor || member.Original.Incarnation == 0) {
		member.Original.Incarnation = incarnation // The copy has the same static address, or registered before the ledger's upgrade.
	}
	s.listAsDuplicate(index, change.Evidence != nil)
	event := audit.Event{Kind: audit.KindDuplicate, Members: memberset.Of(index)}
	switch {
	case !wasDuplicate && change.Evidence != nil:
		event.State, event.Detail = "detected", fmt.Sprintf("incarnation %d runs beside incarnation %d", incarnation, member.Incarnation)
		s.recordEvent(event)
	case wasDuplicate && change.Evidence == nil:
		event.State, event.Detail = "ended", fmt.Sprintf("only incarnation %d runs", incarnation)
		s.recordEvent(event)
		if incarnation != member.Incarnation {
			s.setIncarnation(index, incarnation, 0)
			s.withdrawGuaranteeOfCopy(index)
			member.Address = member.Original.Address
			if incarnation < member.Machine.FirstIncarnation {
				member.Machine = machineBinding{} // It may be the copy's.
			}
		}
	}
	s.clearanceVersion++
	return nil
}

// listAsDuplicate updates the roster, which relays store, so that they withhold the member's claims from other sites too.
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
	// If the roster is full, memberState.Duplicate still blocks the zones.
	_ = s.growRoster(next)
}

// omitDuplicates removes the members of the own site from fact whose claim may be that of a copy. Relays repeat the claims later.
// A refusal counts: the machine that made it may be the robot, which then drives without the closure.
func (s *siteTable) omitDuplicates(fact *receipt.Fact) {
	duplicates := s.own.getRoster().Duplicates
	if duplicates.IsEmpty() || fact.Outcome == receipt.Refused {
		return
	}
	remaining := fact.Members.Difference(duplicates)
	if fact.Incarnations != nil {
		fact.Incarnations = selectIncarnations(fact, remaining)
	}
	fact.Members = remaining
}
