package peer

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/bench/internal/workload"
	"github.com/kernwick/kernwick/lab/scenario"
)

// The tuned settings. README.md lists them with their purpose.
const (
	// BatchSize is the number of broadcasts in one broker message of a batched system.
	BatchSize = 12

	commitInterval     = 100 * time.Millisecond
	natsCommitInterval = 80 * time.Millisecond
	// mosquittoInflightRecords keeps the unacknowledged broadcasts within a robot's buffer.
	mosquittoInflightRecords = 60
	// envelopeBytes is an allowance for a broker's framing of one message.
	envelopeBytes = 64

	patchChunkBytes       = 32 << 10
	patchBytesPerSecond   = 4_000_000 / 8
	patchMaxUnsyncedBytes = 256 << 10
)

// stream is one traffic entry as the publisher sends it.
type stream struct {
	device.Stream
	traffic *scenario.Traffic
	// scheduledTimes has each message's time in the scenario's plan.
	scheduledTimes []time.Duration
	publications   []publication
}

// publication is one broker message.
type publication struct {
	at      time.Duration
	payload []byte
}

// planStreams returns the broadcasts, and then the patches if there are any. Times and payloads come from the lab's plan.
func planStreams(w *workload.Workload, system System) ([]*stream, error) {
	broadcasts := &stream{traffic: w.Broadcasts, Stream: device.Stream{
		RecordBytes: int(w.Broadcasts.MaxSize), RecordsPerMessage: 1, CommitInterval: system.chooseCommitInterval(w),
	}}
	if broadcasts.RecordBytes < device.RecordHeaderBytes {
		return nil, fmt.Errorf("traffic %s has size %d, expected at least %d", w.Broadcasts.Name, broadcasts.RecordBytes, device.RecordHeaderBytes)
	}
	broadcasts.planRecords(w.Scenario)
	broadcasts.mergePublications(system.BatchSize)
	if w.Patches == nil {
		return []*stream{broadcasts}, nil
	}
	if w.Patches.MaxSize%patchChunkBytes != 0 {
		return nil, fmt.Errorf("traffic %s has size %d, expected a multiple of %d", w.Patches.Name, w.Patches.MaxSize, patchChunkBytes)
	}
	patches := &stream{traffic: w.Patches, Stream: device.Stream{
		Index: 1, RecordBytes: patchChunkBytes, RecordsPerMessage: uint32(w.Patches.MaxSize / patchChunkBytes), MaxUnsyncedBytes: patchMaxUnsyncedBytes,
	}}
	patches.planRecords(w.Scenario)
	return []*stream{broadcasts, patches}, nil
}

// chooseCommitInterval limits each device's syncs on a shared disk, unless the publisher's batching already does.
func (s System) chooseCommitInterval(w *workload.Workload) time.Duration {
	switch {
	case s.BatchSize > 1 || w.EmulatesDisks():
		return 0
	case s.Broker == broker.NATS && w.Patches == nil:
		return natsCommitInterval
	}
	return commitInterval
}

// planRecords makes a publication of each record. The records of one message are paced.
func (s *stream) planRecords(spec *scenario.Scenario) {
	recordInterval := time.Duration(s.RecordBytes) * time.Second / patchBytesPerSecond
	for _, publish := range spec.BuildPlan().Publishes {
		if &spec.Traffic[publish.Traffic] != s.traffic {
			continue
		}
		s.scheduledTimes = append(s.scheduledTimes, publish.At)
		at := publish.At
		for record := range slices.Chunk(spec.BuildPayload(&publish), s.RecordBytes) {
			device.SealRecord(record, uint32(len(s.publications)+1))
			s.publications = append(s.publications, publication{at, record})
			at += recordInterval
		}
	}
}

// mergePublications concatenates each batchSize publications into one, which is due with the last of them.
func (s *stream) mergePublications(batchSize int) {
	var batches []publication
	for members := range slices.Chunk(s.publications, batchSize) {
		var batch publication
		for _, member := range members {
			batch = publication{member.at, append(batch.payload, member.payload...)}
		}
		batches = append(batches, batch)
	}
	s.publications = batches
}

// listSubscriptions returns the streams that target class, each with as many unacknowledged messages as fit the class's buffer.
func listSubscriptions(streams []*stream, class *scenario.Class, batchSize int) []device.Stream {
	var subscriptions []device.Stream
	for _, s := range streams {
		if !slices.Contains(s.traffic.Classes, class.Name) {
			continue
		}
		messageBytes := s.RecordBytes
		if s.RecordsPerMessage == 1 {
			messageBytes = batchSize*s.RecordBytes + envelopeBytes
		}
		subscription := s.Stream
		subscription.MaxInflightMessages = max(1, int(class.BufferBytes)/messageBytes)
		subscriptions = append(subscriptions, subscription)
	}
	return subscriptions
}
