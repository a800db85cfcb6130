// Package device is the application that a broker's user would write for a device:
// it verifies messages, makes them durable, and only then sends a receipt.
package device

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"time"
)

// RecordHeaderBytes is the length of a record's checksum and sequence number.
const RecordHeaderBytes = 8

const receiptBytes = 9

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Stream describes one topic. A message is one record or several, and a broker's message holds whole records.
type Stream struct {
	Index             uint8
	RecordBytes       int
	RecordsPerMessage uint32
	// MaxInflightMessages limits the broker's unacknowledged messages.
	MaxInflightMessages int
	// CommitInterval is the least time between the starts of two commits. It trades latency for fewer syncs.
	CommitInterval time.Duration
	// MaxUnsyncedBytes is how much of an incomplete message is written before a sync.
	MaxUnsyncedBytes int
}

// Topic returns the stream's name at the broker.
func (s *Stream) Topic() string { return "s" + strconv.Itoa(int(s.Index)) }

// SealRecord overwrites the header of record. Sequence numbers start at 1.
func SealRecord(record []byte, sequence uint32) {
	binary.BigEndian.PutUint32(record[4:], sequence)
	binary.BigEndian.PutUint32(record, crc32.Checksum(record[4:], checksumTable))
}

// verifyRecord returns the sequence number of record.
func verifyRecord(record []byte, expectedBytes int) (uint32, error) {
	if len(record) != expectedBytes {
		return 0, fmt.Errorf("record has %d bytes, expected %d", len(record), expectedBytes)
	}
	if actual, expected := crc32.Checksum(record[4:], checksumTable), binary.BigEndian.Uint32(record); actual != expected {
		return 0, fmt.Errorf("record has checksum %#x, expected %#x", actual, expected)
	}
	return binary.BigEndian.Uint32(record[4:]), nil
}

// Receipt says that the first MessageCount messages of a stream are durable on a node.
type Receipt struct {
	StreamIndex  uint8
	NodeIndex    uint32
	MessageCount uint32
}

// Encode returns the receipt's wire form.
func (r Receipt) Encode() []byte {
	data := append(make([]byte, 0, receiptBytes), r.StreamIndex)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, r.NodeIndex), r.MessageCount)
}

// DecodeReceipt is the inverse of Receipt.Encode.
func DecodeReceipt(data []byte) (Receipt, error) {
	if len(data) != receiptBytes {
		return Receipt{}, fmt.Errorf("receipt has %d bytes, expected %d", len(data), receiptBytes)
	}
	return Receipt{data[0], binary.BigEndian.Uint32(data[1:]), binary.BigEndian.Uint32(data[5:])}, nil
}
