package consensus

import (
	"bytes"
	"errors"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/model/codec"
)

var sampleEnvelope = envelope{fromID: 1000, toID: 2000, lineage: 7, sentAt: 99, isPenalized: true}

func buildRaftBody(messageType pb.MessageType, entries ...*pb.Entry) raftBody {
	return raftBody{&pb.Message{
		Type: &messageType, From: new(sampleEnvelope.fromID), To: new(sampleEnvelope.toID), Term: new(uint64(8)), Entries: entries,
	}}
}

func listSampleBodies() []body {
	members := newMembership([]Voter{{Name: "a"}, {Name: "b", IsRemote: true}})
	entry := membershipChange{kind: changeFounding, nonce: 5, founding: []byte("charter"), members: members}.buildEntry()
	entry.Index = new(uint64(1))
	return []body{
		buildRaftBody(pb.MsgApp, entry),
		statusBody{term: 3, last: position{2, 9}, commit: position{1, 4}, isVoter: true, isSynced: true},
		prepareBody{last: position{2, 9}},
		discardBody{term: 4},
		fetchBody{index: 9, offset: batchBytes, mask: 5},
		chunkBody{index: 9, offset: chunkBytes, data: []byte("data")},
		snapshotCorruptBody{index: 9},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, sample := range listSampleBodies() {
		data := appendMessage(nil, sampleEnvelope, sample)
		header, content, err := decodeMessage(data)
		if err != nil || !bytes.Equal(appendMessage(nil, header, content), data) {
			t.Errorf("%+v decodes to %+v %+v with error %v", sample, header, content, err)
		}
	}
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	shortContext := buildRaftBody(pb.MsgHeartbeatResp)
	shortContext.Context = []byte{1}
	for name, data := range map[string][]byte{
		"empty":           nil,
		"reserved sender": appendMessage(nil, envelope{fromID: 1}, discardBody{}),
		"other envelope":  appendMessage(nil, envelope{fromID: 1001}, buildRaftBody(pb.MsgVote)),
		"proposal":        appendMessage(nil, sampleEnvelope, buildRaftBody(pb.MsgProp)),
		"short context":   appendMessage(nil, sampleEnvelope, shortContext),
		"entry gap":       appendMessage(nil, sampleEnvelope, buildRaftBody(pb.MsgApp, &pb.Entry{Index: new(uint64(2))})),
	} {
		if _, _, err := decodeMessage(data); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, sample := range listSampleBodies() {
		f.Add(appendMessage(nil, sampleEnvelope, sample))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		header, content, err := decodeMessage(data)
		if err != nil {
			return
		}
		if actual, _, err := decodeMessage(appendMessage(nil, header, content)); err != nil || actual != header {
			t.Errorf("envelope %+v decodes to %+v with error %v", header, actual, err)
		}
	})
}
