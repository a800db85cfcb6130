package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/message"
)

// A recovery can lose an enrollment. No clearance would wait for that device, which gets no closure either. Its
// certificate shows the loss, but not whether it is a robot, so a hold lasts until the operator has dealt with it.

// MaxLostMemberCount bounds hold.LostMembers and a ReportLostMembers. Relays report further ones again.
const MaxLostMemberCount = 256

// ReportLostMembers names devices that have dialed a relay with a certificate of the site that the roster lacks.
// It changes only a held ledger.
type ReportLostMembers struct {
	Names []string `cbor:"1,keyasint"`
}

func (o *ReportLostMembers) validate(string, *Limits) *Error {
	if len(o.Names) > MaxLostMemberCount {
		return errorf(Invalid, "names", "names has %d elements, more than the limit of %d", len(o.Names), MaxLostMemberCount)
	}
	for _, name := range o.Names {
		if err := message.ValidateName("names", name); err != nil {
			return newError(Invalid, "names", err)
		}
	}
	return nil
}

func (s submission) submitReportLostMembers(o *ReportLostMembers) *Error {
	if s.state.Phase.Current != PhaseHeld || slices.Equal(s.state.mergeLostMembers(o.Names), s.state.Phase.Hold.LostMembers) {
		s.call.sendResponse(&Response{})
		return nil
	}
	return s.proposeRequest(nil)
}

func (s *state) applyReportLostMembers(o *ReportLostMembers) result {
	if s.Phase.Current == PhaseHeld {
		s.Phase.Hold.LostMembers = s.mergeLostMembers(o.Names)
	}
	return result{}
}

// mergeLostMembers returns the sorted union of hold.LostMembers and names, without those that are enrolled again.
func (s *siteTable) mergeLostMembers(names []string) []string {
	merged := slices.DeleteFunc(slices.Concat(s.Phase.Hold.LostMembers, names), func(name string) bool {
		index, isMember := s.own.index.FindLatest(name)
		return isMember && s.own.index.Live().Contains(index)
	})
	slices.Sort(merged)
	merged = slices.Compact(merged)
	return merged[:min(len(merged), MaxLostMemberCount)]
}

// listLostMembers returns the devices that a Resume needs to be enrolled again, unless it lists them as absent.
func (s *siteTable) listLostMembers() []string { return s.mergeLostMembers(nil) }
