package relay

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	testSite                    = "s00"
	testSender  message.Sender  = "s00/orders"
	testMember  memberset.Index = 3
	otherMember memberset.Index = 4
	// largeSize needs a Want, and two blocks.
	largeSize = 20_000
)

var classNames = [...]string{link.Control: "control", link.Safety: "safety", link.Promoted: "promoted", link.Normal: "normal", link.Bulk: "bulk"}

// fixture is a server with one feed and one session. It is that session's Connection and the server's Upstream.
type fixture struct {
	t       *testing.T
	now     monotonic.Time
	feed    *feed.Feed
	server  *Server
	session *Session
	// positions has the position of each published message, by sequence minus 1.
	positions []feed.Position

	// isOutsideZone makes messages target the device without requiring it.
	isOutsideZone bool

	capabilities                           identity.Capabilities
	isAwake                                [link.ClassCount]bool
	isClosed, isWindowLimited, isPatchLate bool
	sent                                   []string
	// moreFlags has Offer.More of every offer so far.
	promotionCount int
	moreFlags      []bool
	// inlineBytes sums the payloads in offers.
	inlineBytes int

	reportedClaims []receipt.Claim
	registrations  []func(wire.Registered)
}

func newFixture(t *testing.T) *fixture {
	driver := storetest.NewDriver()
	payloadStore, err := payload.OpenStore(driver.Now, payload.StoreConfig{FS: store.NewMemFS(), Submit: driver.Submit, CacheBytes: 1 << 20})
	storetest.Require(t, err)
	f := &fixture{
		t: t, now: driver.Now, feed: &feed.Feed{Base: feed.Base{Epoch: 1}},
		capabilities: identity.Capabilities{MaxFormat: message.FormatV1, BufferBytes: 64 << 10, BytesPerSecond: 1_250_000},
	}
	payloads := transfer.New(transfer.Config{
		Site: testSite, Store: payloadStore, ListSources: func(monotonic.Time, wire.FeedKey) []*link.Link { return nil },
	})
	f.server = NewServer(Config{Site: testSite, Payloads: payloads, Upstream: f})
	f.server.Load(f.now, testSite, f.feed, nil)
	f.session = f.openSession(f, testMember)
	return f
}

func newID(sequence uint64) message.ID {
	return message.ID{Sender: testSender, Serial: message.Serial{Epoch: 1, Sequence: sequence}}
}

func (f *fixture) appendRecord(record *feed.Record, data []byte) {
	record.Position = f.feed.Head() + 1
	f.server.Append(f.now, testSite, record, Arrival{Payload: data}, f.feed.Append(record))
}

// publish appends the sender's next message, with a generated payload of header.Size bytes.
func (f *fixture) publish(header message.Header, target memberset.Index, otherTargets ...memberset.Index) {
	f.positions = append(f.positions, f.feed.Head()+1)
	header.ID = newID(uint64(len(f.positions)))
	data := storetest.GenerateBytes(header.ID.Serial.Sequence, int(header.Size))
	header.Digest = message.ComputeDigest(data)
	targets := memberset.Of(append(otherTargets, target)...)
	f.appendRecord(&feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: targets, Required: f.getRequired(target)}}, data)
}

func (f *fixture) getRequired(target memberset.Index) memberset.Set {
	if f.isOutsideZone {
		return memberset.Of(otherMember)
	}
	return memberset.Of(target)
}

func (f *fixture) publishClosures(targets ...memberset.Index) {
	for _, target := range targets {
		f.publish(message.Header{Priority: message.Safety, Size: 10}, target)
	}
}

func (f *fixture) expire(sequences ...int) {
	for _, sequence := range sequences {
		f.appendRecord(&feed.Record{Kind: feed.Expire, Reference: f.positions[sequence-1]}, nil)
	}
}

func (f *fixture) purge() {
	f.appendRecord(&feed.Record{Kind: feed.Purge, Reference: f.feed.Head()}, nil)
}

func (f *fixture) receive(data []byte) {
	f.t.Helper()
	storetest.Require(f.t, f.session.HandleMessage(f.now, data))
}

func (f *fixture) attach(resolved uint64) {
	var attach wire.Attach
	if resolved > 0 {
		attach.Resolved = []message.ID{newID(resolved)}
	}
	f.receive(attach.Append(nil))
}

func (f *fixture) confirm(first, last uint64) {
	f.receive(wire.Receipt{Claims: []receipt.Claim{{Sender: testSender, Epoch: 1, First: first, Last: last}}}.Append(nil))
}

func encodeWant(sequence uint64) []byte {
	return (&wire.Want{Transfer: sequence, ID: newID(sequence), Ranges: []wire.ByteRange{{End: largeSize}}}).Append(nil)
}

// takeSent produces as a link with unlimited credit does, and returns what was sent since the last call.
func (f *fixture) takeSent() (sent []string) {
	for class := link.Control; class < link.ClassCount; class++ {
		for f.isAwake[class] {
			f.isAwake[class] = f.session.Produce(f.now, class)
			if f.isAwake[class] {
				class = link.Control
			}
		}
	}
	sent, f.sent = f.sent, nil
	return sent
}

func (f *fixture) expectSent(expected ...string) {
	f.t.Helper()
	if actual := strings.Join(f.takeSent(), ", "); actual != strings.Join(expected, ", ") {
		f.t.Fatalf("sent %q, expected %q", actual, expected)
	}
}

func (f *fixture) Send(class link.Class, parts ...[]byte) {
	reader := codec.NewReader(parts[0][1:])
	description := "registered"
	switch wire.GetType(parts[0]) {
	case wire.TypeOffer:
		offer := wire.ReadOffer(&reader)
		f.moreFlags = append(f.moreFlags, offer.More)
		f.inlineBytes += len(parts[1])
		description = fmt.Sprintf("offer %d after %d", offer.Header.ID.Serial.Sequence, offer.Previous.Sequence)
		if offer.Encoding == wire.Delta {
			delta := codec.NewReader(parts[1])
			description += fmt.Sprintf(" from %d", message.ReadSerial(&delta).Sequence)
		}
	case wire.TypeGap:
		gap := wire.ReadGap(&reader)
		reason := [...]string{"expired", "format", "content type"}[gap.Reason]
		description = fmt.Sprintf("%s %d-%d after %d", reason, gap.First, gap.Last, gap.Previous.Sequence)
	default:
	}
	f.sent = append(f.sent, classNames[class]+" "+description)
}

func (f *fixture) SendChunk(class link.Class, _, offset uint64, _ []byte) {
	f.sent = append(f.sent, fmt.Sprintf("%s chunk at %d", classNames[class], offset))
}

func (f *fixture) Wake(class link.Class)                { f.isAwake[class] = true }
func (f *fixture) Capabilities() *identity.Capabilities { return &f.capabilities }
func (f *fixture) Format() message.Format               { return f.capabilities.MaxFormat }
func (f *fixture) IsWindowLimited() bool                { return f.isWindowLimited }
func (f *fixture) SetPatchLate(isLate bool)             { f.isPatchLate = isLate }
func (f *fixture) IsResponsive() bool                   { return true }
func (f *fixture) Close(monotonic.Time, string)         { f.isClosed = true }

func (f *fixture) ReportClaim(_ monotonic.Time, claim *receipt.Claim, member memberset.Index, _ receipt.Incarnation, _ bool) {
	if member != testMember {
		f.t.Errorf("claim of member %d, expected %d", member, testMember)
	}
	f.reportedClaims = append(f.reportedClaims, *claim)
}

func (f *fixture) Register(_ monotonic.Time, _ Registration,
	respond func(wire.Registered),
) (cancel func()) {
	f.registrations = append(f.registrations, respond)
	return func() {}
}

const testIncarnation = 3

// openSession returns a session whose start is registered as testIncarnation.
func (f *fixture) openSession(connection Connection, member memberset.Index) *Session {
	session := f.server.Open(connection, member)
	session.incarnation = testIncarnation
	return session
}
