package device

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/aio"
)

// InboxConfig describes one file of a device, and the streams that it stores.
type InboxConfig struct {
	Streams []Stream
	// CommitInterval is the least time between the starts of two commits. It trades latency for fewer syncs.
	CommitInterval time.Duration
	// MaxUnsyncedBytes is how much of an incomplete message is written before a sync.
	MaxUnsyncedBytes int
	// MinAcknowledgementCount is the least number of a stream's deliveries that are acknowledged together.
	MinAcknowledgementCount int
	PreallocatedBytes       int
}

// connectionTable has the connections of each priority. The first has the durable subscriptions, and the others get copies.
type connectionTable map[message.Priority][]broker.Device

// inbox stores streams of one device, with group commit.
type inbox struct {
	InboxConfig
	nodeIndex   uint32
	storage     storage
	connections connectionTable
	// wakeup holds a value while a commit is due.
	wakeup chan struct{}

	mutex   sync.Mutex
	pending batch
	// commitTimer is nil unless a delayed commit is scheduled.
	commitTimer *time.Timer

	// confirmedCounts has the MessageCount of each stream's last receipt.
	confirmedCounts []uint32
	unsyncedBytes   int
	// spareRecords is the buffer of the last commit.
	spareRecords []byte
}

// batch is the input of one commit.
type batch struct {
	records []byte
	// recordCounts, which are cumulative, and unacknowledged are indexed as InboxConfig.Streams is.
	recordCounts   []uint32
	unacknowledged [][]broker.Delivery
}

func newInbox(nodeIndex int, config InboxConfig, storage storage, connections connectionTable) *inbox {
	streamCount := len(config.Streams)
	return &inbox{
		InboxConfig: config, nodeIndex: uint32(nodeIndex), storage: storage, connections: connections, wakeup: make(chan struct{}, 1),
		pending:         batch{recordCounts: make([]uint32, streamCount), unacknowledged: make([][]broker.Delivery, streamCount)},
		confirmedCounts: make([]uint32, streamCount),
	}
}

// acceptDelivery takes a delivery of Streams[position]. It skips duplicates, and the records after a gap in an at-most-once copy.
func (i *inbox) acceptDelivery(position int, delivery broker.Delivery) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	stream, recordCount := &i.Streams[position], &i.pending.recordCounts[position]
	for record := range stream.SplitRecords(delivery.Payload) {
		sequence, err := verifyRecord(record)
		switch {
		case err != nil:
			return err
		case sequence > *recordCount+1 && delivery.IsDurable:
			return fmt.Errorf("record has sequence %d, expected %d", sequence, *recordCount+1)
		case sequence == *recordCount+1:
			*recordCount++
			i.pending.records = append(i.pending.records, record...)
			i.scheduleCommit(stream.MaxCommitDelay)
		}
	}
	if delivery.IsDurable {
		delivery.Payload = nil
		i.pending.unacknowledged[position] = append(i.pending.unacknowledged[position], delivery)
	}
	return nil
}

// scheduleCommit draws a delay from the upper half of maxDelay, so that the devices of a broadcast do not sync together.
func (i *inbox) scheduleCommit(maxDelay time.Duration) {
	if maxDelay == 0 {
		i.requestCommit()
	} else if i.commitTimer == nil {
		i.commitTimer = time.AfterFunc(maxDelay-rand.N(maxDelay/2), i.requestCommit)
	}
}

func (i *inbox) requestCommit() {
	select {
	case i.wakeup <- struct{}{}:
	default:
	}
}

// runCommits returns only after a failure.
func (i *inbox) runCommits() error {
	for {
		<-i.wakeup
		startedAt := time.Now()
		if err := i.commitBatch(i.takeBatch()); err != nil {
			return err
		}
		aio.Sleep(i.CommitInterval - time.Since(startedAt))
	}
}

// takeBatch cancels the requests for a commit, which the batch satisfies. The batch is valid until the next call.
func (i *inbox) takeBatch() batch {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.commitTimer != nil {
		i.commitTimer.Stop()
		i.commitTimer = nil
	}
	select {
	case <-i.wakeup:
	default:
	}
	taken := batch{i.pending.records, slices.Clone(i.pending.recordCounts), make([][]broker.Delivery, len(i.Streams))}
	i.pending.records, i.spareRecords = i.spareRecords[:0], taken.records
	for position, deliveries := range i.pending.unacknowledged {
		if len(deliveries) >= i.MinAcknowledgementCount {
			taken.unacknowledged[position], i.pending.unacknowledged[position] = deliveries, nil
		}
	}
	return taken
}

// commitBatch syncs before each receipt. It may acknowledge part of a message to the broker before a sync.
func (i *inbox) commitBatch(taken batch) error {
	if err := i.storage.appendBytes(taken.records); err != nil {
		return err
	}
	i.unsyncedBytes += len(taken.records)
	receipts := i.issueReceipts(taken.recordCounts)
	if len(receipts) > 0 || i.unsyncedBytes >= max(1, i.MaxUnsyncedBytes) {
		if err := i.storage.syncData(); err != nil {
			return err
		}
		i.unsyncedBytes = 0
	}
	for _, priority := range slices.Sorted(maps.Keys(receipts)) {
		for _, connection := range i.connections[priority] {
			if err := connection.SendReceipts(GetReceiptTopic(priority), receipts[priority]); err != nil {
				return err
			}
		}
	}
	for position, deliveries := range taken.unacknowledged {
		if len(deliveries) == 0 {
			continue
		}
		if err := i.connections[i.Streams[position].Priority][0].AcknowledgeDeliveries(deliveries); err != nil {
			return err
		}
	}
	return nil
}

// issueReceipts returns the encoded receipts of the streams with newly complete messages.
func (i *inbox) issueReceipts(recordCounts []uint32) map[message.Priority][]byte {
	receipts := map[message.Priority][]byte{}
	for position, stream := range i.Streams {
		if count := recordCounts[position] / stream.RecordsPerMessage; count > i.confirmedCounts[position] {
			i.confirmedCounts[position] = count
			receipts[stream.Priority] = Receipt{stream.Index, i.nodeIndex, count}.AppendEncoded(receipts[stream.Priority])
		}
	}
	return receipts
}
