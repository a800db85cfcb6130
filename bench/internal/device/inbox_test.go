package device

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/bench/internal/broker"
)

const testRecordBytes = 10

// recorder is a storage and a connection that lists the calls that it gets.
type recorder struct {
	broker.Device
	calls   []string
	syncErr error
}

func (r *recorder) appendBytes(data []byte) error {
	r.calls = append(r.calls, fmt.Sprint("write", len(data)/testRecordBytes))
	return nil
}

func (r *recorder) syncData() error {
	r.calls = append(r.calls, "sync")
	return r.syncErr
}

func (r *recorder) SendReceipt(data []byte) error {
	receipt, err := DecodeReceipt(data)
	r.calls = append(r.calls, fmt.Sprint("receipt", receipt.MessageCount))
	return err
}

func (r *recorder) AcknowledgeDeliveries([]broker.Delivery) error {
	r.calls = append(r.calls, "ack")
	return nil
}

func buildPayload(sequences ...uint32) (payload []byte) {
	for _, sequence := range sequences {
		record := make([]byte, testRecordBytes)
		SealRecord(record, sequence)
		payload = append(payload, record...)
	}
	return payload
}

func TestCommit(t *testing.T) {
	broadcasts := Stream{RecordBytes: testRecordBytes, RecordsPerMessage: 1}
	patches := Stream{RecordBytes: testRecordBytes, RecordsPerMessage: 3, MaxUnsyncedBytes: 2 * testRecordBytes}
	for _, test := range []struct {
		name                         string
		stream                       Stream
		payloads                     [][]byte
		syncErr                      error
		expectedCalls, expectedError string
	}{
		{name: "one receipt follows the sync of a batch", stream: broadcasts, payloads: [][]byte{buildPayload(1, 2, 3)},
			expectedCalls: "write3 sync receipt3 ack"},
		{name: "a duplicate is stored once", stream: broadcasts, payloads: [][]byte{buildPayload(1), buildPayload(1, 2)},
			expectedCalls: "write1 sync receipt1 ack write1 sync receipt2 ack"},
		{name: "a patch is synced at intervals and before its receipt", stream: patches,
			payloads:      [][]byte{buildPayload(1), buildPayload(2), buildPayload(3)},
			expectedCalls: "write1 ack write1 sync ack write1 sync receipt1 ack"},
		{name: "failed sync", stream: broadcasts, payloads: [][]byte{buildPayload(1)}, syncErr: errors.New("disk failed"),
			expectedCalls: "write1 sync", expectedError: "disk failed"},
		{name: "gap", stream: broadcasts, payloads: [][]byte{buildPayload(1, 3)}, expectedError: "sequence 3, expected 2"},
		{name: "truncation", stream: broadcasts, payloads: [][]byte{buildPayload(1)[:3]}, expectedError: "3 bytes"},
		{name: "corruption", stream: broadcasts, payloads: [][]byte{append(buildPayload(1)[:9], 1)}, expectedError: "checksum"},
	} {
		t.Run(test.name, func(t *testing.T) {
			calls := &recorder{syncErr: test.syncErr}
			inbox := newInbox(7, test.stream, calls, calls)
			var err error
			for _, payload := range test.payloads {
				err = errors.Join(err, inbox.commitBatch([]broker.Delivery{{Payload: payload}}))
			}
			if (err != nil) != (test.expectedError != "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("error %v, expected %q", err, test.expectedError)
			}
			if actual := strings.Join(calls.calls, " "); actual != test.expectedCalls {
				t.Errorf("calls = %q, expected %q", actual, test.expectedCalls)
			}
		})
	}
}

func FuzzDecodeReceipt(f *testing.F) {
	f.Add(Receipt{StreamIndex: 1, NodeIndex: 70_000, MessageCount: 3}.Encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, data []byte) {
		if receipt, err := DecodeReceipt(data); err == nil && !bytes.Equal(receipt.Encode(), data) {
			t.Errorf("%x decodes to %+v, which encodes to %x", data, receipt, receipt.Encode())
		}
	})
}
