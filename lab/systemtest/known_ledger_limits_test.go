package systemtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

// callsPerBurst is far more than the ledger's thread may serve between two heartbeats.
const callsPerBurst = 400

// findUnpacedBurst sends callsPerBurst calls and then a close through gateway, at one instant.
// The simulator charges no CPU time, so the result is an error if over half of the calls are served before the close.
func (f *testFleet) findUnpacedBurst(gateway string, buildOperation func(index int) protocol.Operation) error {
	ticket := f.mustCallGateway(gateway, &protocol.TicketQuery{}).Ticket
	isServed, servedCount, isClosed := make([]bool, callsPerBurst), 0, false
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		core := relayrole.Engine{Engine: target}
		for index := range callsPerBurst {
			request := &protocol.Request{Operation: buildOperation(index)}
			if request.RequiresTicket() {
				request.Ticket = ticket
			}
			core.Call(now, "s00", request, func(response *protocol.Response) {
				if response.Err != nil {
					f.t.Errorf("call %d: %v", index, response.Err)
				} else if !isServed[index] && !isClosed {
					isServed[index], servedCount = true, servedCount+1
				}
			})
		}
		core.Call(now, "s00", &protocol.Request{Operation: &protocol.CloseZone{Zone: "z00", Holder: "door"}}, func(response *protocol.Response) {
			if isClosed = true; response.Err != nil {
				f.t.Errorf("close: %v", response.Err)
			}
		})
	})
	f.waitUntil(settleTimeout, "the close is answered", func() bool { return isClosed })
	if servedCount > callsPerBurst/2 {
		return fmt.Errorf("the ledger served %d of %d calls before a close", servedCount, callsPerBurst)
	}
	return nil
}

// startBacklogFleet returns a fleet in which 280 messages wait for robot1, and the leader's name.
func startBacklogFleet(t *testing.T) (f *testFleet, leader string) {
	t.Parallel()
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}, discardsLog: true})
	f.injectFault(scenario.ActionKill, robot1)
	leader = f.findLeader("s00")
	f.publishBacklog(leader, 280)
	f.Run(time.Second)
	return f, leader
}

func TestCloseDoesNotWaitForTheReplaysOfSenderStreams(t *testing.T) {
	f, leader := startBacklogFleet(t)
	requireNoError(t, f.findUnpacedBurst(leader, func(int) protocol.Operation {
		return &protocol.StatusQuery{Watch: true, Sender: &protocol.SenderQuery{Sender: defaultSender, FirstSequence: 1}}
	}))
}

func TestCloseDoesNotWaitForTheMemberReportsOfAnotherGateway(t *testing.T) {
	f, leader := startBacklogFleet(t)
	requireNoError(t, f.findUnpacedBurst(excludeNames(f.listNodes("s00-gateway"), leader)[0], func(int) protocol.Operation {
		return &protocol.PendingQuery{Peer: "s00/" + robot1, Limit: 1}
	}))
}

func TestCloseDoesNotWaitForPublishesWithDistinctLongSelectors(t *testing.T) {
	t.Parallel()
	absentNames := strings.Repeat(strings.Repeat("x", 60)+",", 70)
	for _, priority := range []message.Priority{message.Normal, message.Safety} {
		f := startFleet(t, fleetOptions{discardsLog: true})
		requireNoError(t, f.findUnpacedBurst(f.findLeader("s00"), func(index int) protocol.Operation {
			return f.buildPublish(protocol.Publish{Priority: priority, To: fmt.Sprintf("name in (%sx%d,%s)", absentNames, index, robot1)})
		}))
	}
}

// The gate runs one read in a turn, so reads that pass it are answered at different times.
func TestShortListingsDoNotWaitForTheReadGate(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{discardsLog: true})
	leader := f.findLeader("s00")
	id := f.mustCallGateway(leader, f.buildPublish(protocol.Publish{To: "name=" + robot1})).Status.ID
	for _, query := range []protocol.Operation{&protocol.MembersQuery{Selector: "name=" + robot1}, &protocol.PeersQuery{ID: id}} {
		answerTimes, answerCount := map[time.Duration]bool{}, 0
		f.Enter(leader, func(now monotonic.Time, target *engine.Engine) {
			for range callsPerBurst {
				relayrole.Engine{Engine: target}.Call(now, "s00", &protocol.Request{Operation: query}, func(response *protocol.Response) {
					if answerTimes[f.Now()], answerCount = true, answerCount+1; response.Err != nil {
						t.Errorf("%T: %v", query, response.Err)
					}
				})
			}
		})
		f.waitUntil(settleTimeout, "all reads are answered", func() bool { return answerCount == callsPerBurst })
		if len(answerTimes) > 2 {
			t.Errorf("%d reads of type %T took %d turns, expected one for each round of heartbeats", callsPerBurst, query, len(answerTimes))
		}
	}
}

func TestCloseDoesNotWaitForLabelChanges(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{discardsLog: true})
	batch := &protocol.EnrollBatch{Members: buildScanners(0, callsPerBurst)}
	f.mustCall("s00", protocol.Request{Operation: batch})
	requireNoError(t, f.findUnpacedBurst(f.findLeader("s00"), func(index int) protocol.Operation {
		return &protocol.SetLabels{Name: batch.Members[index].Name, Set: map[string]string{"shift": "night"}}
	}))
}

func TestCloseDoesNotWaitForEnrollments(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{discardsLog: true})
	members := buildScanners(0, callsPerBurst)
	requireNoError(t, f.findUnpacedBurst(f.findLeader("s00"), func(index int) protocol.Operation { return &members[index] }))
	f.Run(settleTimeout)
	for _, name := range []string{members[0].Name, members[callsPerBurst-1].Name} {
		f.mustCall("s00", protocol.Request{Operation: &protocol.SetLabels{Name: name, Set: map[string]string{"shift": "night"}}})
	}
}

func buildScanners(firstNumber, count int) (members []protocol.Enroll) {
	for number := firstNumber; number < firstNumber+count; number++ {
		member := protocol.Enroll{Name: fmt.Sprint("scanner-", number), Class: "scanner", Role: identity.Leaf}
		member.PublicKey = identity.PublicKey(message.ComputeDigest([]byte(member.Name)))
		members = append(members, member)
	}
	return members
}

func TestSiteEnrollsTwentyThousandMembers(t *testing.T) {
	t.Parallel()
	const memberCount, batchSize = 20_000, 4000
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1}"}, discardsLog: true})
	var symptom error
	for enrolledCount := 0; enrolledCount < memberCount && symptom == nil; enrolledCount += batchSize {
		err := f.callLedger("s00", protocol.Request{Operation: &protocol.EnrollBatch{Members: buildScanners(enrolledCount, batchSize)}}).Err
		if err != nil && err.Code != protocol.NoCapacity {
			t.Fatal(err)
		} else if err != nil {
			symptom = fmt.Errorf("after %d members: %w", enrolledCount, err)
		}
	}
	knownbug.ExpectFailure(t, "limits-04", symptom)
}

func TestMessagesToACutOffSiteLeaveMemoryForLocalOnes(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "limits-12", func(isCutOff bool) error {
		f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}, limits: protocol.Limits{MaxMessageMemoryBytes: 256 << 10}, discardsLog: true})
		if isCutOff {
			f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		}
		f.Run(5 * time.Second)
		publish := func(template protocol.Publish) *protocol.Response {
			template.Priority, template.Size, template.Retention = message.Normal, 8, time.Hour
			response := f.callLedger("s00", protocol.Request{Operation: f.buildPublish(template)})
			if response.Err != nil && response.Err.Code != protocol.NoCapacity {
				t.Fatal(response.Err)
			}
			return response
		}
		var ids []message.ID
		for range 600 {
			if status := publish(protocol.Publish{Sender: "s00/remote", To: "site=s01,zone=z00"}).Status; status != nil {
				ids = append(ids, status.ID)
			}
			f.Run(50 * time.Millisecond)
		}
		f.SetFilter(nil)
		f.waitUntilComplete(time.Minute, ids...)
		f.Run(30 * time.Second)
		for range 20 {
			if err := publish(protocol.Publish{}).Err; err != nil {
				return fmt.Errorf("all %d messages to s01 are complete, and a local publish fails: %w", len(ids), err)
			}
		}
		return nil
	})
}

func TestRollingCrashesOfBorrowedVotersDelayNoExpiry(t *testing.T) {
	t.Parallel()
	const retention, maxLateness = 130 * time.Second, 35 * time.Second
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 1}", "{gateway: 3}"}, discardsLog: true})
	f.injectFault(scenario.ActionKill, robot1)
	id := f.publishMessage(protocol.Publish{Priority: message.Normal, Retention: retention})
	expiresAt := f.Now() + retention
	getHealth := func() *protocol.Health {
		return f.mustCall("s00", protocol.Request{Operation: &protocol.HealthQuery{}}).Health
	}
	for f.Now() < expiresAt-30*time.Second {
		f.Run(20 * time.Second)
		health := getHealth()
		var names []string
		for _, voter := range health.Voters {
			names = append(names, voter.Name)
		}
		for _, name := range append(excludeNames(names, health.Leader), health.Leader) {
			f.injectFault(scenario.ActionKill, name)()
			f.Run(time.Second)
			f.waitUntil(settleTimeout, "all voters are active", func() bool {
				return !slices.ContainsFunc(getHealth().Voters, func(voter protocol.VoterHealth) bool { return !voter.Reachable || voter.Recovering })
			})
		}
	}
	f.Run(expiresAt + maxLateness - f.Now())
	if f.getStatus(id).Outcome == protocol.OutcomePending {
		t.Fatalf("%s is pending %v after its retention", id, maxLateness)
	}
}

func TestPositionReportOfTwoMebibytesIsAccepted(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1}"}, discardsLog: true})
	batch, report := &protocol.EnrollBatch{Members: buildScanners(0, 5000)}, &protocol.SetPositions{Positions: map[string][]string{}}
	f.mustCall("s00", protocol.Request{Operation: batch})
	var zones []string
	for index := range 12 {
		zones = append(zones, fmt.Sprint("cold-storage-mezzanine-aisle-", index))
	}
	f.mustCall("s00", protocol.Request{Operation: &protocol.DeclareZones{Zones: zones}})
	for _, member := range batch.Members {
		report.Positions[member.Name] = zones
	}
	var symptom error
	if err := f.callLedger("s00", protocol.Request{Operation: report}).Err; err != nil && err.Code != protocol.TooLarge {
		t.Fatal(err)
	} else if err != nil {
		symptom = err
	}
	knownbug.ExpectFailure(t, "large-report", symptom)
}
