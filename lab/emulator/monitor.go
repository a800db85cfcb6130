package emulator

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Bytes in the network are counted by the period in which they were offered, so
// that those of a killed sender stop counting after datagram.MaxLifetime.
const (
	periodCount = 16
	// A period's counter has the period number above this many bits of byte count.
	byteCountBits = 36
	byteCountMask = 1<<byteCountBits - 1
)

// Monitor checks promise P3 for one receiver, over all senders. Its methods are
// lock-free, and a race can only make it count less than the truth.
//
// A datagram is outstanding from AddInFlight until RemoveInFlight, and, if it
// was not dropped, again from Enqueue until Consume.
type Monitor struct {
	// latestOfferAt is the latest time that any sender passed to ChargeRate.
	latestOfferAt atomic.Int64
	// drainedAt is when everything offered so far would have passed at the advertised rate.
	drainedAt atomic.Int64
	// enqueuedBytes and consumedBytes are totals. Only the receiver writes consumedBytes.
	enqueuedBytes, consumedBytes atomic.Int64
	inFlight                     [periodCount]atomic.Uint64

	RateBreaches, BufferBreaches Breaches
}

// Breaches summarizes the violations of one limit.
type Breaches struct {
	count       atomic.Uint64
	maxExcess   atomic.Int64
	firstAt     atomic.Int64
	firstSender atomic.Uint32
}

// Record notes that a datagram of sender exceeded the limit by excessBytes. It ignores excessBytes <= 0.
func (b *Breaches) Record(now monotonic.Time, sender uint32, excessBytes int64) {
	if excessBytes <= 0 {
		return
	}
	if b.firstAt.CompareAndSwap(0, int64(now)) {
		b.firstSender.Store(sender)
	}
	storeMax(&b.maxExcess, excessBytes)
	b.count.Add(1)
}

// ChargeRate counts an offered datagram. It returns by how many bytes the worst
// interval that ends now exceeds rate x T + buffer.
func (m *Monitor) ChargeRate(now monotonic.Time, size uint32, profile *Profile) (excessBytes int64) {
	storeMax(&m.latestOfferAt, int64(now))
	cost := int64(computeDuration(uint64(size), profile.BytesPerSecond))
	for {
		previous := m.drainedAt.Load()
		drainedAt := max(previous, int64(now)) + cost
		if m.drainedAt.CompareAndSwap(previous, drainedAt) {
			// The caller may have been descheduled since it read now.
			backlog := time.Duration(drainedAt - m.latestOfferAt.Load())
			return int64(backlog.Seconds()*float64(profile.BytesPerSecond)) - int64(profile.BufferBytes)
		}
	}
}

// AddInFlight counts a datagram that was offered at offeredAt.
func (m *Monitor) AddInFlight(offeredAt monotonic.Time, size uint32) {
	counter, tag := m.findPeriod(offeredAt)
	for {
		previous := counter.Load()
		next := tag + uint64(size)
		if previous&^byteCountMask == tag {
			next = previous + uint64(size)
		} else if previous&byteCountMask != 0 && int64(previous&^byteCountMask-tag) > 0 {
			return // A later period uses the counter, so this one has expired.
		}
		if counter.CompareAndSwap(previous, next) {
			return
		}
	}
}

// RemoveInFlight reverses AddInFlight, when the datagram is dropped or reaches the receiver's socket.
func (m *Monitor) RemoveInFlight(offeredAt monotonic.Time, size uint32) {
	counter, tag := m.findPeriod(offeredAt)
	for {
		previous := counter.Load()
		if previous&^byteCountMask != tag || counter.CompareAndSwap(previous, previous-min(uint64(size), previous&byteCountMask)) {
			return
		}
	}
}

func (m *Monitor) findPeriod(at monotonic.Time) (counter *atomic.Uint64, tag uint64) {
	period := uint64(at) / uint64(periodDuration)
	return &m.inFlight[period%periodCount], period << byteCountBits
}

// Enqueue counts a datagram that waits for the receiver. It has no lifetime, so a paused receiver accumulates them.
func (m *Monitor) Enqueue(size uint32) { m.enqueuedBytes.Add(int64(size)) }

// GetEnqueuedBytes returns the total of all Enqueue calls.
func (m *Monitor) GetEnqueuedBytes() int64 { return m.enqueuedBytes.Load() }

// Consume counts enqueued bytes that were handed to the node or dropped.
func (m *Monitor) Consume(byteCount int64) {
	m.consumedBytes.Store(min(m.consumedBytes.Load()+byteCount, m.enqueuedBytes.Load()))
}

// ConsumeUpTo declares that the first totalBytes of GetEnqueuedBytes no longer
// wait. It accounts for what the kernel dropped and for what a killed receiver never read.
func (m *Monitor) ConsumeUpTo(totalBytes int64) { storeMax(&m.consumedBytes, totalBytes) }

// ComputeBufferExcess returns by how many bytes the outstanding bytes exceed the buffer.
func (m *Monitor) ComputeBufferExcess(now monotonic.Time, profile *Profile) int64 {
	// In this order of loads, a datagram that moves on meanwhile is never counted twice.
	outstanding := m.enqueuedBytes.Load()
	_, currentTag := m.findPeriod(now)
	for index := range m.inFlight {
		value := m.inFlight[index].Load()
		if age := (currentTag - value&^byteCountMask) >> byteCountBits; age < periodCount {
			outstanding += int64(value & byteCountMask)
		}
	}
	return outstanding - m.consumedBytes.Load() - int64(profile.BufferBytes)
}

// ListViolations describes each limit that was exceeded at each node, with times relative to startedAt.
func (n *Network) ListViolations(startedAt monotonic.Time, getName func(index int) string) []string {
	var violations []string
	for index := range n.Nodes {
		node := &n.Nodes[index]
		describe := func(breaches *Breaches, problem string) {
			if count := breaches.count.Load(); count > 0 {
				violations = append(violations, fmt.Sprintf(
					"%s: %s (buffer %d B, rate %d B/s) by up to %d B, for %d datagrams; the first came from %s at %s",
					getName(index), problem, node.BufferBytes, node.BytesPerSecond, breaches.maxExcess.Load(), count,
					getName(int(breaches.firstSender.Load())), monotonic.Time(breaches.firstAt.Load()).Sub(startedAt).Round(time.Millisecond)))
			}
		}
		describe(&node.Monitor.BufferBreaches, "outstanding bytes exceeded the buffer")
		describe(&node.Monitor.RateBreaches, "offered bytes exceeded rate x T + buffer")
	}
	return violations
}

// storeMax reports whether it raised target.
func storeMax(target *atomic.Int64, value int64) bool {
	for previous := target.Load(); previous < value; previous = target.Load() {
		if target.CompareAndSwap(previous, value) {
			return true
		}
	}
	return false
}
