package core

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// CheckCoreInvariants returns the first violation after a command. before has the scalars that the command found.
func (s *SiteTable) CheckCoreInvariants(before *Scalars) error {
	for i, target := range s.Sites {
		if i > 0 && s.Sites[i-1].Name >= target.Name || target.GetRoster().Site != target.Name {
			return fmt.Errorf("site %s is out of order, or has the roster of site %s", target.Name, target.GetRoster().Site)
		}
	}
	switch {
	case s.Own != s.FindSite(s.SiteName):
		return fmt.Errorf("the own site is not the site %s of the table", s.SiteName)
	case s.LastNumber < before.LastNumber || s.LastNumber < max(s.StartedThrough, s.History.VoidNumber):
		return fmt.Errorf("LastNumber %d is below its previous value %d, StartedThrough %d or VoidNumber %d",
			s.LastNumber, before.LastNumber, s.StartedThrough, s.History.VoidNumber)
	case s.Epoch < before.Epoch || before.AuditHead.After(s.AuditHead):
		return fmt.Errorf("epoch %d or audit position %v precedes the previous %d or %v", s.Epoch, s.AuditHead, before.Epoch, before.AuditHead)
	case s.Phase.Current != protocol.PhaseHeld && (s.Phase.Hold.NeedsWait || s.Phase.Hold.IsWaiting):
		return fmt.Errorf("phase %s has the wait of a hold", s.Phase.Current)
	case before.Phase.Current == protocol.PhaseHalted && s.Phase.IsServing():
		return fmt.Errorf("a halted ledger serves in epoch %d without a hold", s.Epoch)
	}
	return nil
}
