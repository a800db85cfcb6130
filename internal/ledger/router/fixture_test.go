package router

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/directory"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const testSite, testVoterCount = "s00", 3

// fixture is the router of a gateway that does not vote. The test plays the voters and a relay, over real links in virtual time.
type fixture struct {
	t          *testing.T
	now        monotonic.Time
	router     *Router
	roster     *roster.Roster
	nodes      []*scriptedNode
	voters     []*scriptedNode
	own, relay *scriptedNode
}

// scriptedNode records the envelopes that it receives, or passes every event to router if that is set.
type scriptedNode struct {
	link.Handler
	roster.Member
	credentials *identity.Credentials
	endpoint    *link.Endpoint
	router      *Router
	envelopes   map[wire.Type][]wire.Envelope
	isCutOff    bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: monotonic.Time(time.Hour), roster: &roster.Roster{Site: testSite, Version: 1}}
	for index := range memberset.Index(testVoterCount) {
		f.voters, f.roster.Voters = append(f.voters, f.addNode(identity.Gateway)), append(f.roster.Voters, roster.Voter{Site: testSite, Index: index})
	}
	f.own, f.relay = f.addNode(identity.Gateway), f.addNode(identity.Relay)
	self, logger := &f.own.credentials.Certificate, slog.New(slog.DiscardHandler)
	rosters, err := directory.Open(self, []*roster.Roster{f.roster}, store.Config{FS: store.NewMemFS(), Submit: func(job.Job) {}, Logger: logger})
	f.requireSuccess(err)
	payloads, err := payload.OpenStore(f.now, payload.StoreConfig{FS: store.NewMemFS(), Submit: func(job.Job) {}, Logger: logger})
	f.requireSuccess(err)
	f.router, err = New(f.now, Config{
		Self: self, Pool: dial.NewPool(f.own.endpoint), Directory: rosters, Payloads: transfer.New(transfer.Config{Site: testSite, Store: payloads}),
		FS: store.NewMemFS(), Random: rand.NewChaCha8([32]byte{}), Logger: logger,
	})
	f.requireSuccess(err)
	f.own.router = f.router
	for _, other := range append([]*scriptedNode{f.relay}, f.voters...) {
		other.endpoint.Connect(f.now, f.own.Name, f.own.Address)
	}
	f.runFor(100 * time.Millisecond)
	return f
}

func (f *fixture) addNode(role identity.Role) *scriptedNode {
	index, authority := len(f.nodes), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	credentials := &identity.Credentials{Authority: authority.Public().(ed25519.PublicKey), PrivateKey: [32]byte{1: byte(index)}}
	key, err := ecdh.X25519().NewPrivateKey(credentials.PrivateKey[:])
	f.requireSuccess(err)
	added := &scriptedNode{credentials: credentials, envelopes: map[wire.Type][]wire.Envelope{}, Member: roster.Member{
		Name: fmt.Sprint("s00-node-", index), Role: role, PublicKey: identity.PublicKey(key.PublicKey().Bytes()),
		Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(index+1)),
	}}
	credentials.Certificate = identity.Certificate{Name: added.Name, Site: testSite, Index: memberset.Index(index), Role: role, PublicKey: added.PublicKey, NotAfter: 1 << 32}
	credentials.Certificate.Sign(authority)
	added.endpoint = link.NewEndpoint(f.now, link.Config{
		Credentials: credentials, Capabilities: identity.Capabilities{MaxFormat: 2, BufferBytes: 16 << 20, BytesPerSecond: 100 << 20},
		Random: rand.NewChaCha8(credentials.PrivateKey), WallTime: func() time.Time { return time.Unix(0, 0) }, Handler: added,
	})
	added.endpoint.AcceptLinks()
	f.nodes, f.roster.Members = append(f.nodes, added), append(f.roster.Members, added.Member)
	return added
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		f.now = f.now.Add(time.Millisecond)
		f.router.Tick(f.now)
		f.router.Advance(f.now)
		for _, sender := range f.nodes {
			datagrams, _ := sender.endpoint.Flush(f.now)
			for _, sent := range datagrams {
				if receiver := f.nodes[sent.Address.Port()-1]; !sender.isCutOff && !receiver.isCutOff {
					receiver.endpoint.HandleDatagram(f.now, datagram.Datagram{Address: sender.Address, Data: sent.Data})
				}
			}
		}
	}
}

func (f *fixture) exchangeMessages() { f.runFor(5 * time.Millisecond) }

func (f *fixture) sendMessage(from *scriptedNode, parts ...[]byte) {
	from.endpoint.Find(f.own.Name).Send(link.Control, parts...)
	f.exchangeMessages()
}

func (f *fixture) announceLeader(voter *scriptedNode, term uint64) {
	f.sendMessage(voter, wire.Leadership{Site: testSite, Term: term, IsLeader: true}.Append(nil))
}

func (f *fixture) sendReply(from *scriptedNode, callID uint64, response protocol.Response) {
	f.sendMessage(from, wire.Envelope{Call: callID}.AppendPrefix(nil, wire.TypeReply), protocol.EncodeResponse(&response))
}

// startedCall collects the responses to a call of the router.
type startedCall struct {
	responses []*protocol.Response
	cancel    func()
}

func (f *fixture) startCall(operation protocol.Operation) *startedCall {
	started := &startedCall{}
	started.cancel = f.router.Call(f.now, testSite, &protocol.Request{Operation: operation}, func(response *protocol.Response) {
		started.responses = append(started.responses, response)
	})
	f.exchangeMessages()
	return started
}

// requireCall removes and returns the oldest call that receiver has got.
func (f *fixture) requireCall(receiver *scriptedNode) (callID uint64, request *protocol.Request) {
	f.t.Helper()
	calls := receiver.envelopes[wire.TypeCall]
	if len(calls) == 0 {
		f.t.Fatalf("%s has received no call", receiver.Name)
	}
	receiver.envelopes[wire.TypeCall] = calls[1:]
	request, err := protocol.DecodeRequest(calls[0].Body)
	f.requireSuccess(err)
	return calls[0].Call, request
}

func (*scriptedNode) Authorize(*identity.Certificate) error { return nil }

func (n *scriptedNode) HandleUp(_ monotonic.Time, added *link.Link) {
	if n.router != nil {
		n.router.HandleUp(added)
	}
}

func (n *scriptedNode) HandleDown(now monotonic.Time, closed *link.Link) {
	if n.router != nil {
		n.router.HandleDown(now, closed)
	}
}

func (n *scriptedNode) HandleResponsiveness(now monotonic.Time, changed *link.Link) {
	if n.router != nil {
		n.router.HandleResponsiveness(now, changed)
	}
}

func (n *scriptedNode) HandleMessage(now monotonic.Time, from *link.Link, _ link.Class, data []byte) error {
	if n.router != nil {
		return n.router.HandleMessage(now, from, data)
	}
	return wire.Handle(append([]byte(nil), data...), wire.ReadEnvelope, func(envelope wire.Envelope) error {
		n.envelopes[wire.GetType(data)] = append(n.envelopes[wire.GetType(data)], envelope)
		return nil
	})
}
