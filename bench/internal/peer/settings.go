package peer

import (
	"time"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/workload"
)

const (
	// BatchSize is the number of broadcasts in one broker message of a batched system.
	BatchSize = 12

	patchBytesPerSecond   = 4_000_000 / 8
	patchMaxUnsyncedBytes = 256 << 10
)

// settings is the tuning of one system for one workload. README.md gives each purpose. A zero value disables its feature.
type settings struct {
	batchSize, patchChunkBytes int
	// warmup is how much of the plan's broadcasts also runs, unmeasured, before time zero.
	warmup time.Duration
	// zoneInterval separates the publishes of a site-wide broadcast to successive zones.
	zoneInterval time.Duration
	// normalPeakRatio limits the byte rate of normal publishes to this multiple of their mean.
	normalPeakRatio float64

	// closureConnectionCount also gives each other priority a connection of its own.
	closureConnectionCount int
	hasClosureBroker       bool
	brokerEnvironment      []string
	// maxClientInflight is Mosquitto's limit. maxStreamInflight is that of NATS; if it is zero, the device's buffer determines it.
	maxClientInflight, maxStreamInflight int

	commitInterval, maxNormalCommitDelay time.Duration
	minAcknowledgementCount              int
	preallocatesInboxes                  bool
}

func (s System) chooseSettings(w *workload.Workload) settings {
	if w.IsLossy() {
		return settings{
			batchSize: 1, patchChunkBytes: 8 << 10,
			warmup: min(4*time.Second, w.Scenario.Duration), zoneInterval: 10 * time.Millisecond, normalPeakRatio: 1.7,
			closureConnectionCount: 2, hasClosureBroker: s.Broker == broker.Mosquitto, brokerEnvironment: []string{"GOGC=400"},
			maxClientInflight: 1000, maxStreamInflight: 1000,
			maxNormalCommitDelay: 200 * time.Millisecond, minAcknowledgementCount: 16, preallocatesInboxes: true,
		}
	}
	// 60 broadcasts in flight fit a robot's buffer.
	lossless := settings{batchSize: s.BatchSize, patchChunkBytes: 32 << 10, maxClientInflight: 60 / s.BatchSize}
	lossless.commitInterval = s.chooseCommitInterval(w)
	return lossless
}

// chooseCommitInterval limits each device's syncs on a shared disk, unless the publisher's batching already does.
func (s System) chooseCommitInterval(w *workload.Workload) time.Duration {
	switch {
	case s.BatchSize > 1 || w.EmulatesDisks():
		return 0
	case s.Broker == broker.NATS && w.IsThroughputTest():
		return 80 * time.Millisecond
	}
	return 100 * time.Millisecond
}
