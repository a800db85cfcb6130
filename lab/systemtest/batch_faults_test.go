package systemtest

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/scenario"
	"github.com/kernwick/kernwick/lab/sim"
)

const (
	undecodableType = "application/undecodable"
	// backlogAge makes a relay treat a message as a backlog.
	backlogAge = 6 * time.Second
)

// mixedBacklog has the messages that a paused robot1 and robot2 have missed. The application of robot2 is manual.
type mixedBacklog struct {
	*testFleet
	ids       []message.ID
	templates map[message.ID]protocol.Publish
}

// startMixedBacklog returns at a random instant of the catch-up. Some messages expire during it, and some are refused.
func startMixedBacklog(t *testing.T) mixedBacklog {
	const messageCount = 900
	f := mixedBacklog{templates: map[message.ID]protocol.Publish{}}
	f.testFleet = startFleet(t, fleetOptions{robotClass: fastRobotClass, discardsLog: true, manualApplications: []string{robot2}, configure: func(config *engine.Config, _ *fleet.Authority) {
		config.FindDecoder = func(contentType string) func(*message.Header, io.Reader) error {
			if contentType != undecodableType {
				return nil
			}
			return func(*message.Header, io.Reader) error { return errors.New("the payload is undecodable") }
		}
	}})
	f.Run(4 * time.Second)
	random := rand.New(rand.NewPCG(*fleetSeed, uint64(message.ComputeDigest([]byte(t.Name()))[0])))
	resume := f.injectFault(scenario.ActionPause, robot1, robot2)
	resumesAt := f.Now() + 3*backlogAge
	for range messageCount {
		template := protocol.Publish{
			Sender: []message.Sender{defaultSender, "s00/second"}[random.IntN(2)], Priority: message.Normal, Size: 1 + random.Uint32N(2048),
		}
		switch random.IntN(60) {
		case 0:
			template.ContentType = undecodableType
		case 1:
			template.MinFormat = message.FormatV2
		case 2:
			template.Size = 20_000
		case 3:
			template.Priority = message.Safety
		case 4, 5, 6, 7:
			template.Retention = resumesAt - f.Now() + time.Duration(random.IntN(1500))*time.Millisecond
		}
		id := f.publishMessage(template)
		f.ids, f.templates[id] = append(f.ids, id), template
	}
	f.Run(resumesAt - f.Now())
	resume()
	f.Run(time.Duration(200+random.IntN(600)) * time.Millisecond)
	if count := len(f.ListHandoffs(robot1)); count > messageCount*9/10 {
		t.Fatalf("the robot has %d of %d messages before the fault, expected a catch-up in progress", count, messageCount)
	}
	return f
}

// requireDurableReceipts checks P1 for robot2, which has lost power.
func (f mixedBacklog) requireDurableReceipts() {
	f.t.Helper()
	audit, err := cluster.AuditFiles(f.GetDisk(robot2))
	requireNoError(f.t, err)
	durableDigests := map[string]string{}
	for _, record := range audit.Records {
		durableDigests[record.ID] = record.SHA256
	}
	for _, id := range f.ids {
		if f.getPeer(id, robot2).State == protocol.PeerDelivered && durableDigests[id.String()] != f.digests[id.String()].String() {
			f.t.Fatalf("%s is delivered to %s, and not on its disk", id, robot2)
		}
	}
}

// requireOutcomes checks P4 for robot1, and that each status agrees with what its application has got.
func (f mixedBacklog) requireOutcomes() {
	f.t.Helper()
	for _, id := range f.ids {
		f.waitUntilSettled(id)
	}
	f.Run(time.Second)
	lastSequences, handedIDs := map[message.Sender]uint64{}, map[string]bool{}
	for _, handoff := range f.ListHandoffs(robot1) {
		if expected := lastSequences[handoff.Sender] + 1; handoff.FirstSequence != expected {
			f.t.Fatalf("the application has got %+v, expected sequence %d", handoff, expected)
		}
		if lastSequences[handoff.Sender] = handoff.LastSequence; !handoff.IsGap {
			f.checkDigest(robot1, handoff.ID, handoff.SHA256)
			handedIDs[handoff.ID] = true
		}
	}
	for _, id := range f.ids {
		peer, template, isHanded := f.getPeer(id, robot1), f.templates[id], handedIDs[id.String()]
		isValid := isHanded && peer.State == protocol.PeerDelivered
		if template.ContentType == undecodableType || template.MinFormat == message.FormatV2 {
			isValid = !isHanded && peer.Reason == protocol.ReasonVersion
		} else if template.Retention != 0 {
			isValid = isValid || peer.Reason == protocol.ReasonExpired
		}
		if !isValid || id.Serial.Sequence > lastSequences[id.Sender] {
			f.t.Fatalf("%s of %+v is %+v, and isHanded is %t", id, template, peer, isHanded)
		}
	}
}

func TestFaultDuringABatchedCatchUpKeepsReceiptsAndOrder(t *testing.T) {
	t.Parallel()
	interrupt := func(action scenario.Action, duration time.Duration, selectNode func(mixedBacklog) string) func(mixedBacklog) {
		return func(f mixedBacklog) {
			undo := f.injectFault(action, selectNode(f))
			f.Run(duration)
			undo()
		}
	}
	selectRobot := func(mixedBacklog) string { return robot1 }
	selectRelay := func(f mixedBacklog) string { return cmp.Or(f.GetHealth(robot1).Primary, f.findLeader("s00")) }
	for name, runFault := range map[string]func(mixedBacklog){
		"killed relay": interrupt(scenario.ActionKill, 2*time.Second, selectRelay),
		"paused relay": interrupt(scenario.ActionPause, 500*time.Millisecond, selectRelay),
		"radio outage": interrupt(scenario.ActionIsolate, 700*time.Millisecond, selectRobot),
		"killed robot": interrupt(scenario.ActionKill, 0, selectRobot),
		"full disk":    interrupt(scenario.ActionDiskFull, time.Second, selectRobot),
		"failing sync": interrupt(sim.ActionFailSync, time.Second, selectRobot),
		"stalled disk": func(f mixedBacklog) { f.StallDisk(robot1, 3*time.Second) },
		"power loss": func(f mixedBacklog) {
			restart := f.cutPower(robot2)
			f.Run(200 * time.Millisecond)
			f.requireDurableReceipts()
			restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startMixedBacklog(t)
			runFault(f)
			f.requireOutcomes()
		})
	}
}

// The link already holds bulk chunks of the closure's sender when another sender's transfer takes its whole rate for 4 s.
func TestClosureBehindBulkChunksDoesNotWaitForAnotherTransfer(t *testing.T) {
	t.Parallel()
	const target, limit = "name=" + robot1, 1500 * time.Millisecond
	startBatches := func(f *testFleet) {
		resume := f.injectFault(scenario.ActionPause, robot1)
		f.publishMany(100, protocol.Publish{To: target, Priority: message.Normal, Size: 5000})
		f.Run(backlogAge)
		resume()
	}
	startPatch := func(f *testFleet) {
		f.publishMessage(protocol.Publish{To: target, Priority: message.Bulk, Size: 500_000})
	}
	for name, startBulkChunks := range map[string]func(*testFleet){"batches": startBatches, "patch": startPatch} {
		for _, priority := range []message.Priority{message.Safety, message.Normal} {
			t.Run(name+" beside "+priority.String(), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{robotClass: fastRobotClass, discardsLog: true})
				f.Run(4 * time.Second)
				startBulkChunks(f)
				f.Run(250 * time.Millisecond)
				f.publishMessage(protocol.Publish{To: target, Sender: "s00/maps", Priority: priority, Size: 4 << 20})
				f.Run(100 * time.Millisecond)
				f.requireConfirmedWithin(limit, protocol.Publish{To: target})
			})
		}
	}
}

// The batch of v3 is sent at some instant of the range, so v4 withdraws that version before, while or after it is in flight.
func TestBatchedCatchUpSkipsWithdrawnVersions(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 60 * time.Millisecond {
		f := newArtifactFleet(startFleet(t, fleetOptions{robotClass: fastRobotClass, discardsLog: true}))
		f.putVersions(6000, "v1", "v2", "v3", "v4")
		f.assignVersion("all", "v1", allRobots)
		f.waitUntilCurrent(settleTimeout, "v1", robot1)
		resume := f.injectFault(scenario.ActionPause, robot1)
		for _, version := range []string{"v2", "v3"} {
			f.assignVersion("all", version, allRobots)
			f.waitUntilCurrent(settleTimeout, version, robot2)
		}
		f.Run(backlogAge)
		resume()
		f.Run(delay)
		f.assignVersion("all", "v4", allRobots)
		f.waitUntilCurrent(isolationLimit, "v4", robot1)
		expected := "v1 v4"
		if messages := slices.DeleteFunc(f.ListHandoffs(robot1), func(handoff *checker.Handoff) bool { return handoff.IsGap }); len(messages) > 2 {
			expected = "v1 v3 v4"
		}
		f.requireHandedVersions(expected, robot1)
	}
}
