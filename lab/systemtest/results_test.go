package systemtest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

// reportResult returns once the result is durable on the node name, or with the inbox's error.
func (f *testFleet) reportResult(name string, result receipt.Result) (err error) {
	f.t.Helper()
	isDurable := false
	f.Enter(name, func(now monotonic.Time, node *engine.Engine) {
		err = node.Inbox().ReportResult(now, result, func() { isDurable = true })
	})
	f.waitUntil(settleTimeout, "the result of "+name+" is durable", func() bool { return isDurable || err != nil })
	return err
}

func (f *testFleet) waitForResult(name string, expected receipt.Result) {
	f.t.Helper()
	f.waitUntil(settleTimeout, "the ledger has the result of "+name, func() bool { return f.getPeer(expected.ID, name).Result != nil })
	if peer := f.getPeer(expected.ID, name); *peer.Result != (protocol.PeerResult{Code: expected.Code, Detail: expected.Detail}) || peer.State != protocol.PeerDelivered {
		f.t.Fatalf("%s is %v with the result %+v, expected delivered with %+v", name, peer.State, peer.Result, expected)
	}
}

func TestResultsOfEveryKindOfNodeReachTheSenderInAnotherSite(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3, relay: 3, robot: 12}"}, robotClass: fastRobotClass})
	id := f.publishMessage(protocol.Publish{To: "site=s01", Size: 100})
	f.waitUntilComplete(settleTimeout, id)
	names := f.listNodes("s01")
	getResult := func(index int) receipt.Result {
		return receipt.Result{ID: id, Code: fmt.Sprintf("E%d", index%3), Detail: strings.Repeat("é", receipt.MaxResultDetailLength/2)}
	}
	for index, name := range names[1:] {
		requireNoError(t, f.reportResult(name, getResult(index)))
	}
	for index, name := range names[1:] {
		f.waitForResult(name, getResult(index))
	}
	failed := f.mustCall("s00", protocol.Request{Operation: &protocol.PeersQuery{ID: id, FailedOnly: true}}).Peers.Peers
	if status := f.getStatus(id); status.ResultCount != len(names)-1 || len(failed) != len(names)-1 || status.Outcome != protocol.OutcomeComplete {
		t.Errorf("the message is %v with %d results, and %d are listed, expected complete with %d", status.Outcome, status.ResultCount, len(failed), len(names)-1)
	}
}

func TestResultSurvivesAnOutageACrashAndTheLossOfTheLeader(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
	result := receipt.Result{ID: f.publishMessage(protocol.Publish{Size: 100}), Code: "E17", Detail: "no room for the map"}
	f.waitUntilComplete(settleTimeout, result.ID)
	reconnect := f.injectFault(scenario.ActionIsolate, robot1)
	requireNoError(t, f.reportResult(robot1, result))
	f.cutPower(robot1)()
	f.Run(time.Second)
	f.injectFault(scenario.ActionKill, f.findLeader("s00"))
	reconnect()
	f.waitForResult(robot1, result)

	f.Run(time.Second)
	requireNoError(t, f.reportResult(robot1, receipt.Result{ID: result.ID, Code: "E18"}))
	f.Run(time.Second)
	f.waitForResult(robot1, result)
}

func TestResultsForACutOffSiteAreBoundedAndDelayNoOthers(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, robotClass: fastRobotClass})
	remote := f.publishMany(receipt.MaxUnacknowledgedResultCount+1, protocol.Publish{Sender: "s01/maps", To: "name=" + robot1, Size: 10})
	local := receipt.Result{ID: f.publishMessage(protocol.Publish{Size: 10}), Code: "local"}
	f.waitUntilComplete(time.Minute, append([]message.ID{local.ID}, remote...)...)
	reconnect := f.injectFault(scenario.ActionPartitionSite, f.listNodes("s01")...)
	for index, id := range remote {
		if index == 100 {
			requireNoError(t, f.reportResult(robot1, local))
			f.waitForResult(robot1, local)
			f.Run(time.Second)
		}
		err := f.reportResult(robot1, receipt.Result{ID: id, Code: "remote"})
		if isExcess := index == receipt.MaxUnacknowledgedResultCount; errors.Is(err, inbox.ErrTooManyResults) != isExcess || err != nil && !isExcess {
			t.Fatalf("result %d has the error %v", index, err)
		}
	}
	reconnect()
	f.Run(settleTimeout)
	requireNoError(t, f.reportResult(robot1, receipt.Result{ID: remote[len(remote)-1], Code: "remote"}))
	for _, id := range remote {
		f.waitForResult(robot1, receipt.Result{ID: id, Code: "remote"})
	}
}

func TestResultOfAnArchivedMessageSurvivesARestoreFromABackup(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass, limits: smallCacheLimits})
	ids := f.publishMany(200, protocol.Publish{Priority: message.Normal, Size: 100})
	f.waitUntilComplete(time.Minute, ids...)
	result := receipt.Result{ID: ids[0], Code: "E17", Detail: "late"}
	requireNoError(t, f.reportResult(robot2, result))
	f.waitForResult(robot2, result)
	f.Run(time.Second)
	backup := f.writeBackup("s00")
	f.wipeVoters("s00")
	f.restoreBackup("s00", backup)
	f.waitForResult(robot2, result)
}

func TestResultNeedsADeliveredMessage(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
	other, own := f.publishMessage(protocol.Publish{To: "name=" + robot2}), f.publishMessage(protocol.Publish{})
	f.waitUntilComplete(settleTimeout, other, own)
	future := own
	future.Serial.Sequence++
	if err := f.reportResult(robot1, receipt.Result{ID: future, Code: "E1"}); !errors.Is(err, inbox.ErrNotStored) {
		t.Errorf("a result for a message that does not exist has the error %v", err)
	}
	// Once it has deleted them, the node cannot tell which earlier sequences have targeted it.
	f.waitUntil(settleTimeout, "the message is applied", func() bool { return f.getPeer(own, robot1).Applied })
	requireNoError(t, f.reportResult(robot1, receipt.Result{ID: other, Code: "E1"}))
	requireNoError(t, f.reportResult(robot1, receipt.Result{ID: own, Code: "E1"}))
	f.waitForResult(robot1, receipt.Result{ID: own, Code: "E1"})
	if count := f.getStatus(other).ResultCount; count != 0 {
		t.Errorf("a message has %d results of members that are no targets", count)
	}
}

func TestResultOfARefusedMachineIsNotThatOfTheBoundOne(t *testing.T) {
	t.Parallel()
	f := startFleetWithMachineIDs(t)
	id := f.publishMessage(protocol.Publish{Size: 100})
	f.waitUntilComplete(settleTimeout, id)
	resume := f.injectFault(scenario.ActionPause, robot1)
	cloneName := f.StartClone(robot1)
	f.Run(settleTimeout)
	requireNoError(t, f.reportResult(cloneName, receipt.Result{ID: id, Code: "COPY"}))
	f.Run(settleTimeout)
	if result := f.getPeer(id, robot1).Result; result != nil {
		t.Fatalf("%s has the result %+v of the refused machine", robot1, result)
	}
	f.injectFault(scenario.ActionKill, cloneName)
	resume()
	requireNoError(t, f.reportResult(robot1, receipt.Result{ID: id, Code: "ORIGINAL"}))
	f.waitForResult(robot1, receipt.Result{ID: id, Code: "ORIGINAL"})
}
