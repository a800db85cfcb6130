package relayrole_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// faultyPeer has valid credentials, and ignores what it receives.
type faultyPeer struct {
	endpoint *link.Endpoint
	address  netip.AddrPort
}

func (faultyPeer) Authorize(*identity.Certificate) error                              { return nil }
func (faultyPeer) HandleUp(monotonic.Time, *link.Link)                                {}
func (faultyPeer) HandleDown(monotonic.Time, *link.Link)                              {}
func (faultyPeer) HandleResponsiveness(monotonic.Time, *link.Link)                    {}
func (faultyPeer) HandleMessage(monotonic.Time, *link.Link, link.Class, []byte) error { return nil }
func (faultyPeer) HandleNote(monotonic.Time, *link.Link, []byte) error                { return nil }
func (faultyPeer) HandleChunk(monotonic.Time, *link.Link, uint64, uint64, []byte)     {}
func (faultyPeer) Produce(monotonic.Time, *link.Link, link.Class) bool                { return false }

// faultySite is a gateway of site s01, with a faulty robot, relay and remote gateway, on an in-memory network.
type faultySite struct {
	gateway relayrole.Engine
	peers   []faultyPeer
	now     monotonic.Time
}

func getNodeAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+index))
}

// startFaultySite uses the sites and the member index of the wire format's golden messages.
func startFaultySite(t *testing.T, random *rand.ChaCha8) *faultySite {
	capabilities := identity.Capabilities{MaxFormat: message.FormatV2, BytesPerSecond: 125_000_000, BufferBytes: 16 << 20, DatagramBytes: 1400}
	sites := []fleet.Site{{Name: "s01"}, {Name: "s00"}}
	for index, role := range []identity.Role{identity.Gateway, identity.Relay, identity.Leaf, identity.Leaf, identity.Gateway} {
		node := fleet.Node{Name: fmt.Sprint("node", index), Class: "robot", Role: role, Capabilities: capabilities}
		if role != identity.Leaf {
			node.Address = getNodeAddress(index)
		}
		sites[index/4].Nodes = append(sites[index/4].Nodes, node)
	}
	generated, err := fleet.Generate(&fleet.Spec{Sites: sites}, random)
	storetest.Require(t, err)
	s := &faultySite{now: 1}
	for i := range generated.Members {
		node := generated.Configure(&generated.Members[i])
		index := int(node.Credentials.Certificate.Name[len("node")] - '0')
		if index == 0 {
			s.gateway, err = relayrole.NewEngine(s.now, engine.Config{
				Credentials: &node.Credentials, Capabilities: capabilities, Rosters: node.Rosters, FS: store.NewMemFS(), Random: random, WallTime: time.Now,
			})
			storetest.Require(t, err)
			start := &protocol.Request{Operation: &protocol.BeginHistory{Request: charter.Request{Kind: charter.Start}}}
			s.gateway.Call(s.now, "s01", start, func(response *protocol.Response) {
				if response.Err != nil {
					t.Fatal(response.Err)
				}
			})
			continue
		}
		endpoint := link.NewEndpoint(s.now, link.Config{
			Credentials: &node.Credentials, Capabilities: capabilities, Random: random, WallTime: time.Now, Handler: faultyPeer{},
		})
		endpoint.AcceptLinks()
		endpoint.Connect(s.now, "node0", getNodeAddress(0))
		s.peers = append(s.peers, faultyPeer{endpoint: endpoint, address: getNodeAddress(index)})
	}
	return s
}

func (s *faultySite) exchangeDatagrams() {
	s.now = s.now.Add(10 * time.Millisecond)
	output := s.gateway.Advance(s.now)
	for _, sent := range output.Datagrams {
		for _, peer := range s.peers {
			if peer.address == sent.Address {
				peer.endpoint.HandleDatagram(s.now, datagram.Datagram{Address: getNodeAddress(0), Data: sent.Data})
			}
		}
	}
	for _, work := range output.Jobs {
		work.Run()
		work.Finish(s.now)
	}
	for _, peer := range s.peers {
		datagrams, _ := peer.endpoint.Flush(s.now)
		for _, sent := range datagrams {
			s.gateway.HandleDatagram(s.now, datagram.Datagram{Address: peer.address, Data: sent.Data})
		}
	}
}

// readGoldenMessages returns the messages that a device sends, and those between relays.
func readGoldenMessages(t *testing.T) (deviceMessages, relayMessages [][]byte) {
	text, err := os.ReadFile("../../model/wire/testdata/golden.txt")
	storetest.Require(t, err)
	for line := range strings.Lines(string(text)) {
		data, err := hex.DecodeString(strings.Fields(line)[1])
		storetest.Require(t, err)
		if messageType := wire.GetType(data); messageType >= wire.TypeSubscribe {
			relayMessages = append(relayMessages, data)
		} else if slices.Contains([]wire.Type{wire.TypeAttach, wire.TypeDetach, wire.TypeWant, wire.TypeReceipt, wire.TypeRegister}, messageType) {
			deviceMessages = append(deviceMessages, data)
		}
	}
	return deviceMessages, relayMessages
}

// listFeedMessages returns a feed with one message for the robot, from its start to the purge, and the robot's request for the payload.
func listFeedMessages() (want []byte, feedMessages [][]byte) {
	key, id := wire.FeedKey{Site: "s01", Origin: "s00"}, message.ID{Sender: "s00/closures", Serial: message.Serial{Epoch: 300, Sequence: 43}}
	feedMessages = [][]byte{(&wire.Reset{Key: key, Base: feed.Base{Epoch: 300}}).Append(nil)}
	for _, record := range []*feed.Record{
		{Position: 1, Header: feed.NewHeader(&message.Header{ID: id, Size: 100}), Audience: &feed.Audience{Targets: memberset.Of(0, 2, 3)}},
		{Position: 2, Kind: feed.Expire, Reference: 1},
		{Position: 3, Kind: feed.Purge, Reference: 2},
	} {
		records := wire.Records{Key: key, From: wire.Watermark{Epoch: 300, Head: record.Position - 1}, Records: []wire.PushedRecord{{Record: record}}}
		feedMessages = append(feedMessages, records.Append(nil))
	}
	return (&wire.Want{Transfer: 1, ID: id, Ranges: []wire.ByteRange{{End: 100}}}).Append(nil), feedMessages
}

func TestMutatedMessagesOfAuthenticatedPeersCrashNothing(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const seedCount, roundCount = 60, 500
	deviceMessages, relayMessages := readGoldenMessages(t)
	want, feedMessages := listFeedMessages()
	deviceMessages, relayMessages = append(deviceMessages, want), append(relayMessages, slices.Repeat(feedMessages, 4)...)
	for seed := range byte(seedCount) {
		source := rand.NewChaCha8([32]byte{seed})
		s, random, sentCount := startFaultySite(t, source), rand.New(source), 0
		for range roundCount {
			for _, peer := range s.peers {
				messages := relayMessages
				if isLeaf := peer.address == getNodeAddress(2) || peer.address == getNodeAddress(3); isLeaf != (random.IntN(50) == 0) {
					messages = deviceMessages
				}
				data := slices.Clone(messages[random.IntN(len(messages))])
				if random.IntN(3) == 0 {
					data[random.IntN(len(data))] += byte(random.IntN(7) - 3)
				}
				if established := peer.endpoint.Find("node0"); established != nil {
					established.Send(link.Class(random.IntN(int(link.ClassCount))), data)
					sentCount++
				}
			}
			s.exchangeDatagrams()
		}
		if sentCount < roundCount/10 {
			t.Fatalf("seed %d: only %d messages were sent", seed, sentCount)
		}
	}
}
