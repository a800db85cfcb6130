package engine

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// burstDatagramBytes is the size from which a datagram is likely to be part of a burst.
	burstDatagramBytes = 900
	// On a busy processor, closures wait for it anyway. The read delay then grows by latenessFactor times the usual lateness of a wake-up.
	latenessFactor = 8
	// A wake-up for a datagram that finds minWholeBurstCount of them ends a burst that was marked quiet, so no further one is expected.
	minWholeBurstCount = 8
	// minBacklogPayloadCount payloads in one saturationPeriod are a backlog, which needs the window too. On a busy
	// processor the read delay itself would keep its chunks below saturationPercent.
	minBacklogPayloadCount = 6
)

// readCoalescer decides when a device reads its socket next. A wake-up costs a
// device far more than the datagram that causes it (journal/decisions/wake-ups.md).
type readCoalescer struct {
	hasDatagram bool
	// burstDatagramCount counts the datagrams of at least burstDatagramBytes since the last chooseReadTime.
	burstDatagramCount int
	// expectsClosuresUntil follows the last urgent receipt. Until then only a burst of offers delays a read: the
	// chunks of a patch, or the second copy of a closure, would make the next closure wait.
	expectsClosuresUntil monotonic.Time
	// enabledAt follows the start-up period, in which a small window makes each late acknowledgement costly.
	enabledAt monotonic.Time
	// readAt is the last result of chooseReadTime, and lateness the moving average by which the driver missed it.
	readAt   monotonic.Time
	lateness time.Duration

	// bytesPerSecond is the advertised rate, at which a burst arrives.
	bytesPerSecond uint64
	// burstBytes counts the offers since the last burst ended. recentBurstBytes has the totals of the last two bursts.
	burstBytes       int
	recentBurstBytes [2]int

	// chunkBytes counts the chunks since chunksSince, and payloadCount those that start a payload. Reads are not delayed until saturatedUntil.
	chunkBytes                  uint64
	payloadCount                int
	chunksSince, saturatedUntil monotonic.Time
}

func (c *readCoalescer) noteChunk(now monotonic.Time, offset uint64, size int) {
	if elapsed := now.Sub(c.chunksSince); elapsed >= saturationPeriod {
		if float64(c.chunkBytes)*100 >= saturationPercent*float64(c.bytesPerSecond)*elapsed.Seconds() {
			c.saturatedUntil = now.Add(3 * saturationPeriod)
		}
		c.chunkBytes, c.payloadCount, c.chunksSince = 0, 0, now
	}
	if offset == 0 {
		if c.payloadCount++; c.payloadCount >= minBacklogPayloadCount {
			c.saturatedUntil = now.Add(3 * saturationPeriod)
		}
	}
	c.chunkBytes += uint64(size)
}

// noteOffer counts a message of size bytes from the primary relay. isLast means that it ends a burst.
func (c *readCoalescer) noteOffer(size int, isLast bool) {
	c.burstBytes += size
	if isLast {
		c.burstBytes, c.recentBurstBytes = 0, [2]int{c.burstBytes, c.recentBurstBytes[0]}
	}
}

// estimateRemainingTime returns how long the current burst lasts if it is as long as the shorter of the last two.
func (c *readCoalescer) estimateRemainingTime() time.Duration {
	remainingBytes := min(c.recentBurstBytes[0], c.recentBurstBytes[1]) - c.burstBytes
	if c.burstBytes == 0 || remainingBytes <= 0 {
		return 0
	}
	return time.Duration(remainingBytes)*time.Second/time.Duration(max(c.bytesPerSecond, 1)) + burstEndMargin
}

func (c *readCoalescer) noteUrgentReceipt(now monotonic.Time) {
	c.expectsClosuresUntil = now.Add(closureActivityTimeout)
}

func (c *readCoalescer) noteDatagram(size int) {
	c.hasDatagram = true
	if size >= burstDatagramBytes {
		c.burstDatagramCount++
	}
}

// chooseReadTime is called once after each batch of events. While a sync is running,
// nothing that arrives could be confirmed before it ends, so reading can wait for that.
func (c *readCoalescer) chooseReadTime(now monotonic.Time, isWaitingForSync bool) monotonic.Time {
	if c.readAt != 0 && now >= c.readAt {
		c.lateness += (min(now.Sub(c.readAt), maxReadDelay) - c.lateness) / 8
	}
	switch {
	case now < max(c.enabledAt, c.saturatedUntil), c.readAt == 0 && c.burstDatagramCount >= minWholeBurstCount:
		c.readAt = 0
	case c.hasDatagram && isWaitingForSync:
		c.readAt = now.Add(maxReadDelay)
	case c.burstDatagramCount > 0 && (now >= c.expectsClosuresUntil || c.burstBytes > 0):
		delay := max(burstReadDelay+latenessFactor*max(c.lateness-idleLateness, 0), c.estimateRemainingTime())
		c.readAt = now.Add(min(delay, maxReadDelay))
	default:
		c.readAt = 0
	}
	c.hasDatagram, c.burstDatagramCount = false, 0
	return c.readAt
}
