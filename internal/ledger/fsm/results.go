package fsm

import (
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// applyResults requires a valid report. It drops the results for purged messages, and those of members that are no targets.
func (s *State) applyResults(report *protocol.ReportResults) *protocol.Error {
	if err := s.CheckResults(report); err != nil {
		return err
	}
	target := s.FindSite(report.Site)
	if target == nil {
		return nil
	}
	replaced := selectOtherKeys(target, report.Fingerprints)
	for i := range report.Results {
		result := &report.Results[i]
		e, _ := s.FindEntry(result.ID)
		if e == nil {
			continue
		}
		if d, isTargeted := e.FindDelivery(target); isTargeted {
			added := s.Results.AddResult(target.Name, &result.Result, result.Members.Intersection(d.Record.Targets).Difference(replaced))
			s.RecordReceipt(result.ID, target, audit.StateFailed, strings.TrimSuffix(result.Code+": "+result.Detail, ": "), added)
		}
	}
	return nil
}

// CheckResults fails while the state would take nothing of a valid report. Its relay then repeats it.
func (s *State) CheckResults(report *protocol.ReportResults) *protocol.Error {
	if err := s.CheckPhase(report); err != nil {
		return err
	}
	return s.Results.CheckCapacity(report.Results[0].ID.Sender)
}

// selectOtherKeys returns the indexes at which the roster of target has a member with another fingerprint.
func selectOtherKeys(target *core.Site, fingerprints map[memberset.Index]uint32) (members memberset.Set) {
	for index, fingerprint := range fingerprints {
		if member := target.GetRoster().GetMember(index); member != nil && member.Name != "" && member.GetFingerprint() != fingerprint {
			members.Add(index)
		}
	}
	return members
}
