package replication

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// linkedFixture is a copyFixture with a link to one neighbor.
type linkedFixture struct {
	*copyFixture
	endpoint *link.Endpoint
	address  netip.AddrPort
	neighbor *peer
}

func (*linkedFixture) Authorize(*identity.Certificate) error                          { return nil }
func (*linkedFixture) HandleDown(monotonic.Time, *link.Link)                          {}
func (*linkedFixture) HandleResponsiveness(monotonic.Time, *link.Link)                {}
func (*linkedFixture) HandleNote(monotonic.Time, *link.Link, []byte) error            { return nil }
func (*linkedFixture) HandleChunk(monotonic.Time, *link.Link, uint64, uint64, []byte) {}

func (f *linkedFixture) HandleUp(_ monotonic.Time, established *link.Link) {
	f.neighbor = &peer{link: established}
	f.replicator.byLink[established] = f.neighbor
}

func (f *linkedFixture) HandleMessage(now monotonic.Time, from *link.Link, _ link.Class, data []byte) error {
	return f.replicator.HandleMessage(now, from, data)
}

func (f *linkedFixture) Produce(monotonic.Time, *link.Link, link.Class) bool {
	return f.replicator.produceRecords(f.neighbor)
}

// linkedPair is two gateways on a network without delay.
type linkedPair struct {
	nodes [2]*linkedFixture
	now   monotonic.Time
}

func newLinkedPair(t *testing.T) *linkedPair {
	pair, random, site := &linkedPair{now: 1}, rand.NewChaCha8([32]byte{}), fleet.Site{Name: "s00"}
	capabilities := identity.Capabilities{MaxFormat: message.FormatV2, BytesPerSecond: 125_000_000, BufferBytes: 16 << 20, DatagramBytes: 1400}
	for index := range pair.nodes {
		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+index))
		site.Nodes = append(site.Nodes, fleet.Node{Name: fmt.Sprint("node", index), Class: "gateway", Role: identity.Gateway, Capabilities: capabilities, Address: address})
	}
	generated, err := fleet.Generate(&fleet.Spec{Sites: []fleet.Site{site}}, random)
	storetest.Require(t, err)
	for index := range pair.nodes {
		node := &linkedFixture{copyFixture: newCopyFixture(t, 0), address: site.Nodes[index].Address}
		node.replicator.config.MaxRemoteFeedBytes = 64 << 20
		node.endpoint = link.NewEndpoint(pair.now, link.Config{
			Credentials: &generated.Configure(&generated.Members[index]).Credentials, Capabilities: capabilities, Random: random, WallTime: time.Now, Handler: node,
		})
		node.endpoint.AcceptLinks()
		pair.nodes[index] = node
	}
	pair.nodes[0].endpoint.Connect(pair.now, site.Nodes[1].Name, site.Nodes[1].Address)
	pair.runFor(time.Second)
	return pair
}

func (p *linkedPair) runFor(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; p.now = p.now.Add(time.Millisecond) {
		for index, sender := range p.nodes {
			datagrams, _ := sender.endpoint.Flush(p.now)
			for _, sent := range datagrams {
				p.nodes[1-index].endpoint.HandleDatagram(p.now, datagram.Datagram{Address: sender.address, Data: sent.Data})
			}
		}
	}
}

func TestResetAboveTheMessageLimitArrivesWhole(t *testing.T) {
	const epoch, senderCount, memberCount = 1 << 48, 4096, 400
	var elements []feed.LastSerial
	for member := range memberset.Index(memberCount) {
		elements = append(elements, feed.LastSerial{Serial: message.Serial{Epoch: epoch, Sequence: 1000 + uint64(member)}, Members: memberset.Of(member)})
	}
	source := &feed.Feed{Base: feed.Base{Epoch: epoch, PurgedThrough: 1, Tombstones: feed.LastSerials{}}}
	for index := range senderCount {
		source.Base.Tombstones[message.Sender(fmt.Sprint("s00/orders", index))] = elements
	}
	expected := source.Base.Append(nil)
	if len(expected) <= link.MaxRelayMessageBytes {
		t.Fatalf("the base has only %d bytes", len(expected))
	}
	pair := newLinkedPair(t)
	sender, receiver := pair.nodes[0], pair.nodes[1]
	sender.replicator.sendReset(&subscription{key: sender.replica.key, peer: sender.neighbor}, source)
	sender.neighbor.link.Wake(feedClass)
	pair.runFor(5 * time.Second)
	if actual := receiver.replica.feed.Base.Append(nil); !bytes.Equal(actual, expected) {
		t.Errorf("the subscriber's base of %d bytes differs from the source's of %d", len(actual), len(expected))
	}
}

func TestResetPartsAreBoundedAndBelongToOneFeed(t *testing.T) {
	var parts resetParts
	part := wire.ResetPart{Key: wire.FeedKey{Site: "s00", Origin: "s01"}}
	storetest.Require(t, parts.addPart(part, 60, 100))
	if parts.addPart(part, 60, 100) == nil {
		t.Error("addPart accepted 120 bytes with a limit of 100")
	}
	if parts.completeReset(&wire.Reset{Key: wire.FeedKey{Site: "s00", Origin: "s02"}}) == nil {
		t.Error("completeReset accepted the parts of another feed")
	}
}
