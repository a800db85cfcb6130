package checker

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

// The ranks of streams, in the order of service. A promoted message blocks a later safety message of its sender.
const (
	rankSafety = iota
	rankPromoted
	rankNormal
	rankBulk
	rankCount
)

// maxPromotedRunLength gives normal messages a third of a link beside promoted ones, because one sender must not block another.
const maxPromotedRunLength = 2

// maxBucketCount covers a link, the relays and the radio.
const maxBucketCount = 3

// referenceStream is what one node still lacks of one sender in the reference schedule.
type referenceStream struct {
	node    int
	buckets []*tokenBucket
	backlog []*arrival
	// initialBulkSeconds has, for each message of backlog, the bulkSeconds of each bucket at its arrival.
	initialBulkSeconds [][maxBucketCount]float64
	// sentBytes is of the first message of backlog, and counts has the size of backlog by priority.
	sentBytes int
	counts    [message.Bulk + 1]int
}

func (s *referenceStream) pushMessage(sent *arrival) {
	var bulkSeconds [maxBucketCount]float64
	for index, bucket := range s.buckets {
		bulkSeconds[index] = bucket.bulkSeconds
	}
	s.backlog, s.initialBulkSeconds = append(s.backlog, sent), append(s.initialBulkSeconds, bulkSeconds)
	s.counts[sent.traffic.Priority]++
}

// popMessage also returns the longest time for which one of the buckets has carried bulk messages since the arrival of first.
func (s *referenceStream) popMessage() (first *arrival, bulkTime time.Duration) {
	for index, bucket := range s.buckets {
		bulkTime = max(bulkTime, time.Duration((bucket.bulkSeconds-s.initialBulkSeconds[0][index])*float64(time.Second)))
	}
	first = s.backlog[0]
	s.backlog, s.initialBulkSeconds, s.sentBytes = s.backlog[1:], s.initialBulkSeconds[1:], 0
	s.counts[first.traffic.Priority]--
	return first, bulkTime
}

// sendDatagram charges the next part of the first message to the buckets.
func (s *referenceStream) sendDatagram() (isLastPart bool) {
	remainingBytes := int(s.backlog[0].publish.Size) + messageHeaderBytes - s.sentBytes
	size := min(remainingBytes, datagramBytes)
	s.sentBytes += size
	for _, bucket := range s.buckets {
		bucket.availableBytes -= float64(size)
		if s.backlog[0].traffic.Priority == message.Bulk {
			bucket.bulkSeconds += float64(size) / bucket.rate
		}
	}
	return size == remainingBytes
}

func (s *referenceStream) getRank() int {
	switch {
	case s.backlog[0].traffic.Priority == message.Safety:
		return rankSafety
	case s.counts[message.Safety] > 0:
		return rankPromoted
	case s.counts[message.Normal] > 0:
		return rankNormal
	}
	return rankBulk
}

// turnQueue has one FIFO of streams for each rank.
type turnQueue [rankCount][]*referenceStream

func (q *turnQueue) pushStream(stream *referenceStream) {
	rank := stream.getRank()
	q[rank] = append(q[rank], stream)
}

// popStream returns the first stream of the best rank, or nil. A normal stream whose turn has come precedes a promoted one of its node.
func (q *turnQueue) popStream(promotedRunLengths map[int]int) *referenceStream {
	if promoted := q[rankPromoted]; len(q[rankSafety]) == 0 && len(promoted) > 0 && promotedRunLengths[promoted[0].node] >= maxPromotedRunLength {
		if index := slices.IndexFunc(q[rankNormal], func(other *referenceStream) bool { return other.node == promoted[0].node }); index >= 0 {
			stream := q[rankNormal][index]
			q[rankNormal] = slices.Delete(q[rankNormal], index, index+1)
			return stream
		}
	}
	for rank, streams := range q {
		if len(streams) > 0 {
			q[rank] = streams[1:]
			return streams[0]
		}
	}
	return nil
}
