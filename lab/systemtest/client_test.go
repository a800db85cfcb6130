package systemtest

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
)

const (
	defaultSender = message.Sender("s00/orders")
	firstRobots   = "site=s00,class=robot"
	// responsePollInterval lets a test inject a fault immediately after a response.
	responsePollInterval = 100 * time.Microsecond
)

// selectGateway returns a gateway without faults, of site if it has one.
func (f *testFleet) selectGateway(site string) string {
	f.t.Helper()
	candidates := f.listNodes(site + "-gateway")
	for _, other := range f.scenario.Sites {
		candidates = append(candidates, f.listNodes(other.Name+"-gateway")...)
	}
	index := slices.IndexFunc(candidates, func(name string) bool { return f.faultCounts[name] == 0 })
	if index < 0 {
		f.t.Fatal("every gateway has a fault")
	}
	return candidates[index]
}

// tryCall sends request through gateway. It returns nil, and cancels the request, if timeout passes without a response.
// A request that needs a ticket and has none gets a new one.
func (f *testFleet) tryCall(gateway, site string, request protocol.Request, timeout time.Duration) (response *protocol.Response) {
	if request.RequiresTicket() && request.Ticket.IsZero() {
		if response = f.tryCall(gateway, site, protocol.Request{Operation: &protocol.TicketQuery{}}, timeout); response == nil || response.Err != nil {
			return response
		}
		request.Ticket, response = response.Ticket, nil
	}
	cancel := func() {}
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		cancel = relayrole.Engine{Engine: target}.Call(now, site, &request, func(latestResponse *protocol.Response) { response = latestResponse })
	})
	for deadline := f.Now() + timeout; response == nil && f.Now() < deadline; {
		f.Run(responsePollInterval)
	}
	f.Enter(gateway, func(monotonic.Time, *engine.Engine) { cancel() })
	return response
}

// callLedger returns the response to request, which may be an error.
func (f *testFleet) callLedger(site string, request protocol.Request) *protocol.Response {
	f.t.Helper()
	gateway := f.selectGateway(site)
	response := f.tryCall(gateway, site, request, settleTimeout)
	if response == nil {
		f.t.Fatalf("t=%v: %s did not answer within %v", f.Now(), gateway, settleTimeout)
	}
	return response
}

func (f *testFleet) mustCall(site string, request protocol.Request) *protocol.Response {
	f.t.Helper()
	response := f.callLedger(site, request)
	if response.Err != nil {
		f.t.Fatalf("t=%v: request failed with code %v: %v", f.Now(), response.Err.Code, response.Err)
	}
	return response
}

func (f *testFleet) generatePayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = f.random.Read(payload) // Read never fails.
	return payload
}

// buildPublish completes template. The defaults are defaultSender, firstRobots, priority safety and 1 KiB of random bytes.
func (f *testFleet) buildPublish(template protocol.Publish) *protocol.Publish {
	template.Sender, template.To = cmp.Or(template.Sender, defaultSender), cmp.Or(template.To, firstRobots)
	if template.Payload == nil {
		template.Payload = f.generatePayload(int(cmp.Or(template.Size, 1024)))
	}
	template.Size, template.Digest = uint32(len(template.Payload)), message.ComputeDigest(template.Payload)
	return &template
}

func (f *testFleet) publishMessage(template protocol.Publish) message.ID {
	f.t.Helper()
	publish := f.buildPublish(template)
	id := f.mustCall(publish.Sender.Site(), protocol.Request{Operation: publish}).Status.ID
	f.digests[id.String()] = publish.Digest
	return id
}

func (f *testFleet) publishMany(count int, template protocol.Publish) (ids []message.ID) {
	f.t.Helper()
	for range count {
		ids = append(ids, f.publishMessage(template))
	}
	return ids
}

func (f *testFleet) requirePublishError(template protocol.Publish, expected protocol.Code) (detail string) {
	f.t.Helper()
	publish := f.buildPublish(template)
	err := f.callLedger(publish.Sender.Site(), protocol.Request{Operation: publish}).Err
	if err == nil || err.Code != expected {
		f.t.Fatalf("publish returned error %#v, expected code %v", err, expected)
	}
	return err.Detail
}

func (f *testFleet) getStatus(id message.ID) *protocol.Status {
	f.t.Helper()
	return f.mustCall(id.Sender.Site(), protocol.Request{Operation: &protocol.StatusQuery{ID: id}}).Status
}

func (f *testFleet) getPeer(id message.ID, name string) protocol.Peer {
	f.t.Helper()
	peers := f.mustCall(id.Sender.Site(), protocol.Request{Operation: &protocol.PeersQuery{ID: id}}).Peers.Peers
	index := slices.IndexFunc(peers, func(peer protocol.Peer) bool { return peer.Name == name })
	if index < 0 {
		f.t.Fatalf("%s is not a target of %s", name, id)
	}
	return peers[index]
}

func (f *testFleet) getMember(site, name string) protocol.Member {
	f.t.Helper()
	return f.mustCall(site, protocol.Request{Operation: &protocol.MembersQuery{Selector: "name=" + name}}).Members.Members[0]
}

func (f *testFleet) getClearance(id message.ID) *protocol.Clearance {
	f.t.Helper()
	return f.mustCall(id.Sender.Site(), protocol.Request{Operation: &protocol.ClearanceQuery{ID: id, Zone: "z00"}}).Clearance
}

func (f *testFleet) findLeader(site string) string {
	f.t.Helper()
	return f.mustCall(site, protocol.Request{Operation: &protocol.HealthQuery{}}).Health.Leader
}

func (f *testFleet) requirePeerState(id message.ID, name string, state protocol.PeerState, reason protocol.Reason) {
	f.t.Helper()
	if peer := f.getPeer(id, name); peer.State != state || peer.Reason != reason {
		f.t.Fatalf("t=%v: %s is %v %v for %s, expected %v %v", f.Now(), name, peer.State, peer.Reason, id, state, reason)
	}
}

func (f *testFleet) waitUntilDelivered(timeout time.Duration, id message.ID, names ...string) {
	f.t.Helper()
	for _, name := range names {
		timeout -= f.waitUntil(timeout, id.String()+" is delivered to "+name, func() bool { return f.getPeer(id, name).State == protocol.PeerDelivered })
	}
}

func (f *testFleet) waitUntilComplete(timeout time.Duration, ids ...message.ID) {
	f.t.Helper()
	for _, id := range ids {
		timeout -= f.waitUntil(timeout, id.String()+" is complete", func() bool { return f.getStatus(id).Outcome == protocol.OutcomeComplete })
	}
}

// waitUntilSettled returns the status once no target is pending.
func (f *testFleet) waitUntilSettled(id message.ID) (status *protocol.Status) {
	f.t.Helper()
	f.waitUntil(settleTimeout, id.String()+" has no pending target", func() bool {
		status = f.getStatus(id)
		return status.Targets.Pending == 0
	})
	return status
}

// requireConfirmedWithin publishes a message, and requires that it is complete within limit of the call.
func (f *testFleet) requireConfirmedWithin(limit time.Duration, template protocol.Publish) message.ID {
	f.t.Helper()
	deadline := f.Now() + limit
	id := f.publishMessage(template)
	f.waitUntilComplete(settleTimeout, id)
	if f.Now() > deadline {
		f.t.Errorf("%s was complete after %v, expected at most %v", id, f.Now()-deadline+limit, limit)
	}
	return id
}
