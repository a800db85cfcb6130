package ledger

import (
	"hash/fnv"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// StartVerdicts tells a relay which starts are proven: a reachable predecessor would have been detected by now.
// The relay withholds the claims of every other start, because a receipt is final.
type StartVerdicts struct {
	// IsProven answers a registration.
	IsProven bool `cbor:"1,keyasint,omitempty"`
	// Incarnations answers a StartReport. It has the proven start of each member, or 0, and is omitted if the report has its Digest.
	Incarnations []receipt.Incarnation `cbor:"2,keyasint,omitempty"`
	Digest       uint64                `cbor:"3,keyasint,omitempty"`
	// IncompleteStarts has starts of the StartReport whose capabilities the ledger lacks.
	IncompleteStarts []receipt.Start `cbor:"4,keyasint,omitempty"`
}

// getProvenIncarnation returns the start whose claims count at now, or 0.
func (s *memberRegistry) getProvenIncarnation(index memberset.Index, now upperTime) receipt.Incarnation {
	m, enrolled := &s.members.states[index], s.own.getRoster().GetMember(index)
	if enrolled == nil {
		return 0
	}
	switch {
	case m.mayHaveUndetectedDuplicate(now) && !m.IsAtKnownRelayAddress:
		return 0
	case m.Duplicate != nil:
		return m.Original.Incarnation // The roster withholds its claims until the duplicate ends.
	default:
		return m.Incarnation
	}
}

// isKnownRelayAddress precedes the registration. A gateway that is itself the leader has no RelayAddress.
func (s *memberRegistry) isKnownRelayAddress(request *Register) bool {
	enrolled, member := &s.own.getRoster().Members[request.Member], &s.members.states[request.Member]
	isPreviousProven := s.getProvenIncarnation(request.Member, s.Stamp.Upper) == member.Incarnation
	return enrolled.Role != identity.Leaf && !request.Address.IsValid() &&
		(!request.RelayAddress.IsValid() || request.RelayAddress == enrolled.Address || request.RelayAddress == member.Address && isPreviousProven)
}

func (s *state) judgeRegistration(index memberset.Index) *StartVerdicts {
	member := &s.members.states[index]
	return &StartVerdicts{IsProven: s.getProvenIncarnation(index, s.Stamp.Upper) == member.Incarnation}
}

// judgeStarts returns nil for a relay that asks for no verdicts.
func (r *Replica) judgeStarts(report *StartReport) *StartVerdicts {
	if report.VerdictDigest == nil {
		return nil
	}
	verdicts, confirmedAt := &StartVerdicts{Digest: *report.VerdictDigest, IncompleteStarts: r.state.listIncompleteStarts(report)}, r.group.CurrentAt()
	if confirmedAt == 0 {
		return verdicts
	}
	// A leader without a quorum commits no detection, so only confirmed time counts.
	members, confirmedUpper := r.state.members.states, r.clock.getUpper(confirmedAt)
	incarnations := make([]receipt.Incarnation, len(members))
	for index := range members {
		incarnations[index] = r.state.getProvenIncarnation(memberset.Index(index), confirmedUpper)
	}
	for _, period := range report.Periods {
		for _, start := range period.Starts {
			if int(start.Member) < len(members) && r.state.isRegistrationLost(&members[start.Member], start.Incarnation) {
				incarnations[start.Member] = start.Incarnation // Only its receipt can register it again.
			}
		}
	}
	digest, encoded := fnv.New64a(), make([]byte, 0, len(incarnations))
	for _, incarnation := range incarnations {
		encoded = codec.AppendUint(encoded, incarnation)
	}
	_, _ = digest.Write(encoded)
	if digest.Sum64() != verdicts.Digest {
		verdicts.Incarnations, verdicts.Digest = incarnations, digest.Sum64()
	}
	return verdicts
}

// selectWithheldMembers returns the members whose claims a relay may still withhold at now.
func (s *memberRegistry) selectWithheldMembers(now upperTime) (withheld memberset.Set) {
	for index := range s.members.states {
		if s.members.states[index].mayHaveUndetectedDuplicate(now - upperTime(duplicateReportTime)) {
			withheld.Add(memberset.Index(index))
		}
	}
	return withheld
}
