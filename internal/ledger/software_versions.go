package ledger

import (
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// SetSoftwareVersion completes a registration from which a leader of the first release dropped the version.
// It has no effect unless Incarnation is the member's current one.
type SetSoftwareVersion struct {
	Member      memberset.Index
	Incarnation receipt.Incarnation
	Version     string
}

func (v *SetSoftwareVersion) validate(string, *Limits) *Error {
	return checkText("version", v.Version, maxCallerLength)
}

func (*SetSoftwareVersion) submit(s submission) *Error {
	if err := s.state.checkUpgraded("a software version"); err != nil {
		return err
	}
	return s.proposeRequest(nil)
}

func (v *SetSoftwareVersion) apply(s *state, _ *command) result {
	if s.own.getRoster().GetMember(v.Member) == nil {
		return result{err: errorf(NotFound, "member", "site %s has no member with index %d", s.siteName, v.Member)}
	}
	if member := &s.members.states[v.Member]; member.Capabilities != nil && member.Incarnation == v.Incarnation {
		// Responses and snapshots share the previous value.
		member.Capabilities = new(*member.Capabilities)
		member.Capabilities.SoftwareVersion = v.Version
	}
	return result{}
}

func (s *memberRegistry) countSoftwareVersions() map[string]int {
	counts := map[string]int{}
	for index := range s.own.index.Live().All() {
		if capabilities := s.members.states[index].Capabilities; capabilities != nil {
			counts[capabilities.SoftwareVersion]++
		}
	}
	return counts
}
