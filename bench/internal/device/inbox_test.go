package device

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/internal/model/message"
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

func (r *recorder) SendReceipts(_ string, data []byte) error {
	receipts, err := DecodeReceipts(data)
	for _, receipt := range receipts {
		r.calls = append(r.calls, fmt.Sprint("receipt", receipt.MessageCount))
	}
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
	broadcasts := InboxConfig{Streams: []Stream{{RecordBytes: testRecordBytes, RecordsPerMessage: 1}}}
	patches := InboxConfig{Streams: []Stream{{RecordBytes: testRecordBytes, RecordsPerMessage: 3}}, MaxUnsyncedBytes: 2 * testRecordBytes}
	for _, test := range []struct {
		name                         string
		config                       InboxConfig
		payloads                     [][]byte
		syncErr                      error
		expectedCalls, expectedError string
	}{
		{name: "one receipt follows the sync of a batch", config: broadcasts, payloads: [][]byte{buildPayload(1, 2, 3)},
			expectedCalls: "write3 sync receipt3 ack"},
		{name: "a duplicate is stored once", config: broadcasts, payloads: [][]byte{buildPayload(1), buildPayload(1, 2)},
			expectedCalls: "write1 sync receipt1 ack write1 sync receipt2 ack"},
		{name: "a patch is synced at intervals and before its receipt", config: patches,
			payloads:      [][]byte{buildPayload(1), buildPayload(2), buildPayload(3)},
			expectedCalls: "write1 ack write1 sync ack write1 sync receipt1 ack"},
		{name: "failed sync", config: broadcasts, payloads: [][]byte{buildPayload(1)}, syncErr: errors.New("disk failed"),
			expectedCalls: "write1 sync", expectedError: "disk failed"},
		{name: "gap", config: broadcasts, payloads: [][]byte{buildPayload(1, 3)}, expectedError: "sequence 3, expected 2"},
		{name: "truncation", config: broadcasts, payloads: [][]byte{buildPayload(1)[:3]}, expectedError: "3 bytes"},
		{name: "corruption", config: broadcasts, payloads: [][]byte{append(buildPayload(1)[:9], 1)}, expectedError: "checksum"},
	} {
		t.Run(test.name, func(t *testing.T) {
			calls := &recorder{syncErr: test.syncErr}
			inbox := newInbox(7, test.config, calls, connectionTable{message.Safety: {calls}})
			var err error
			for _, payload := range test.payloads {
				err = errors.Join(err, inbox.acceptDelivery(0, broker.Delivery{Payload: payload, IsDurable: true}))
				if err == nil {
					err = inbox.commitBatch(inbox.takeBatch())
				}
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

func TestClosuresOnTwoConnectionsShareCommitsWithNormalMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const closures, notices = 0, 1
		calls := &recorder{}
		inbox := newInbox(7, InboxConfig{MinAcknowledgementCount: 2, Streams: []Stream{
			closures: {Priority: message.Safety, RecordsPerMessage: 1},
			notices:  {Priority: message.Normal, RecordsPerMessage: 1, MaxCommitDelay: time.Second},
		}}, calls, connectionTable{message.Safety: {calls, calls}, message.Normal: {calls}})
		for _, step := range []struct {
			name          string
			position      int
			sequence      uint32
			isDurable     bool
			wait          time.Duration
			expectedCalls string
		}{
			{"a notice waits", notices, 1, true, 499 * time.Millisecond, ""},
			{"the first copy of a closure commits both", closures, 1, false, 0, "write2 sync receipt1 receipt1 receipt1"},
			{"the second copy starts no commit", closures, 1, true, time.Minute, ""},
			{"a gap in the at-most-once copy is skipped", closures, 3, false, time.Minute, ""},
			{"a notice alone is committed after its delay", notices, 2, true, time.Second, "write1 sync receipt2 ack"},
		} {
			calls.calls = nil
			err := inbox.acceptDelivery(step.position, broker.Delivery{Payload: buildPayload(step.sequence), IsDurable: step.isDurable})
			time.Sleep(step.wait)
			synctest.Wait()
			if len(inbox.wakeup) > 0 {
				err = errors.Join(err, inbox.commitBatch(inbox.takeBatch()))
			}
			if actual := strings.Join(calls.calls, " "); err != nil || actual != step.expectedCalls {
				t.Errorf("%s: calls = %q with error %v, expected %q", step.name, actual, err, step.expectedCalls)
			}
		}
	})
}

func FuzzDecodeReceipts(f *testing.F) {
	f.Add(Receipt{StreamIndex: 300, NodeIndex: 70_000, MessageCount: 3}.AppendEncoded(make([]byte, receiptBytes)))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, data []byte) {
		receipts, err := DecodeReceipts(data)
		var encoded []byte
		for _, receipt := range receipts {
			encoded = receipt.AppendEncoded(encoded)
		}
		if err == nil && !bytes.Equal(encoded, data) {
			t.Errorf("%x decodes to %+v, which encodes to %x", data, receipts, encoded)
		}
	})
}
