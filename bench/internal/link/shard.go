package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/lab/emulator"
)

const (
	// MTU is the largest IP packet of a packet network.
	MTU = 1500

	maxShardCount  = 8
	tunQueueLength = 20_000
	// pollInterval delays a packet once before it is read and once before it is written: in all, about as much as the lab's tick.
	pollInterval = 300 * time.Microsecond
	// tickDuration is the resolution of a packet's due time.
	tickDuration = 50 * time.Microsecond
	// maxReadCount bounds the reads that may precede a due write.
	maxReadCount = 64
)

type packet struct {
	emulator.Transit
	buffer [MTU]byte
}

// shard is one TUN device, and the thread that serves it.
type shard struct {
	descriptor int
	model      *emulator.Network
	brokerNode uint32
	random     *rand.Rand
	// waiting has the packets in transit, by the tick of Transit.At. No key is below nextTick.
	waiting  map[int64][]*packet
	nextTick int64
	free     []*packet
	// totalLag is the sum, in nanoseconds, of how late the packets were written.
	totalLag, deliveryCount atomic.Int64
}

func newShard(descriptor int, model *emulator.Network, brokerNode uint32, random *rand.Rand) *shard {
	return &shard{
		descriptor: descriptor, model: model, brokerNode: brokerNode, random: random,
		waiting: map[int64][]*packet{}, nextTick: getTick(emulator.ReadClock()),
	}
}

func getTick(at monotonic.Time) int64 { return int64(at) / int64(tickDuration) }

// forwardPackets polls, so that a broker's sends wake no thread, as they would not with a real network.
func (s *shard) forwardPackets(ctx context.Context) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	interval := unix.NsecToTimespec(int64(pollInterval))
	for ctx.Err() == nil {
		isDrained, err := s.readPackets()
		if err := errors.Join(err, s.releasePackets(emulator.ReadClock(), s.writePacket)); err != nil {
			return fmt.Errorf("link emulator: %w", err)
		}
		if isDrained {
			_ = unix.Nanosleep(&interval, nil) // A signal only brings the next poll forward.
		}
	}
	return nil
}

func (s *shard) readPackets() (isDrained bool, err error) {
	var buffer [MTU]byte
	for range maxReadCount {
		length, err := unix.Read(s.descriptor, buffer[:])
		if errors.Is(err, unix.EAGAIN) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
		s.launchPacket(emulator.ReadClock(), buffer[:length])
	}
	return false, nil
}

func (s *shard) writePacket(data []byte, dueAt monotonic.Time) error {
	s.totalLag.Add(int64(emulator.ReadClock().Sub(dueAt)))
	s.deliveryCount.Add(1)
	_, err := unix.Write(s.descriptor, data)
	return err
}

// launchPacket does not charge emulator.HeaderBytes, as the lab does not.
func (s *shard) launchPacket(now monotonic.Time, data []byte) {
	node, isToBroker, isTCP := reflectPacket(data)
	if !isTCP || int(node) >= len(s.model.Nodes) {
		return
	}
	from, to := s.brokerNode, node
	if isToBroker {
		from, to = to, from
	}
	transit, isLaunched := s.model.Launch(now, from, to, uint32(len(data)-emulator.HeaderBytes), s.random)
	if !isLaunched {
		return
	}
	p := s.allocatePacket()
	p.Transit = transit
	copy(p.buffer[:], data)
	s.advancePacket(now, p)
}

func (s *shard) allocatePacket() *packet {
	if len(s.free) == 0 {
		return new(packet)
	}
	p := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return p
}

func (s *shard) advancePacket(now monotonic.Time, p *packet) {
	if !s.model.Advance(now, &p.Transit, emulator.StageDelivery, s.random) {
		s.free = append(s.free, p)
		return
	}
	tick := max(getTick(p.At), s.nextTick)
	s.waiting[tick] = append(s.waiting[tick], p)
}

// releasePackets delivers or advances the packets of each tick that has ended.
func (s *shard) releasePackets(now monotonic.Time, deliver func(data []byte, dueAt monotonic.Time) error) error {
	for s.nextTick < getTick(now) {
		due := s.waiting[s.nextTick]
		delete(s.waiting, s.nextTick)
		s.nextTick++
		slices.SortStableFunc(due, func(a, b *packet) int { return cmp.Compare(a.At, b.At) })
		for _, p := range due {
			if p.Stage != emulator.StageDelivery {
				s.advancePacket(now, p)
				continue
			}
			if err := deliver(p.buffer[:p.Size+emulator.HeaderBytes], p.At); err != nil {
				return err
			}
			s.free = append(s.free, p)
		}
	}
	return nil
}
