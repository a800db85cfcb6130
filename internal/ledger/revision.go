package ledger

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// revisionStage is the progress of a ledger from the rules of the first two releases to the revised ones.
// The leader proposes each stage only after it has applied the previous one, so no voter of those releases
// receives an entry that follows rulesRevised. See journal/revised-rules.md.
type revisionStage uint8

const (
	// earlierReleasesExcluded changes only the kind of the consensus messages, to one that those releases ignore.
	earlierReleasesExcluded revisionStage = iota + 1
	rulesRevised
)

// revisionProgress is soft state of a replica whose ledger has not reached rulesRevised.
type revisionProgress struct {
	// supportedAt has the time of each other voter's last revisionSupportMessage.
	supportedAt map[string]monotonic.Time
	// contactedVoters has the nodes from which a message has arrived.
	contactedVoters map[string]bool
	timer           monotonic.PeriodicTimer
	// unrevisedSince has, for each node whose last consensus message was of an earlier kind, the time of the first such message.
	unrevisedSince map[string]monotonic.Time
}

func (p *revisionProgress) recordConsensusKind(now monotonic.Time, from string, kind byte) {
	if kind == revisedConsensusMessage {
		delete(p.unrevisedSince, from)
	} else if _, found := p.unrevisedSince[from]; !found {
		p.unrevisedSince[from] = now
	}
}

// markEarlierReleasesDown reports a voter that ignores this ledger's consensus messages as unreachable, although its own arrive.
// A voter of this release that has not caught up also sends an earlier kind, but announces its support.
func (r *Replica) markEarlierReleasesDown(now monotonic.Time, voters []VoterHealth) []VoterHealth {
	for i := range voters {
		since, isUnrevised := r.revision.unrevisedSince[voters[i].Name]
		if r.state.Revision != 0 && isUnrevised && now.Sub(max(since, r.revision.supportedAt[voters[i].Name])) >= announcementTimeout {
			voters[i].Reachable = false
		}
	}
	return voters
}

// hasRevisedRules reports whether the revised rules apply. Until then a command must have
// exactly the result, and change the state, feeds and audit events exactly, as in the second release.
func (s *siteTable) hasRevisedRules() bool { return s.Revision == rulesRevised && s.isUpgraded() }

func (s *state) applyRevision(stage revisionStage) {
	if stage <= s.Revision {
		return
	}
	s.Revision = stage
	if s.hasRevisedRules() {
		s.migrateToRevisedRules()
	}
}

// migrateToRevisedRules runs once, on every voter at the same entry.
func (s *state) migrateToRevisedRules() {
	s.invalidateDroppedMembers()
	s.weakenGuarantees()
	s.markUncheckedGuarantees()
	s.recordLatestRefusals()
	s.endUncheckedImmobilizations()
	s.migratePositions()
	for index := range s.members.states {
		s.members.states[index].HasUnrevisedStart = s.members.states[index].Capabilities != nil
	}
	s.Losses = s.listLosses()
	s.zones.urgent = nil
	s.clearanceVersion++
}

// announceRevisionOnContact lets a new leader revise the rules before it begins an epoch, without waiting for the timer.
func (r *Replica) announceRevisionOnContact(from string) {
	if r.state.Revision == 0 && !r.revision.contactedVoters[from] {
		r.revision.contactedVoters[from] = true
		r.config.Host.SendToVoter(from, false, []byte{revisionSupportMessage})
	}
}

// announceRevision periodically tells the other voters that this one supports the revised rules.
func (r *Replica) announceRevision(now monotonic.Time) monotonic.Time {
	if r.state.Revision != 0 {
		return monotonic.Never
	}
	if r.revision.timer.IsDue(now, announcementInterval) {
		// The voters of an outdated log may not include the leader.
		names := slices.AppendSeq(slices.Clone(r.Voters()), maps.Keys(r.revision.contactedVoters))
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			if name != r.config.Self {
				r.config.Host.SendToVoter(name, false, []byte{revisionSupportMessage})
			}
		}
	}
	return r.revision.timer.Deadline()
}

// isRevisionDue reports whether the leader may propose the next stage.
func (r *Replica) isRevisionDue(now monotonic.Time) bool {
	if r.state.Revision == rulesRevised || r.state.own == nil {
		return false
	}
	return r.state.Revision == earlierReleasesExcluded || !slices.ContainsFunc(r.Voters(), func(name string) bool {
		supportedAt, found := r.revision.supportedAt[name]
		return name != r.config.Self && (!found || now.Sub(supportedAt) >= announcementTimeout)
	})
}

func (r *Replica) proposeRevision(now monotonic.Time) {
	if lead := r.leadership; !lead.isRevisionInFlight && r.isRevisionDue(now) {
		finish := func(monotonic.Time, result) { lead.isRevisionInFlight = false }
		lead.isRevisionInFlight = r.proposeCommand(now, &command{Revision: r.state.Revision + 1}, finish) == nil
	}
}
