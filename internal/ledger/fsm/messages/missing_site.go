package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// A ledger that knows another site asks it for the number of sites. One that was recovered from files older than the second site has nobody
// to ask, and only its devices remember. A message that could require a member of such a site is delivered, and fails with roster_outdated.
// Every such message gets a resolution, so that it can still fail when the first witness arrives.
// See journal/bugs/operations2-1-unknown-site.md.

// mayLackSite reports whether the site has lost its log, and knows no other site. Elsewhere a witness has a mistyped fallback.
func (s *Store) mayLackSite() bool { return len(s.Sites) == 1 && s.Charters.HasLostLog }

// HasForeignSite reports whether the ledger knows another site that it has not added itself, and so may have forgotten.
func (s *Store) HasForeignSite() bool { return len(s.Sites) > 1+s.History.AddedSiteCount }

func (s *Store) hasSiteWitness() bool { return s.History.SiteWitnesses.Intersects(s.Own.Index.Live()) }

// newSoleSiteResolution returns nil unless request needs one.
func (s *Store) newSoleSiteResolution(request *protocol.Publish) *resolution.State {
	if !s.mayLackSite() || request.ResendOf != "" || request.Retention == 0 {
		return nil
	}
	created := s.newResolution(request, nil, false)
	if !created.AssumesSoleSite() {
		return nil
	}
	if s.hasSiteWitness() {
		created.EndCause = protocol.FailureRosterOutdated
	}
	return created
}

// SelectNewSiteWitnesses returns those of members that AddSiteWitnesses would add.
func (s *Store) SelectNewSiteWitnesses(members memberset.Set) memberset.Set {
	if !s.mayLackSite() {
		return nil
	}
	return members.Intersection(s.Own.Index.Live()).Difference(s.History.SiteWitnesses)
}

// AddSiteWitnesses applies a protocol.ReportSiteWitnesses.
func (s *Store) AddSiteWitnesses(members memberset.Set) {
	if added := s.SelectNewSiteWitnesses(members); !added.IsEmpty() {
		s.History.SiteWitnesses = s.History.SiteWitnesses.Union(added)
		s.FailSoleSiteMessages()
	}
}

// FailSoleSiteMessages follows the first sign of a forgotten site.
func (s *Store) FailSoleSiteMessages() {
	for _, e := range s.Entries {
		if r := e.Progress.GetResolution(); r.AssumesSoleSite() && !r.LacksSite() && e.GetOutcome(protocol.LevelDelivered) == protocol.OutcomePending {
			s.editProgress(e).otherSites.resolution = r.WithEndCause(protocol.FailureRosterOutdated)
			s.recordOutcomeChange(e, protocol.OutcomePending)
			s.InvalidateClearances()
			s.messageObserver.HandleMessageChange(e)
		}
	}
}

// refuteSoleSite is FailSoleSiteMessages for an archived message, and precedes each change of its outcome. That reads no further page.
func (s *Store) refuteSoleSite(origin *Sender, m *archivedMessage) (hasFailed bool) {
	if !m.resolution.AssumesSoleSite() || m.resolution.HasCountThreshold() || !s.HasForeignSite() && !s.hasSiteWitness() {
		return false
	}
	s.endArchivedResolution(origin, m, protocol.FailureRosterOutdated)
	return true
}
