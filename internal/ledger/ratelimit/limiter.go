// Package ratelimit finds the rate of work that a site can do without a standing queue.
// journal/decisions/admission.md has the measurements.
package ratelimit

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// RoundDuration is the interval between adjustments of the rate.
	RoundDuration = 100 * time.Millisecond
	// decrease multiplies the rate after a congested round. The limiter then counts as congested for congestionMemory.
	decrease         = 0.8
	congestionMemory = 3 * time.Second
	// congestedGrowthShare is the part of Config.Growth that applies meanwhile.
	congestedGrowthShare = 0.25
	// idleDecay lowers a rate that is mostly unused, since nothing shows that the site can still sustain it.
	idleDecay = 0.95
	// maxBurstSuspension is the length from which a suspension counts as congestion. Work waits for the end of a shorter one.
	maxBurstSuspension = 500 * time.Millisecond
)

// Config describes one kind of work.
type Config struct {
	// MinRate, per second, is admitted whatever the delay, except during a suspension. The bucket holds half a second of it.
	MinRate float64
	// IdleRate is the rate at the start, and after a time without load or congestion.
	IdleRate float64
	// Growth is the fraction by which the rate rises after a round in which work waited.
	Growth float64
}

// Limiter is a token bucket whose rate follows reports of congestion.
type Limiter struct {
	config                     Config
	rate, tokens               float64
	refilledAt, congestedUntil monotonic.Time
	round                      round
	// overloadedUntil is congestedUntil, extended for as long as work keeps waiting.
	overloadedUntil monotonic.Time
	// suspendedAt and suspendedUntil bound the latest suspension.
	suspendedAt, suspendedUntil monotonic.Time
}

type round struct {
	startedAt              monotonic.Time
	hasWaited, isCongested bool
	isHeld                 bool
	cost                   float64
}

// NewLimiter returns a full bucket.
func NewLimiter(now monotonic.Time, config Config) Limiter {
	return Limiter{config: config, rate: config.IdleRate, tokens: config.MinRate / 2, refilledAt: now, round: round{startedAt: now}}
}

// Advance refills the bucket, and adjusts the rate at the end of a round.
func (l *Limiter) Advance(now monotonic.Time) {
	refillDuration := max(now.Sub(max(l.refilledAt, l.suspendedUntil)), 0)
	l.tokens = min(l.tokens+l.rate*refillDuration.Seconds(), max(l.config.MinRate/2, l.rate*RoundDuration.Seconds()))
	l.refilledAt = now
	elapsed := now.Sub(l.round.startedAt)
	if elapsed < RoundDuration {
		return
	}
	usedRate := l.round.cost / elapsed.Seconds()
	switch isLimiting := l.round.hasWaited && usedRate >= l.rate*decrease && !l.round.isHeld; {
	case l.round.isCongested:
		l.rate, l.congestedUntil = l.rate*decrease, now.Add(congestionMemory)
	case isLimiting && l.IsCongested(now):
		l.rate *= 1 + l.config.Growth*congestedGrowthShare
	case isLimiting:
		l.rate *= 1 + l.config.Growth
	case usedRate < l.rate/2:
		l.rate *= idleDecay
	}
	if l.round.isCongested || l.round.hasWaited && l.IsCongested(now) {
		l.overloadedUntil = now.Add(congestionMemory)
	}
	if now >= l.congestedUntil {
		l.rate = max(l.rate, l.config.IdleRate)
	}
	l.rate, l.round = max(l.rate, l.config.MinRate), round{startedAt: now}
}

// RequestStart returns the earliest time at which further work may start.
func (l *Limiter) RequestStart(now monotonic.Time) monotonic.Time {
	l.Advance(now)
	if l.tokens > 0 && now >= l.suspendedUntil {
		return now
	}
	l.round.hasWaited = true
	return max(now, l.suspendedUntil).Add(time.Duration(max(-l.tokens, 0)/l.rate*float64(time.Second)) + time.Millisecond)
}

// RecordStart charges the estimated cost of work.
func (l *Limiter) RecordStart(estimatedCost int) { l.tokens -= float64(estimatedCost) }

// RecordCompletion replaces the estimate with the cost. The rate grows only while work completes at nearly that rate.
func (l *Limiter) RecordCompletion(estimatedCost, cost int) {
	l.tokens += float64(estimatedCost - cost)
	l.round.cost += float64(cost)
}

// ReportCongestion lowers the rate at the end of the round.
func (l *Limiter) ReportCongestion() { l.round.isCongested = true }

// Suspend admits no work for duration. It empties the bucket, because a burst would cause the next suspension.
func (l *Limiter) Suspend(now monotonic.Time, duration time.Duration) {
	if now >= l.suspendedUntil {
		l.suspendedAt = now
	}
	l.suspendedUntil, l.tokens = now.Add(duration), min(l.tokens, 0)
	l.HoldRate()
	if now.Sub(l.suspendedAt) >= maxBurstSuspension {
		l.ReportCongestion()
	}
}

// HoldRate keeps the rate from growing at the end of the round.
func (l *Limiter) HoldRate() { l.round.isHeld = true }

// IsCongested reports whether the rate was lowered, and work has waited since or until recently. Otherwise work waits only until the rate has grown.
func (l *Limiter) IsCongested(now monotonic.Time) bool { return now < l.overloadedUntil }
