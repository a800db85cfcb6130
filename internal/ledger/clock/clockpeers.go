package clock

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// unknownLead is the maxLead of a run that has answered no probe.
const unknownLead time.Duration = math.MaxInt64

// peerClocks measures the time that this node's clock has lost, as it does while its virtual machine is paused. Every
// message of a voter carries that voter's clock. A read and an election both need a message from a quorum, so the
// loss is known before either completes. The readings are never corrected, because corrections would amplify each other.
type peerClocks struct {
	byName   map[string]*peerClock
	lostTime time.Duration
	// A new run cannot reveal a loss from before it was first heard. Such runs appeared from firstUnverifiedAt
	// to lastUnverifiedAt, and no older run has answered a probe since. Both are 0 otherwise.
	firstUnverifiedAt, lastUnverifiedAt monotonic.Time
	// isVerificationAbandoned has the effect of VerificationTimeout.
	isVerificationAbandoned bool
	// hasUnheardVoter describes the last round of probes.
	hasUnheardVoter bool
}

// peerClock is the clock of one run of another voter.
type peerClock struct {
	runID                     uint64
	firstHeardAt, lastHeardAt monotonic.Time
	// maxLead is the most by which that clock can be ahead of this one plus lostTime.
	maxLead time.Duration
	// roundTrip is that of the last probe. It bounds the error of maxLead.
	roundTrip time.Duration
}

// clockReading is the time on the clock of a run of the voter name.
type clockReading struct {
	name   string
	runID  uint64
	readAt monotonic.Time
}

func (p *peerClocks) getCorrectedTime(now monotonic.Time) monotonic.Time { return now.Add(p.lostTime) }

// measureLoss returns the time to add to the upper clock: the loss that reading proves, and the uncertainty of that proof.
func (p *peerClocks) measureLoss(now monotonic.Time, reading clockReading) time.Duration {
	peer := p.byName[reading.name]
	peer.lastHeardAt = now
	lead := reading.readAt.Sub(p.getCorrectedTime(now))
	if lead <= peer.maxLead {
		return 0
	}
	loss := lead - peer.maxLead
	p.lostTime += loss
	return loss + min(loss, peer.roundTrip)
}

func (p *peerClocks) hasRun(reading clockReading) bool {
	peer := p.byName[reading.name]
	return peer != nil && peer.runID == reading.runID
}

func (p *peerClocks) addRun(now monotonic.Time, reading clockReading) {
	for _, other := range p.byName {
		if other.maxLead != unknownLead {
			p.lastUnverifiedAt = now
		}
	}
	if p.firstUnverifiedAt == 0 {
		p.firstUnverifiedAt = p.lastUnverifiedAt
	}
	if p.byName == nil {
		p.byName = map[string]*peerClock{}
	}
	p.byName[reading.name] = &peerClock{runID: reading.runID, firstHeardAt: now, lastHeardAt: now, maxLead: unknownLead}
}

// recordRoundTrip follows measureLoss for the answer to the probe that was sent at the corrected time probedAt.
func (p *peerClocks) recordRoundTrip(now, probedAt monotonic.Time, reading clockReading) {
	peer, roundTrip := p.byName[reading.name], p.getCorrectedTime(now).Sub(probedAt)
	if peer.maxLead != unknownLead && peer.firstHeardAt < p.firstUnverifiedAt && now.Add(-roundTrip) >= p.lastUnverifiedAt {
		p.markVerified(now)
	}
	peer.maxLead, peer.roundTrip = min(peer.maxLead, reading.readAt.Sub(probedAt)), min(roundTrip, maxClockRoundTrip)
}

// markVerified records that the upper clock lacks no time that was lost before verifiedAt.
func (p *peerClocks) markVerified(verifiedAt monotonic.Time) {
	if verifiedAt >= p.lastUnverifiedAt {
		p.firstUnverifiedAt, p.lastUnverifiedAt, p.isVerificationAbandoned = 0, 0, false
	}
}

func (p *peerClocks) isVerified() bool { return p.firstUnverifiedAt == 0 }

func (p *peerClocks) isVerifying(now monotonic.Time) bool {
	return !p.isVerified() && !p.isVerificationAbandoned && now.Sub(p.firstUnverifiedAt) < VerificationTimeout
}

// hasEarlierRun reports whether a voter still has a run from before the unverified ones that answers the probes. A former voter gets none.
func (p *peerClocks) hasEarlierRun(now monotonic.Time, voterNames []string) bool {
	for _, name := range voterNames {
		if peer := p.byName[name]; peer != nil && peer.firstHeardAt < p.firstUnverifiedAt && now.Sub(max(peer.lastHeardAt, p.firstUnverifiedAt)) < health.MinSilenceTimeout {
			return true
		}
	}
	return false
}

// mayJoinQuorum reports whether the consensus group may hear the voter name. A leader that
// has only new runs for its quorum thus steps down, and its next period of leadership follows a gap.
func (p *peerClocks) mayJoinQuorum(now monotonic.Time, name string) bool {
	return !p.isVerifying(now) || p.byName[name].firstHeardAt < p.firstUnverifiedAt
}
