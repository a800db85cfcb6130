package health

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// peerDelayGain makes a timeout outlast the peaks of the delay that a few samples have shown.
const peerDelayGain = 4

// LocalLag scores how late this node runs, and how late the relays of its site answer. Where CPU time is short every peer
// seems slow, and each election, handshake or failover would add to the load, so the failure detectors wait longer.
// The zero value is ready to use.
type LocalLag struct {
	// IsLeaf keeps the overload backoff out of the timeout extension. A radio's jitter looks the same, and must not delay a failover.
	IsLeaf bool
	// currentSum and previousSum are the lateness in two consecutive periods.
	currentSum, previousSum time.Duration
	periodEndsAt            monotonic.Time
	laggingUntil, resumedAt monotonic.Time
	// latest is the last late answer, which came from latestPeer. shared is a delay that the answers of two peers had.
	latest, shared delaySample
	latestPeer     string
}

type delaySample struct {
	delay      time.Duration
	recordedAt monotonic.Time
}

// getDelay returns 0 for a sample that is older than lifetime.
func (s delaySample) getDelay(now monotonic.Time, lifetime time.Duration) time.Duration {
	if now.Sub(s.recordedAt) >= lifetime {
		return 0
	}
	return s.delay
}

// RecordLateness notes that the node runs lateness after its deadline.
func (l *LocalLag) RecordLateness(now monotonic.Time, lateness time.Duration) {
	// Several components may report the same wake-up.
	if lateness < minLateness || l.laggingUntil == now.Add(lagPeriod) {
		return
	}
	if lateness > StallLateness {
		l.resumedAt = now
	}
	if now >= l.periodEndsAt {
		l.previousSum, l.currentSum, l.periodEndsAt = l.sumLateness(now), 0, now.Add(lagPeriod)
	}
	l.currentSum += min(lateness, StallLateness)
	l.laggingUntil = now.Add(lagPeriod)
}

// RecordPeerDelay notes by how much a round trip to the relay peer has exceeded the base.
func (l *LocalLag) RecordPeerDelay(now monotonic.Time, peer string, delay time.Duration) {
	if delay < SuspicionDelay {
		return
	}
	if shared := min(delay, l.latest.getDelay(now, peerDelayLifetime)); peer != l.latestPeer && shared > l.shared.getDelay(now, peerDelayLifetime/2) {
		l.shared = delaySample{shared, now}
	}
	l.latest, l.latestPeer = delaySample{delay, now}, peer
}

// GetOverloadBackoff is positive after late answers of two relays, which suggest that no other would be faster.
// Silence does not count, so relays that have failed are replaced as quickly as ever.
func (l *LocalLag) GetOverloadBackoff(now monotonic.Time) time.Duration {
	return min(peerDelayGain*l.shared.getDelay(now, peerDelayLifetime), MaxTimeoutExtension)
}

func (l *LocalLag) sumLateness(now monotonic.Time) time.Duration {
	switch {
	case !l.IsLagging(now):
		return 0
	case now >= l.periodEndsAt:
		return l.currentSum
	}
	return l.previousSum + l.currentSum
}

// IsLagging reports a late wake-up within lagPeriod. The node's round-trip times then include its own delay.
func (l *LocalLag) IsLagging(now monotonic.Time) bool { return now < l.laggingUntil }

// GetTimeoutExtension returns the time to add to each timeout that replaces a peer: the sum of the recent lateness, or a relay's overload backoff.
func (l *LocalLag) GetTimeoutExtension(now monotonic.Time) time.Duration {
	extension := min(l.sumLateness(now), MaxTimeoutExtension)
	if l.IsLeaf {
		return extension
	}
	return max(extension, l.GetOverloadBackoff(now))
}

// ResumedAt returns when the node last ran more than StallLateness late, or 0.
func (l *LocalLag) ResumedAt() monotonic.Time { return l.resumedAt }
