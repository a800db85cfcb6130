package device

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/internal/storage/aio"
)

// storage is an append-only file.
type storage interface {
	appendBytes(data []byte) error
	syncData() error
}

// disk serves one sync at a time, in at least minSyncTime, as the lab's emulator does.
type disk struct {
	mutex       sync.Mutex
	minSyncTime time.Duration
}

// fileStorage makes the same system calls as a Kernwick leaf, so that durability and CPU accounting are the same.
type fileStorage struct {
	disk *disk
	file *os.File
	size int64
}

func (f *fileStorage) appendBytes(data []byte) error {
	count, err := aio.WriteAt(f.file, data, f.size)
	f.size += int64(count)
	return err
}

func (f *fileStorage) syncData() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	startedAt := time.Now()
	err := aio.SyncData(f.file)
	aio.Sleep(f.disk.minSyncTime - time.Since(startedAt))
	return err
}

// inbox stores one stream of one device, with group commit.
type inbox struct {
	stream     Stream
	storage    storage
	connection broker.Device
	// wakeup holds a value while pending may be non-empty.
	wakeup chan struct{}

	mutex sync.Mutex
	// pending is bounded by the broker's limit on unacknowledged messages.
	pending []broker.Delivery

	// receipt is the last one sent.
	receipt       Receipt
	recordCount   uint32
	unsyncedBytes int
	buffer        []byte
}

func newInbox(nodeIndex int, stream Stream, storage storage, connection broker.Device) *inbox {
	return &inbox{
		stream: stream, storage: storage, connection: connection, wakeup: make(chan struct{}, 1),
		receipt: Receipt{StreamIndex: stream.Index, NodeIndex: uint32(nodeIndex)},
	}
}

func (i *inbox) enqueueDelivery(delivery broker.Delivery) {
	i.mutex.Lock()
	i.pending = append(i.pending, delivery)
	i.mutex.Unlock()
	select {
	case i.wakeup <- struct{}{}:
	default:
	}
}

// runCommits returns only after a failure.
func (i *inbox) runCommits() error {
	var batch []broker.Delivery
	for {
		<-i.wakeup
		i.mutex.Lock()
		batch, i.pending = i.pending, batch[:0]
		i.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		startedAt := time.Now()
		if err := i.commitBatch(batch); err != nil {
			return err
		}
		aio.Sleep(i.stream.CommitInterval - time.Since(startedAt))
	}
}

// commitBatch syncs before each receipt. It may acknowledge part of a message to the broker before a sync.
func (i *inbox) commitBatch(batch []broker.Delivery) error {
	if err := i.appendRecords(batch); err != nil {
		return err
	}
	messageCount := i.recordCount / i.stream.RecordsPerMessage
	isReceiptDue := messageCount > i.receipt.MessageCount
	if isReceiptDue || i.unsyncedBytes >= i.stream.MaxUnsyncedBytes {
		if err := i.storage.syncData(); err != nil {
			return err
		}
		i.unsyncedBytes = 0
	}
	if isReceiptDue {
		i.receipt.MessageCount = messageCount
		if err := i.connection.SendReceipt(i.receipt.Encode()); err != nil {
			return err
		}
	}
	return i.connection.AcknowledgeDeliveries(batch)
}

// appendRecords skips duplicates, which at-least-once delivery permits.
func (i *inbox) appendRecords(batch []broker.Delivery) error {
	i.buffer = i.buffer[:0]
	for _, delivery := range batch {
		for record := range slices.Chunk(delivery.Payload, i.stream.RecordBytes) {
			sequence, err := verifyRecord(record, i.stream.RecordBytes)
			switch {
			case err != nil:
				return err
			case sequence > i.recordCount+1:
				return fmt.Errorf("record has sequence %d, expected %d", sequence, i.recordCount+1)
			case sequence == i.recordCount+1:
				i.recordCount++
				i.buffer = append(i.buffer, record...)
			}
		}
	}
	i.unsyncedBytes += len(i.buffer)
	return i.storage.appendBytes(i.buffer)
}
