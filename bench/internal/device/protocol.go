// Package device is the application that a broker's user would write for a device:
// it verifies messages, makes them durable, and only then sends a receipt.
package device

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

// RecordHeaderBytes is the length of a record's checksum and sequence number.
const RecordHeaderBytes = 8

const receiptBytes = 10

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Stream describes one topic. A message is one record or several, and a broker's message holds whole records.
type Stream struct {
	Index    uint16
	Priority message.Priority
	// RecordBytes is zero if each broker message is one record, of any length.
	RecordBytes       int
	RecordsPerMessage uint32
	// MaxInflightMessages limits the broker's unacknowledged messages.
	MaxInflightMessages int
	// MaxCommitDelay is how long a record may wait for a commit that another one starts.
	MaxCommitDelay time.Duration
}

// Topic returns the stream's name at the broker.
func (s *Stream) Topic() string { return "s" + strconv.Itoa(int(s.Index)) }

// GetReceiptTopic returns the topic for the receipts of all streams with priority.
func GetReceiptTopic(priority message.Priority) string { return "r" + strconv.Itoa(int(priority)) }

// SplitRecords yields the records of payload.
func (s *Stream) SplitRecords(payload []byte) iter.Seq[[]byte] {
	return slices.Chunk(payload, cmp.Or(s.RecordBytes, len(payload), 1))
}

// SealRecord overwrites the header of record. Sequence numbers start at 1.
func SealRecord(record []byte, sequence uint32) {
	binary.BigEndian.PutUint32(record[4:], sequence)
	binary.BigEndian.PutUint32(record, crc32.Checksum(record[4:], checksumTable))
}

// verifyRecord returns the sequence number of record.
func verifyRecord(record []byte) (uint32, error) {
	if len(record) < RecordHeaderBytes {
		return 0, fmt.Errorf("record has %d bytes, expected at least %d", len(record), RecordHeaderBytes)
	}
	if actual, expected := crc32.Checksum(record[4:], checksumTable), binary.BigEndian.Uint32(record); actual != expected {
		return 0, fmt.Errorf("record has checksum %#x, expected %#x", actual, expected)
	}
	return binary.BigEndian.Uint32(record[4:]), nil
}

// Receipt says that the first MessageCount messages of a stream are durable on a node.
type Receipt struct {
	StreamIndex  uint16
	NodeIndex    uint32
	MessageCount uint32
}

// AppendEncoded appends the receipt's wire form to data.
func (r Receipt) AppendEncoded(data []byte) []byte {
	data = binary.BigEndian.AppendUint16(data, r.StreamIndex)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, r.NodeIndex), r.MessageCount)
}

// DecodeReceipts decodes concatenated receipts.
func DecodeReceipts(data []byte) ([]Receipt, error) {
	if len(data)%receiptBytes != 0 {
		return nil, fmt.Errorf("receipts have %d bytes, expected a multiple of %d", len(data), receiptBytes)
	}
	var receipts []Receipt
	for fields := range slices.Chunk(data, receiptBytes) {
		receipts = append(receipts, Receipt{binary.BigEndian.Uint16(fields), binary.BigEndian.Uint32(fields[2:]), binary.BigEndian.Uint32(fields[6:])})
	}
	return receipts, nil
}
