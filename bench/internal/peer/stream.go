package peer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// stream is one topic: the messages of one traffic entry to one zone.
type stream struct {
	device.Stream
	traffic *scenario.Traffic
	zone    int
	// publishes are the stream's messages. Those of the warm-up have negative times.
	publishes    []scenario.Publish
	publications []publication
	totalBytes   int
}

// publication is one broker message.
type publication struct {
	at      time.Duration
	topic   string
	payload []byte
}

func (s *stream) hasTarget(node *scenario.Node) bool {
	return node.ZoneIndex == s.zone && slices.Contains(s.traffic.Classes, node.Class.Name)
}

// planStreams returns the streams by traffic entry and then by zone. Times and payloads come from the lab's plan.
func planStreams(spec *scenario.Scenario, plan *scenario.Plan, tuning settings) ([]*stream, error) {
	var streams []*stream
	zoneCount := len(spec.Sites[0].Zones)
	for index := range len(spec.Traffic) * zoneCount {
		s, err := newStream(uint16(index), &spec.Traffic[index/zoneCount], index%zoneCount, tuning)
		if err != nil {
			return nil, err
		}
		streams = append(streams, s)
	}
	for _, publish := range append(planWarmup(spec, plan, tuning.warmup), plan.Publishes...) {
		payload, byZone := spec.BuildPayload(&publish), streams[publish.Traffic*zoneCount:]
		firstZone, targetZoneCount := publish.Zone, zoneCount
		if firstZone == scenario.AnyZone {
			firstZone = publish.Index % zoneCount
		}
		if spec.Traffic[publish.Traffic].Scope == scenario.ScopeZone {
			targetZoneCount = 1
		}
		for offset := range targetZoneCount {
			byZone[(firstZone+offset)%zoneCount].addMessage(publish, publish.At+time.Duration(offset)*tuning.zoneInterval, slices.Clone(payload))
		}
	}
	for _, s := range streams {
		if s.Priority != message.Bulk {
			s.advanceOvertakenPublications()
			s.mergePublications(tuning.batchSize)
		}
	}
	return streams, nil
}

func newStream(index uint16, traffic *scenario.Traffic, zone int, tuning settings) (*stream, error) {
	s := &stream{traffic: traffic, zone: zone, Stream: device.Stream{Index: index, Priority: traffic.Priority, RecordsPerMessage: 1}}
	switch size := int(traffic.MinSize); {
	case size < device.RecordHeaderBytes:
		return nil, fmt.Errorf("traffic %s has size %d, expected at least %d", traffic.Name, size, device.RecordHeaderBytes)
	case traffic.Priority == message.Bulk && size%tuning.patchChunkBytes != 0:
		return nil, fmt.Errorf("traffic %s has size %d, expected a multiple of %d", traffic.Name, size, tuning.patchChunkBytes)
	case traffic.Priority == message.Bulk:
		s.RecordBytes, s.RecordsPerMessage = tuning.patchChunkBytes, uint32(size/tuning.patchChunkBytes)
	case traffic.MinSize == traffic.MaxSize:
		s.RecordBytes = size
	}
	if traffic.Priority == message.Normal {
		s.MaxCommitDelay = tuning.maxNormalCommitDelay
	}
	return s, nil
}

// planWarmup returns the broadcasts of the plan's first duration, moved before time zero.
func planWarmup(spec *scenario.Scenario, plan *scenario.Plan, duration time.Duration) (publishes []scenario.Publish) {
	for _, publish := range plan.Publishes {
		if publish.At < duration && spec.Traffic[publish.Traffic].Priority != message.Bulk {
			publish.At -= duration
			publishes = append(publishes, publish)
		}
	}
	return publishes
}

// addMessage makes a publication of each record, the first of them due at firstAt. Those of a patch are paced, after any earlier patch.
func (s *stream) addMessage(publish scenario.Publish, firstAt time.Duration, payload []byte) {
	s.publishes = append(s.publishes, publish)
	s.totalBytes += len(payload)
	for record := range s.SplitRecords(payload) {
		at := firstAt
		if count := len(s.publications); count > 0 && s.Priority == message.Bulk {
			at = max(at, s.publications[count-1].at+time.Duration(s.RecordBytes)*time.Second/patchBytesPerSecond)
		}
		device.SealRecord(record, uint32(len(s.publications)+1))
		s.publications = append(s.publications, publication{at, s.Topic(), record})
	}
}

// advanceOvertakenPublications keeps the topic in order, without making a message wait for one that zoneInterval delayed.
func (s *stream) advanceOvertakenPublications() {
	for index := len(s.publications) - 2; index >= 0; index-- {
		s.publications[index].at = min(s.publications[index].at, s.publications[index+1].at)
	}
}

// mergePublications concatenates each batchSize publications into one, which is due with the last of them.
func (s *stream) mergePublications(batchSize int) {
	var batches []publication
	for members := range slices.Chunk(s.publications, batchSize) {
		var batch publication
		for _, member := range members {
			batch = publication{member.at, member.topic, append(batch.payload, member.payload...)}
		}
		batches = append(batches, batch)
	}
	s.publications = batches
}

// schedulePublications returns the publications of one priority, in the order in which they are sent.
func schedulePublications(streams []*stream, priority message.Priority, tuning settings) []publication {
	var schedule []publication
	totalBytes := 0
	for _, s := range streams {
		if s.Priority == priority {
			schedule, totalBytes = append(schedule, s.publications...), totalBytes+s.totalBytes
		}
	}
	slices.SortStableFunc(schedule, func(a, b publication) int { return cmp.Compare(a.at, b.at) })
	if priority != message.Normal || tuning.normalPeakRatio == 0 || len(schedule) == 0 {
		return schedule
	}
	timePerByte := float64(schedule[len(schedule)-1].at-schedule[0].at) / float64(totalBytes) / tuning.normalPeakRatio
	for index := 1; index < len(schedule); index++ {
		previous := schedule[index-1]
		schedule[index].at = max(schedule[index].at, previous.at+time.Duration(timePerByte*float64(len(previous.payload))))
	}
	return schedule
}
