package report

import "time"

// Work is what all nodes of a simulation did.
type Work struct {
	// Bytes and WANBytes count the UDP payloads that were offered, lost ones included.
	Datagrams, Bytes, WANBytes uint64
	// Wakeups counts the batches of input that engines handled.
	Wakeups, Syncs uint64
	// Elapsed is virtual time. CPU is the simulator's real time, and may be zero.
	Elapsed, CPU time.Duration
}

// AddDatagram counts one datagram.
func (w *Work) AddDatagram(size uint32, crossesWAN bool) {
	w.Datagrams++
	w.Bytes += uint64(size)
	if crossesWAN {
		w.WANBytes += uint64(size)
	}
}

// Subtract returns the work since earlier.
func (w Work) Subtract(earlier Work) Work {
	return Work{
		w.Datagrams - earlier.Datagrams, w.Bytes - earlier.Bytes, w.WANBytes - earlier.WANBytes,
		w.Wakeups - earlier.Wakeups, w.Syncs - earlier.Syncs, w.Elapsed - earlier.Elapsed, w.CPU - earlier.CPU,
	}
}

// Cost is the work of a simulation from the first publish to the end of the drain, divided by its deliveries.
type Cost struct {
	VirtualSeconds float64 `json:"virtual_s"`
	Datagrams      float64 `json:"datagrams"`
	Bytes          float64 `json:"bytes"`
	WANBytes       float64 `json:"wan_bytes"`
	Wakeups        float64 `json:"wakeups"`
	Syncs          float64 `json:"syncs"`
	// CPUMicroseconds is the only figure of a simulation that a seed does not reproduce.
	CPUMicroseconds float64 `json:"simulator_cpu_us,omitempty"`
}

func (w *Work) computeCost(deliveries int) *Cost {
	if w == nil {
		return nil
	}
	share := func(total uint64) float64 { return computeRatio(float64(total), float64(deliveries)) }
	return &Cost{
		w.Elapsed.Seconds(), share(w.Datagrams), share(w.Bytes), share(w.WANBytes), share(w.Wakeups), share(w.Syncs), share(uint64(w.CPU.Microseconds())),
	}
}
