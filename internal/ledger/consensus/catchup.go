package consensus

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// catchUpWindow paces the appends to a run that is behind the quorum by their round-trip time. The library sends
// maxInflightBytes at once, which on a slow link delays heartbeats by seconds and overflows the link's queue.
type catchUpWindow struct {
	toID, term uint64
	held       []*pb.Message
	sent       []sentAppend
	sentBytes  int
	// The size of the window is maxAppendBytes + extraBytes.
	extraBytes int
	minLatency time.Duration
	// endIndex is the last index of the latest append.
	endIndex uint64
}

type sentAppend struct {
	endIndex uint64
	bytes    int
	sentAt   monotonic.Time
}

func getEndIndex(message *pb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.GetEntries()))
}

// holdAppend takes each append to the peer, and reports whether the window decides when it is sent.
func (w *catchUpWindow) holdAppend(message *pb.Message) bool {
	if message.GetTo() != w.toID || message.GetTerm() != w.term || len(message.GetEntries()) > 0 && message.GetIndex() != w.endIndex {
		*w = catchUpWindow{toID: message.GetTo(), term: message.GetTerm()}
	}
	if len(message.GetEntries()) == 0 {
		// The follower would reject it. The library repeats it with a later heartbeat.
		return len(w.held) > 0
	}
	w.endIndex = getEndIndex(message)
	w.held = append(w.held, message)
	return true
}

// releaseAppend returns the next append that may be sent, or nil.
func (w *catchUpWindow) releaseAppend(now monotonic.Time) *pb.Message {
	if len(w.held) == 0 {
		return nil
	}
	isFull := w.sentBytes >= maxAppendBytes+w.extraBytes && w.sent[0].endIndex <= w.held[0].GetCommit()
	if isFull && isRecent(now, w.sent[len(w.sent)-1].sentAt, catchUpProbeInterval) {
		return nil
	}
	message := popFront(&w.held)
	released := sentAppend{endIndex: getEndIndex(message), sentAt: now}
	for _, entry := range message.GetEntries() {
		released.bytes += len(entry.GetData())
	}
	w.sent, w.sentBytes = append(w.sent, released), w.sentBytes+released.bytes
	return message
}

func (w *catchUpWindow) handleResponse(now monotonic.Time, response *pb.Message) {
	if response.GetType() != pb.MsgAppResp || response.GetReject() || response.GetFrom() != w.toID {
		return
	}
	for len(w.sent) > 0 && w.sent[0].endIndex <= response.GetIndex() {
		acknowledged := popFront(&w.sent)
		latency := now.Sub(acknowledged.sentAt)
		w.sentBytes, w.minLatency = w.sentBytes-acknowledged.bytes, min(cmp.Or(w.minLatency, latency), latency)
		if latency < w.minLatency+maxCatchUpDelay && len(w.held) > 0 {
			w.extraBytes = min(w.extraBytes+acknowledged.bytes, maxInflightBytes)
		} else {
			w.extraBytes = max(w.extraBytes-acknowledged.bytes, 0)
		}
	}
}
