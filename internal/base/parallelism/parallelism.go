// Package parallelism keeps a process on one Go processor, except while it has work for more.
//
// With an idle processor, each goroutine that becomes runnable wakes a thread that searches for work.
// A process with many small events spends a third of its CPU time on that. See journal/decisions/event-cost.md.
package parallelism

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// sampleInterval also bounds the sleep of the runtime's monitor thread, which preempts long computations.
	sampleInterval = 100 * time.Millisecond
	// The count rises from a load of raiseLoad cores, and falls below lowerLoad. The same work takes a third more CPU time on several
	// processors. CPU time omits steal, so a saturated processor can have a load well below 1. See journal/decisions/gateway-cpu.md.
	raiseLoad, lowerLoad = 0.8, 1.0
	// A collection that scans more than maxSerialScanBytes would delay other goroutines on one processor.
	maxSerialScanBytes = 48 << 20
	// The runtime starts a collection after at least 70% of the heap's permitted growth, and cannot change the count during one.
	collectionGrowthPercent = 60
)

// sample describes one sampleInterval.
type sample struct {
	// load is the CPU time divided by the elapsed time.
	load float64
	// The heap has grown from liveBytes to heapBytes, and a collection must end before goalBytes.
	scanBytes, liveBytes, heapBytes, goalBytes uint64
}

func (s sample) needsParallelism(isParallel bool) bool {
	threshold := raiseLoad
	if isParallel {
		threshold = lowerLoad
	}
	collectionBytes := s.liveBytes + (max(s.goalBytes, s.liveBytes)-s.liveBytes)/100*collectionGrowthPercent
	return s.load >= threshold || s.scanBytes > maxSerialScanBytes && s.heapBytes >= collectionBytes
}

// controller chooses between one processor and maxCount.
type controller struct {
	maxCount int
	setCount func(count int) (previousCount int)

	mutex      sync.Mutex
	isParallel bool
	// reservationCount is the number of results of Reserve that have not been called.
	reservationCount int
}

var active atomic.Pointer[controller]

// Start adapts GOMAXPROCS, up to maxCount, until the process ends. Only the first call has an effect.
func Start(maxCount int) {
	c := &controller{maxCount: maxCount, setCount: runtime.GOMAXPROCS, isParallel: true}
	if !active.CompareAndSwap(nil, c) {
		return
	}
	c.setCount(maxCount)
	go c.sampleProcess()
}

// Reserve provides all processors until the first sample after release. It precedes a computation of a millisecond
// or more. It may wait for the end of a collection, so the caller must hold no lock. Without Start it does nothing.
func Reserve() (release func()) {
	c := active.Load()
	if c == nil {
		return func() {}
	}
	c.addReservations(1)
	return func() { c.addReservations(-1) }
}

func (c *controller) addReservations(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservationCount += count
	c.setParallel(true)
}

func (c *controller) applySample(latest sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setParallel(c.reservationCount > 0 || latest.needsParallelism(c.isParallel))
}

func (c *controller) setParallel(isParallel bool) {
	switch {
	case isParallel == c.isParallel:
	case isParallel:
		c.setCount(c.maxCount)
	default:
		c.setCount(1)
	}
	c.isParallel = isParallel
}

func (c *controller) sampleProcess() {
	heap := []metrics.Sample{
		{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	for {
		startedAt, initialCPU := time.Now(), readCPUTime()
		time.Sleep(sampleInterval)
		metrics.Read(heap)
		c.applySample(sample{
			load:      float64(readCPUTime()-initialCPU) / float64(time.Since(startedAt)),
			scanBytes: heap[0].Value.Uint64(), liveBytes: heap[1].Value.Uint64(), heapBytes: heap[2].Value.Uint64(), goalBytes: heap[3].Value.Uint64(),
		})
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Both arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
