package consensus

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// statusExchange describes this node to its peers, and collects their descriptions.
type statusExchange struct {
	storage    *storage
	replica    *replica
	peers      *peerTable
	campaigner *campaigner
	snapshots  *snapshotter
	coldStart  *coldStart
}

func (s *statusExchange) isEligible() bool {
	return s.coldStart.isEligible && !s.storage.hasLostEntries
}

func (s *statusExchange) buildStatus(now monotonic.Time) statusBody {
	return statusBody{
		term: s.storage.term, last: s.storage.getLast(), commit: s.storage.getPosition(s.storage.commit),
		isVoter: s.replica.isVoter(), isLeader: s.replica.isServing(), hasLeader: s.campaigner.hasLiveLeader(now),
		isSynced: s.storage.isSynced(), isStorageFailed: !s.replica.isStorageUsable(now), isEligible: s.isEligible(),
	}
}

func (s *statusExchange) sendStatus(now monotonic.Time, target *peer, needsReply bool) {
	// A leader admits a run on the commit position in its status, which is about to be replaced.
	if s.snapshots.activity == snapshotReplacing && s.replica.identity.lineage == 0 {
		return
	}
	status := s.buildStatus(now)
	status.needsReply = needsReply
	target.statusSentAt = now
	s.peers.sendMessage(now, target, target.id, status)
}

// correctPeer tells the sender of a message that was dropped what this node's state is.
func (s *statusExchange) correctPeer(now monotonic.Time, sender *peer) {
	if !isRecent(now, sender.statusSentAt, health.HeartbeatInterval) {
		s.sendStatus(now, sender, false)
	}
}

func (s *statusExchange) listParticipants(now monotonic.Time, voters []Voter) []participant {
	var result []participant
	for _, voter := range voters {
		if voter.Name == s.replica.self {
			result = append(result, participant{voter, s.buildStatus(now), s.replica.identity.id, s.replica.identity.lineage})
		} else if other := s.peers.getPeer(voter.Name); other.hasStatus(now) && !other.status.isStorageFailed {
			result = append(result, participant{voter, other.status, other.id, other.statusHeader.lineage})
		}
	}
	return result
}
