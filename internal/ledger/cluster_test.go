package ledger

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// testCluster runs the replicas of site s00 in virtual time. Messages and jobs take one step.
type testCluster struct {
	t       *testing.T
	now     monotonic.Time
	random  *rand.ChaCha8
	rosters []*roster.Roster
	limits  protocol.Limits
	nodes   []*testNode
	// historyCounter is that of the fleet directory.
	historyCounter history.Number
	// connected has the members that a relay reports to the leader once a second.
	connected memberset.Set
	// silent has the robots whose polls no relay reports, so that their leases are suspended.
	silent memberset.Set
}

const stepDuration = time.Millisecond

// testNode is the Host of one replica. Each node's monotonic clock has another origin.
type testNode struct {
	// birthTime, unless 0, is that of every file of disk.
	birthTime     int64
	cluster       *testCluster
	name          string
	replica       *Replica
	disk          *store.MemFS
	origin        time.Duration
	wallOffset    time.Duration
	isIsolated    bool
	isDiskStalled bool
	losesHoldings bool
	events        []func()
	deadline      monotonic.Time
	payloads      map[message.Digest]int
	warnings      bytes.Buffer
}

// newTestCluster returns a cluster whose positions do not lapse.
func newTestCluster(t *testing.T, limits protocol.Limits) *testCluster {
	return startTestCluster(t, limits, roster.Settings{RobotClasses: []string{"robot"}, History: limits.History, PositionsNeverLapse: true})
}

// startTestCluster returns a cluster with genesis settings. If those are zero, the ledger takes them from limits.
func startTestCluster(t *testing.T, limits protocol.Limits, settings roster.Settings) *testCluster {
	c := &testCluster{
		t: t, now: 1, random: rand.NewChaCha8([32]byte{}), limits: limits,
		rosters: []*roster.Roster{ledgertest.NewTestRoster("s00", 4), ledgertest.NewTestRoster("s01", 4)},
	}
	c.rosters[0].Settings = settings
	for _, name := range c.rosters[0].ListVoterNames(nil) {
		c.addNode(name)
	}
	c.startSite()
	for _, robot := range ledgertest.AllRobots {
		c.mustCall(&protocol.Request{Operation: &protocol.Register{Member: robot, Nonce: 1, Capabilities: presentCapabilities}})
	}
	c.runFor(core.WitnessTimeout)
	return c
}

func (c *testCluster) addNode(name string) *testNode {
	node := &testNode{cluster: c, name: name, disk: store.NewMemFS()}
	c.nodes = append(c.nodes, node)
	node.startReplica()
	return node
}

func (n *testNode) getTime() monotonic.Time { return n.cluster.now.Add(n.origin) }

func (n *testNode) startReplica() {
	c := n.cluster
	n.origin, n.events, n.deadline, n.payloads = time.Duration(c.random.Uint64()>>16), nil, 0, map[message.Digest]int{}
	var err error
	n.replica, err = OpenReplica(n.getTime(), ReplicaConfig{
		Site: "s00", Self: n.name, Rosters: c.rosters, FS: n.getFiles(), Random: c.random, Limits: c.limits, Host: n,
		WallTime: func() time.Time { return time.Unix(1_800_000_000, int64(c.now)).Add(n.wallOffset) },
		Submit:   n.submitJob, ChecksInvariants: true,
		Logger: slog.New(slog.NewTextHandler(&n.warnings, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	if err != nil {
		c.t.Fatal(err)
	}
}

func (n *testNode) submitJob(submittedJob job.Job) {
	n.events = append(n.events, func() {
		if n.isDiskStalled {
			n.submitJob(submittedJob)
			return
		}
		submittedJob.Run()
		submittedJob.Finish(n.getTime())
	})
}

// cutPower cuts the node's power.
func (n *testNode) cutPower() { n.replica, n.disk = nil, n.disk.Crash(nil) }

func (n *testNode) SendToVoter(name string, _ bool, data []byte) {
	if n.losesHoldings && data[0] == protocol.HoldingsMessage {
		return
	}
	for _, peer := range n.cluster.nodes {
		if peer.name == name && peer.replica != nil && !peer.isIsolated && !n.isIsolated {
			data = bytes.Clone(data)
			peer.events = append(peer.events, func() {
				if err := peer.replica.HandleMessage(peer.getTime(), n.name, data); err != nil {
					n.cluster.t.Fatal(err)
				}
			})
		}
	}
}

func (n *testNode) RetainPayload(digest message.Digest, _ uint32, _ []byte) { n.payloads[digest]++ }
func (n *testNode) ReleasePayload(digest message.Digest)                    { n.payloads[digest]-- }
func (n *testNode) SyncPayloads(done func(monotonic.Time, error))           { done(n.getTime(), nil) }
func (*testNode) HandleFeedChange(string)                                   {}

// CallLedger acts as if every other site were cut off.
func (n *testNode) CallLedger(_ monotonic.Time, site string, request *protocol.Request, respond func(monotonic.Time, *protocol.Response)) func() {
	if site != "s00" {
		return func() {}
	}
	return n.callOwnLedger(request, func(response *protocol.Response) { respond(n.getTime(), response) })
}

// runStep advances only the replicas that have an event or a deadline, as an engine does.
func (c *testCluster) runStep() {
	c.now = c.now.Add(stepDuration)
	if time.Duration(c.now)%gossipInterval < stepDuration {
		c.gossipRoster()
	}
	for _, node := range c.nodes {
		if c.connected != nil && time.Duration(c.now)%time.Second < stepDuration && node.replica != nil && node.replica.IsLeader() {
			node.replica.ObservePresence(node.getTime(), Presence{Connected: c.connected})
		}
		if node.replica != nil && node.replica.leadership != nil {
			for _, robot := range ledgertest.AllRobots {
				if !c.silent.Contains(robot) {
					node.replica.leadership.locks.editKey(robot).heardAt = node.getTime()
				}
			}
		}
		if events := node.events; node.replica != nil && (len(events) > 0 || node.getTime() >= node.deadline) {
			node.events = nil
			for _, event := range events {
				event()
			}
			node.deadline = node.replica.Advance(node.getTime())
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / stepDuration {
		c.runStep()
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := c.now.Add(2 * time.Minute); !condition(); c.runStep() {
		if c.now > deadline {
			c.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (c *testCluster) waitForLeader() *testNode {
	c.t.Helper()
	position := -1
	c.waitUntil("a leader serves", func() bool {
		position = slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.replica != nil && !n.isIsolated && n.replica.IsLeader() })
		return position >= 0
	})
	return c.nodes[position]
}

// responseLog collects the responses to one request.
type responseLog struct {
	responses []*protocol.Response
	cancel    func()
}

func (l *responseLog) getLast() *protocol.Response {
	if len(l.responses) == 0 {
		return &protocol.Response{}
	}
	return l.responses[len(l.responses)-1]
}

// submitRequest gives a new ticket to a request that needs one and has none.
func (n *testNode) submitRequest(request *protocol.Request) *responseLog {
	if request.RequiresTicket() && request.Ticket.IsZero() {
		request = new(*request)
		request.Ticket = n.replica.state.IssueTicket(n.replica.clock.GetUpper(n.getTime()))
	}
	log := &responseLog{}
	log.cancel = n.replica.Submit(n.getTime(), request, func(response *protocol.Response) { log.responses = append(log.responses, response) })
	n.deadline = 0
	return log
}

// callLeader submits request to the leader and waits for the first response.
func (c *testCluster) callLeader(request *protocol.Request) *responseLog {
	c.t.Helper()
	log := c.waitForLeader().submitRequest(request)
	c.waitUntil("the request is answered", func() bool { return len(log.responses) > 0 })
	return log
}

func (c *testCluster) mustCall(request *protocol.Request) *protocol.Response {
	c.t.Helper()
	response := c.callLeader(request).getLast()
	if response.Err != nil {
		c.t.Fatalf("request failed: %v", response.Err)
	}
	return response
}

func (c *testCluster) getHealth() *protocol.Health {
	return c.mustCall(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health
}
