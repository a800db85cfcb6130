package router

import (
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestOversizedReplyBecomesAnError(t *testing.T) {
	f := newFixture(t)
	f.announceLeader(f.voters[0], 1)
	f.sendMessage(f.relay, wire.Envelope{Site: testSite, Call: 7}.AppendPrefix(nil, wire.TypeCall), protocol.EncodeRequest(&protocol.Request{Operation: &protocol.Register{}}))
	callID, _ := f.requireCall(f.voters[0])
	f.router.handleResponse(f.router.outgoing[callID], callID, &protocol.Response{More: true, ClosureID: strings.Repeat("x", 17<<20)})
	f.runFor(time.Second)
	f.requireEnvelopeCount(f.relay, wire.TypeReply, 1)
	f.requireEnvelopeCount(f.voters[0], wire.TypeCancel, 1)
	response, err := protocol.DecodeResponse(f.relay.envelopes[wire.TypeReply][0].Body)
	if err != nil || response.Err == nil || response.Err.Code != protocol.NoCapacity {
		t.Errorf("the reply is %+v with error %v, expected the code no_capacity", response, err)
	}
}
