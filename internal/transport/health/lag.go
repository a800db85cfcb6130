package health

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// LocalLag scores how late this node runs. A node that lacks CPU time sees every peer as slow, and each election,
// handshake or failover would add to its load, so its failure detectors wait longer. The zero value is ready to use.
type LocalLag struct {
	// currentSum and previousSum are the lateness in two consecutive periods.
	currentSum, previousSum time.Duration
	periodEndsAt            monotonic.Time
	laggingUntil, resumedAt monotonic.Time
	starvedUntil            monotonic.Time
}

// RecordLateness notes that the node runs lateness after its deadline.
func (l *LocalLag) RecordLateness(now monotonic.Time, lateness time.Duration) {
	// Several components may report the same wake-up.
	if lateness < minLateness || l.laggingUntil == now.Add(lagPeriod) {
		return
	}
	// A wait for the processor may itself outlast starvationMemory, so a pause of any length counts if the node ran only briefly before it.
	runningTime := now.Add(-lateness).Sub(l.resumedAt)
	isRepeatedPause := lateness > StallLateness && l.resumedAt != 0 && runningTime >= 0 &&
		(now.Sub(l.resumedAt) < starvationMemory || runningTime < lagPeriod)
	if lateness > StallLateness {
		l.resumedAt = now
	}
	if now >= l.periodEndsAt {
		l.previousSum, l.currentSum, l.periodEndsAt = l.sumLateness(now), 0, now.Add(lagPeriod)
	}
	l.currentSum += min(lateness, StallLateness)
	l.laggingUntil = now.Add(lagPeriod)
	if isRepeatedPause || l.sumLateness(now) > starvedLateness {
		l.starvedUntil = now.Add(starvationMemory)
	}
}

// IsStarved reports whether the node keeps waiting for its processor. Its peers often share that, and then only seem to have failed.
func (l *LocalLag) IsStarved(now monotonic.Time) bool { return now < l.starvedUntil }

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

// GetTimeoutExtension returns the time to add to each timeout that replaces a peer: the recent lateness, summed.
func (l *LocalLag) GetTimeoutExtension(now monotonic.Time) time.Duration {
	if l.IsStarved(now) {
		return MaxTimeoutExtension
	}
	return min(l.sumLateness(now), MaxTimeoutExtension)
}

// ResumedAt returns when the node last ran more than StallLateness late, or 0.
func (l *LocalLag) ResumedAt() monotonic.Time { return l.resumedAt }
