package systemtest

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/cluster"
)

// A line of an application's log is a message ID, or what formatGap returns.
func formatGap(first, last uint64, reason inbox.GapReason) string {
	return fmt.Sprintf("gap %d-%d %s", first, last, reason)
}

func formatIDs(ids ...message.ID) (lines []string) {
	for _, id := range ids {
		lines = append(lines, id.String())
	}
	return lines
}

func (f *testFleet) checkDigest(name, id, digest string) {
	f.t.Helper()
	if expected := f.digests[id].String(); digest != expected {
		f.t.Fatalf("%s holds %s with sha256 %s, expected %s", name, id, digest, expected)
	}
}

// readApplicationLog returns the log of a node, with adjacent gap notices merged. It checks each payload.
func (f *testFleet) readApplicationLog(name string) (lines []string) {
	f.t.Helper()
	handoffs := f.ListHandoffs(name)
	var gapStart uint64
	for index, handoff := range handoffs {
		if !handoff.IsGap {
			f.checkDigest(name, handoff.ID, handoff.SHA256)
			lines = append(lines, handoff.ID)
			continue
		}
		if previous := handoffs[max(index-1, 0)]; previous.Reason == handoff.Reason && previous.LastSequence+1 == handoff.FirstSequence {
			lines = lines[:len(lines)-1]
		} else {
			gapStart = handoff.FirstSequence
		}
		lines = append(lines, formatGap(gapStart, handoff.LastSequence, inbox.GapReason(handoff.Reason)))
	}
	return lines
}

// requireLog requires that the application of each node has been handed exactly the expected lines.
func (f *testFleet) requireLog(expected []string, names ...string) {
	f.t.Helper()
	for _, name := range names {
		if actual := f.readApplicationLog(name); !slices.Equal(actual, expected) {
			f.t.Fatalf("t=%v: the application of %s got %d lines %.600s, expected %d lines %.600s",
				f.Now(), name, len(actual), fmt.Sprint(actual), len(expected), fmt.Sprint(expected))
		}
	}
}

// listDurableMessages returns the IDs that a manual application could read after a power loss now. It checks each payload.
func (f *testFleet) listDurableMessages(name string) (ids []string) {
	f.t.Helper()
	audit, err := cluster.AuditFiles(f.GetDisk(name).Crash(nil))
	requireNoError(f.t, err)
	for _, record := range audit.Records {
		if sender := message.Sender(record.Sender); sender == zonestate.GetMarkerSender(sender.Site()) {
			continue // A recovery has published it.
		}
		f.checkDigest(name, record.ID, record.SHA256)
		ids = append(ids, record.ID)
	}
	return ids
}

func (f *testFleet) waitUntilDurable(name string, ids ...message.ID) {
	f.t.Helper()
	f.waitUntil(settleTimeout, fmt.Sprintf("the disk of %s holds %d messages in order", name, len(ids)), func() bool {
		f.Run(100 * time.Millisecond)
		return slices.Equal(f.listDurableMessages(name), formatIDs(ids...))
	})
}

// traffic is a stream of publishes that does not wait for responses.
type traffic struct {
	template protocol.Publish
	gateway  string
	interval time.Duration
	// receivers are the devices whose latency counts. They get no other message.
	receivers []string

	sentAt []time.Duration
}

// runTraffic publishes for duration, and returns the longest time from a publish call until a receiver's application had the message.
func (f *testFleet) runTraffic(stream *traffic, duration time.Duration) (maxLatency time.Duration) {
	f.t.Helper()
	endsAt, nextAt := f.Now()+duration, f.Now()
	f.waitUntil(duration+settleTimeout, "the receivers have every message", func() bool {
		for ; nextAt <= f.Now() && nextAt < endsAt; nextAt += stream.interval {
			stream.sentAt = append(stream.sentAt, f.Now())
			f.startPublish(stream.gateway, stream.template)
		}
		isCaughtUp := true
		for _, name := range stream.receivers {
			if count := len(f.ListHandoffs(name)); count < len(stream.sentAt) {
				isCaughtUp, maxLatency = false, max(maxLatency, f.Now()-stream.sentAt[count]+pollInterval)
			}
		}
		return isCaughtUp && nextAt >= endsAt
	})
	return maxLatency
}

// startPublish publishes without waiting, and fails the test if the response is an error.
func (f *testFleet) startPublish(gateway string, template protocol.Publish) {
	publish := f.buildPublish(template)
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		relayrole.Engine{Engine: target}.Call(now, publish.Sender.Site(), &protocol.Request{Operation: publish}, func(response *protocol.Response) {
			if response.Err != nil {
				f.t.Errorf("t=%v: publish through %s: %v", f.Now(), gateway, response.Err)
			}
		})
	})
}

// requireIsolation requires that startFault adds at most isolationLimit to the latency of stream.
func (f *testFleet) requireIsolation(stream *traffic, duration time.Duration, startFault func()) {
	f.t.Helper()
	baseline := f.runTraffic(stream, time.Second)
	f.Schedule(500*time.Millisecond, startFault)
	latency := f.runTraffic(stream, duration)
	f.t.Logf("highest latency: %v without the fault, %v with it", baseline, latency)
	if latency > baseline+isolationLimit {
		f.t.Errorf("the fault added %v, expected at most %v", latency-baseline, isolationLimit)
	}
}
