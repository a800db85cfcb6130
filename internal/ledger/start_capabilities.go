package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A device registers once for each start. The ledger lacks the capabilities of a running start if an earlier history
// has registered it, or a copy has registered later. The leader then asks a relay that hears the start for them.

// maxIncompleteStartCount bounds Response.IncompleteStarts and StartReport.Capabilities.
const maxIncompleteStartCount = 64

// StartCapabilities is what one start has advertised to a relay.
type StartCapabilities struct {
	Member       memberset.Index       `cbor:"1,keyasint"`
	Incarnation  receipt.Incarnation   `cbor:"2,keyasint"`
	Capabilities identity.Capabilities `cbor:"3,keyasint"`
}

// isStartIncomplete reports whether incarnation holds the member's key or waits for it, and its capabilities are missing.
func (s *memberRegistry) isStartIncomplete(index memberset.Index, incarnation receipt.Incarnation) bool {
	if !s.own.index.Live().Contains(index) {
		return false
	}
	member := &s.members.states[index]
	return incarnation != 0 && incarnation == member.Lock.Start && incarnation != member.CapabilitiesIncarnation
}

// listIncompleteStarts returns the starts whose capabilities the next report should have.
func (s *memberRegistry) listIncompleteStarts(report *StartReport) (incomplete []receipt.Start) {
	for _, period := range report.Periods {
		for _, start := range period.Starts {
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

func (s *memberRegistry) applyCapabilities(starts []StartCapabilities) {
	for _, start := range starts {
		if s.isStartIncomplete(start.Member, start.Incarnation) {
			member := &s.members.states[start.Member]
			member.Capabilities, member.CapabilitiesIncarnation = &start.Capabilities, start.Incarnation
			member.ReportedMachineID = start.Capabilities.MachineID
			s.invalidateClearances()
		}
	}
}
