// Package udp is the UDP socket of a node. On Linux it batches system calls,
// and waits for datagrams and for a deadline with one wake-up.
package udp

import (
	"math"
	"net/netip"
	"time"
)

const (
	// kernelBytesPerUsableByte is how much socket buffer one advertised byte
	// needs. Linux charges the allocation of a datagram, not its length: on
	// loopback 1,280 bytes for 300 and 2,304 for 1,200, and 4 KiB with some drivers.
	// It is the largest factor at which the stock limit still allows 64 KiB.
	kernelBytesPerUsableByte = 6

	// minSlotBytes is the least datagram size that Receive accepts.
	minSlotBytes = 2048

	// Receive returns one datagram for each bytesPerSlot of buffer, within these bounds.
	minSlotCount, maxSlotCount = 16, 64
	bytesPerSlot               = 64 << 10
)

// UnlimitedDelay as Config.MaxQuietDelay also applies to a Receive without a deadline.
const UnlimitedDelay = time.Duration(math.MaxInt64)

// Config configures a Socket.
type Config struct {
	// Address is the local address. An unspecified IPv6 address also accepts
	// IPv4. The zero value selects a free port on every interface.
	Address netip.AddrPort
	// BufferBytes is the sum of the lengths of the datagrams that the kernel should be able to queue.
	BufferBytes uint64
	// DatagramBytes is the size of the largest datagram to receive. One that exceeds it by far is dropped.
	DatagramBytes uint32
	// MaxQuietDelay keeps a datagram with IsQuiet from ending a Receive whose deadline is at most that far
	// away. It is then part of the next result that has another cause. Only Linux supports this.
	MaxQuietDelay time.Duration
}

func (c *Config) computeSlotBytes() int { return max(minSlotBytes, int(c.DatagramBytes)+64) }

func (c *Config) computeSlotCount() int {
	return int(min(max(c.BufferBytes/bytesPerSlot, minSlotCount), maxSlotCount))
}

// expiredDeadline interrupts a read that waits in the Go runtime's poller.
var expiredDeadline = time.Unix(1, 0)

// ComputeRequiredLimit returns the least net.core.rmem_max that allows a buffer
// of bufferBytes. Linux grants twice the size that a process requests.
func ComputeRequiredLimit(bufferBytes uint64) uint64 {
	return bufferBytes * kernelBytesPerUsableByte / 2
}
