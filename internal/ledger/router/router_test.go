package router

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// success stands for a response without an error.
const success = protocol.Code(255)

func (f *fixture) requireCodes(started *startedCall, expected ...protocol.Code) {
	f.t.Helper()
	actual := make([]protocol.Code, len(started.responses))
	for index, response := range started.responses {
		actual[index] = success
		if response.Err != nil {
			actual[index] = response.Err.Code
		}
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("response codes are %v, expected %v", actual, expected)
	}
}

func (f *fixture) requireEnvelopeCount(receiver *scriptedNode, messageType wire.Type, expected int) {
	f.t.Helper()
	if actual := len(receiver.envelopes[messageType]); actual != expected {
		f.t.Fatalf("%s has %d envelopes of type %d, expected %d", receiver.Name, actual, messageType, expected)
	}
}

func newErrorResponse(code protocol.Code) protocol.Response {
	return protocol.Response{Err: &protocol.Error{Code: code}}
}

func TestCallWaitsForALeaderAndFollowsTheHighestTerm(t *testing.T) {
	f := newFixture(t)
	started := f.startCall(&protocol.Remove{Name: "robot"})
	f.requireEnvelopeCount(f.voters[0], wire.TypeCall, 0)
	f.announceLeader(f.voters[0], 2)
	firstID, first := f.requireCall(f.voters[0])
	f.announceLeader(f.voters[1], 1)
	f.requireEnvelopeCount(f.voters[1], wire.TypeCall, 0)
	f.announceLeader(f.voters[2], 3)
	f.requireEnvelopeCount(f.voters[0], wire.TypeCancel, 1)
	secondID, second := f.requireCall(f.voters[2])
	if first.Nonce == 0 || second.Nonce != first.Nonce {
		t.Errorf("nonces are %d and %d, expected one that is not 0", first.Nonce, second.Nonce)
	}
	f.sendReply(f.voters[0], firstID, newErrorResponse(protocol.Invalid))
	f.sendReply(f.voters[0], secondID, newErrorResponse(protocol.Invalid))
	f.sendReply(f.voters[2], secondID, protocol.Response{})
	f.sendReply(f.voters[2], secondID, protocol.Response{})
	f.requireCodes(started, success)
}

func TestCallLeavesAnUnresponsiveLeader(t *testing.T) {
	f := newFixture(t)
	f.announceLeader(f.voters[0], 2)
	f.voters[0].isCutOff = true
	f.startCall(&protocol.Ping{})
	f.announceLeader(f.voters[1], 1)
	f.requireEnvelopeCount(f.voters[1], wire.TypeCall, 0)
	f.runFor(health.MinSilenceTimeout)
	f.requireCall(f.voters[1])
}

func TestOverloadIsDefiniteOnlyForAFirstAttempt(t *testing.T) {
	for expected, replies := range map[protocol.Code][]protocol.Code{protocol.Overloaded: {protocol.Overloaded}, protocol.Unavailable: {protocol.NotLeader, protocol.Overloaded}} {
		f := newFixture(t)
		f.announceLeader(f.voters[0], 1)
		started := f.startCall(&protocol.Remove{Name: "robot"})
		for _, code := range replies {
			callID, _ := f.requireCall(f.voters[0])
			f.sendReply(f.voters[0], callID, newErrorResponse(code))
		}
		f.requireCodes(started, expected)
	}
}

func TestCancelledCallGetsNoResponse(t *testing.T) {
	f := newFixture(t)
	f.announceLeader(f.voters[0], 1)
	started := f.startCall(&protocol.Ping{})
	callID, _ := f.requireCall(f.voters[0])
	started.cancel()
	f.sendReply(f.voters[0], callID, protocol.Response{})
	f.announceLeader(f.voters[1], 2)
	f.requireCodes(started)
	f.requireEnvelopeCount(f.voters[0], wire.TypeCancel, 1)
	f.requireEnvelopeCount(f.voters[1], wire.TypeCall, 0)
}

func TestStreamLastsWhileItsLeaderAnswersPings(t *testing.T) {
	f := newFixture(t)
	f.announceLeader(f.voters[0], 1)
	stream := f.startCall(&protocol.EventsQuery{})
	streamID, _ := f.requireCall(f.voters[0])
	for range 20 {
		pingID, _ := f.requireCall(f.voters[0])
		f.sendReply(f.voters[0], pingID, protocol.Response{})
		f.runFor(health.HeartbeatInterval)
	}
	f.sendReply(f.voters[0], streamID, protocol.Response{More: true})
	f.runFor(2 * health.StreamTimeout)
	f.requireCodes(stream, success, protocol.Unavailable)
}

func TestOnlyStreamsEndWithoutALeader(t *testing.T) {
	f := newFixture(t)
	stream, change := f.startCall(&protocol.EventsQuery{}), f.startCall(&protocol.Remove{Name: "robot"})
	f.runFor(health.ElectionTimeout)
	f.requireCodes(stream)
	f.runFor(time.Second)
	f.requireCodes(stream, protocol.Unavailable)
	f.requireCodes(change)
}

func TestRelayMayRegisterDevicesAndNothingElse(t *testing.T) {
	f := newFixture(t)
	f.announceLeader(f.voters[0], 1)
	sendCall := func(operation protocol.Operation) {
		f.sendMessage(f.relay, wire.Envelope{Site: testSite, Call: 7}.AppendPrefix(nil, wire.TypeCall), protocol.EncodeRequest(&protocol.Request{Operation: operation, Caller: "admin"}))
	}
	sendCall(&protocol.Register{})
	callID, request := f.requireCall(f.voters[0])
	f.sendReply(f.voters[0], callID, protocol.Response{})
	f.requireEnvelopeCount(f.relay, wire.TypeReply, 1)
	sendCall(&protocol.Remove{Name: "robot"})
	f.requireEnvelopeCount(f.voters[0], wire.TypeCall, 0)
	if isLinked := f.own.endpoint.Find(f.relay.Name) != nil; isLinked || request.Caller != "" {
		t.Errorf("isLinked is %t and the caller is %q, expected a closed link and no caller", isLinked, request.Caller)
	}
}

func TestSurveyReportsTheVotersThatAnswerWithoutALeader(t *testing.T) {
	f := newFixture(t)
	started := f.startCall(&protocol.HealthQuery{IsSurvey: true})
	callID, _ := f.requireCall(f.voters[1])
	f.sendReply(f.voters[1], callID, protocol.Response{Health: &protocol.Health{Site: testSite, Voters: []protocol.VoterHealth{{Name: f.voters[1].Name, Reachable: true}}}})
	f.requireCodes(started)
	f.runFor(surveyTimeout)
	f.requireCodes(started, success)
	if voters := started.responses[0].Health.Voters; voters[0].Reachable || !voters[1].Reachable || voters[2].Reachable {
		t.Errorf("voters are %+v, expected only the second to be reachable", voters)
	}
}
