package ledger

import (
	"net/netip"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A device registers once for each start. The ledger lacks some capabilities of a running start if that registration is lost,
// preceded the revised rules, passed a relay of an earlier release, or was followed by that of a copy.
// The leader then asks a relay that hears the start to repeat its handshake's capabilities.

// maxIncompleteStartCount bounds StartVerdicts.IncompleteStarts and StartReport.Capabilities.
const maxIncompleteStartCount = 64

// StartCapabilities is what one start has advertised to a relay.
type StartCapabilities struct {
	Member       memberset.Index       `cbor:"1,keyasint"`
	Incarnation  receipt.Incarnation   `cbor:"2,keyasint"`
	Capabilities identity.Capabilities `cbor:"3,keyasint"`
	// Address is the one from which the relay has heard the start, if that is known.
	Address netip.AddrPort `cbor:"4,keyasint,omitzero"`
}

// isStartIncomplete reports whether incarnation is the latest start of a robot or a reader of zone states, and its capabilities are missing.
func (s *zoneRegistry) isStartIncomplete(index memberset.Index, incarnation receipt.Incarnation) bool {
	if !s.own.index.Live().Contains(index) {
		return false
	}
	member := &s.members.states[index]
	return incarnation > member.CompleteIncarnation && (incarnation == member.Incarnation || s.isRegistrationLost(member, incarnation)) &&
		member.Duplicate == nil && !s.own.getRoster().Duplicates.Contains(index) && (s.isLiveRobot(index) || s.zones.Subscribers.Contains(index))
}

// listIncompleteStarts returns the starts whose capabilities the next report should have.
func (s *zoneRegistry) listIncompleteStarts(report *StartReport) (incomplete []receipt.Start) {
	for _, period := range report.Periods {
		for _, heard := range period.Starts {
			start := receipt.Start{Member: heard.Member, Incarnation: heard.Incarnation, Address: heard.Address}
			isReported := func(other StartCapabilities) bool { return other.Member == start.Member }
			if len(incomplete) < maxIncompleteStartCount && s.isStartIncomplete(start.Member, start.Incarnation) &&
				!slices.Contains(incomplete, start) && !slices.ContainsFunc(report.Capabilities, isReported) {
				incomplete = append(incomplete, start)
			}
		}
	}
	return incomplete
}

// proposeCapabilities ignores a refusal, since listIncompleteStarts then asks again.
func (r *Replica) proposeCapabilities(now monotonic.Time, report *StartReport) {
	var missing []StartCapabilities
	for _, start := range report.Capabilities {
		if len(missing) < maxIncompleteStartCount && r.state.isStartIncomplete(start.Member, start.Incarnation) {
			missing = append(missing, start)
		}
	}
	if len(missing) > 0 {
		_ = r.proposeCommand(now, &command{Capabilities: missing}, func(monotonic.Time, result) {})
	}
}

func (s *zoneRegistry) applyCapabilities(starts []StartCapabilities) {
	for _, start := range starts {
		if !s.isStartIncomplete(start.Member, start.Incarnation) {
			continue
		}
		member := &s.members.states[start.Member]
		member.Capabilities, member.CompleteIncarnation, member.ReportedAddress = &start.Capabilities, start.Incarnation, start.Address
		s.identifyStart(start.Member, identifiedStart{Incarnation: start.Incarnation, MachineID: start.Capabilities.MachineID})
		s.clearanceVersion++
	}
}
