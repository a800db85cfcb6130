package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
)

func TestOnlyAStreamWithoutAProxyGetsInfrequentHeartbeats(t *testing.T) {
	const remoteAddress = "192.0.2.1:4000"
	for name, test := range map[string]struct {
		protocolVersion          int
		claimedAddress, expected string
	}{
		"direct":         {2, remoteAddress, "4s"},
		"proxy":          {2, "192.0.2.1:4001", "250ms"},
		"no header":      {2, "", "250ms"},
		"without a ping": {1, remoteAddress, "250ms"},
	} {
		x := newTestExchange(&server{metrics: newServerMetrics(&uploadBudget{})}, nil, 0)
		x.request.ProtoMajor, x.request.RemoteAddr = test.protocolVersion, remoteAddress
		x.request.Header.Set(client.ConnectionAddressHeader, test.claimedAddress)
		x.query, _ = parseQuery("heartbeat=4s", []string{"heartbeat"})
		stream := newEventStream(x)
		stream.startWatch()
		if err := stream.finishStream(nil); err != nil {
			t.Fatal(err)
		}
		if actual := x.writer.Header().Get(client.HeartbeatHeader); actual != test.expected || x.indirectStreamCount.Load() != 0 {
			t.Errorf("%s: interval is %q with %d open streams, expected %q and none", name, actual, x.indirectStreamCount.Load(), test.expected)
		}
	}
}

func TestInfrequentHeartbeatsOfStreamsCoincide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := &eventStream{heartbeatInterval: client.MaxHeartbeatInterval}
		dueTimes := map[time.Time]bool{}
		for range 10 {
			delay := stream.computeHeartbeatDelay()
			if delay > stream.heartbeatInterval || delay <= stream.heartbeatInterval-heartbeatResolution {
				t.Errorf("delay is %s, expected less than %s below %s", delay, heartbeatResolution, stream.heartbeatInterval)
			}
			dueTimes[time.Now().Add(delay)] = true
			time.Sleep(heartbeatResolution / 10)
		}
		if len(dueTimes) != 1 {
			t.Errorf("heartbeats are due at %d times, expected 1", len(dueTimes))
		}
	})
}
