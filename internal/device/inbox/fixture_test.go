package inbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const (
	closures message.Sender = "s0/closures"
	patches  message.Sender = "hq/patches"
	// maxTestInlineBytes is the largest payload that the tests' relay sends with its offer.
	maxTestInlineBytes = 2000
	chunkBytes         = 1100
)

func newSerial(sequence uint64) message.Serial {
	if sequence == 0 {
		return message.Serial{}
	}
	return message.Serial{Epoch: 1, Sequence: sequence}
}

// handleThrough states that every message through sequence is handled.
func handleThrough(sequence uint64) Ranges { return Ranges{{Epoch: 1, First: 1, Last: sequence}} }

// generatePayload derives the payload from the header, so that any reader can check it.
func generatePayload(header *message.Header) []byte {
	return storetest.GenerateBytes(header.ID.Serial.Sequence<<8+uint64(header.ID.Sender[0]), int(header.Size))
}

func newOffer(sender message.Sender, previous, sequence uint64, size uint32) *wire.Offer {
	header := &message.Header{
		ID: message.ID{Sender: sender, Serial: newSerial(sequence)}, Priority: message.Normal, MinFormat: message.FormatV1, Size: size,
	}
	data := generatePayload(header)
	header.Digest = message.ComputeDigest(data)
	if size > maxTestInlineBytes {
		return &wire.Offer{Previous: newSerial(previous), Header: header}
	}
	return &wire.Offer{Previous: newSerial(previous), Header: header, Encoding: wire.Plain, Payload: data}
}

func newGap(previous, first, last uint64) *wire.Gap {
	return &wire.Gap{Previous: newSerial(previous), Sender: closures, Epoch: 1, First: first, Last: last}
}

func encodeOffer(offer *wire.Offer) []byte { return append(offer.AppendPrefix(nil), offer.Payload...) }

// fixture is an inbox, and what it has sent to its relay.
type fixture struct {
	*storetest.Driver
	t     testing.TB
	fs    *store.MemFS
	inbox *Inbox

	attaches  []wire.Attach
	wants     []wire.Want
	registers []wire.Register
	claims    []receipt.Claim
	results   []message.ID
	// incarnation and isUrgent describe the last receipt.
	incarnation receipt.Incarnation
	isUrgent    bool
}

// openInbox opens an inbox, attaches it, and subscribes from the stored cursor.
func openInbox(t testing.TB, fs *store.MemFS, options ...func(*Config)) *fixture {
	t.Helper()
	f := openWithoutSubscriber(t, fs, options...)
	cursor, _ := f.inbox.GetCommitted()
	f.inbox.Subscribe(cursor)
	return f
}

// openWithoutSubscriber opens and attaches an inbox whose application has not started.
func openWithoutSubscriber(t testing.TB, fs *store.MemFS, options ...func(*Config)) *fixture {
	t.Helper()
	f := &fixture{Driver: storetest.NewDriver(), t: t, fs: fs}
	config := Config{FS: fs, Submit: f.Submit, Random: storetest.NewRandom(1), Capabilities: identity.Capabilities{MaxFormat: message.FormatV1}}
	for _, option := range options {
		option(&config)
	}
	var err error
	f.inbox, err = Open(f.Now, config)
	storetest.Require(t, err)
	f.Advance = f.inbox.Advance
	f.inbox.Attach(f.Now, f.receiveMessage)
	return f
}

func withDecoder(decoder func(*message.Header, io.Reader) error) func(*Config) {
	return func(config *Config) {
		config.FindDecoder = func(string) func(*message.Header, io.Reader) error { return decoder }
	}
}

func (f *fixture) receiveMessage(data []byte, isUrgent bool) {
	reader := codec.NewReader(data[1:])
	switch wire.Type(data[0]) {
	case wire.TypeAttach:
		f.attaches, f.wants = append(f.attaches, wire.ReadAttach(&reader)), nil
	case wire.TypeWant:
		f.wants = append(f.wants, wire.ReadWant(&reader))
	case wire.TypeRegister:
		f.registers = append(f.registers, wire.ReadRegister(&reader))
	case wire.TypeResult:
		f.results = append(f.results, receipt.ReadResult(&reader).ID)
	default:
		received := wire.ReadReceipt(&reader)
		f.claims, f.incarnation, f.isUrgent = append(f.claims, received.Claims...), received.Incarnation, isUrgent
	}
	storetest.Require(f.t, reader.Finish())
}

func (f *fixture) sendMessage(data []byte) {
	f.t.Helper()
	storetest.Require(f.t, f.inbox.HandleMessage(f.Now, data))
	clear(data) // The inbox must not retain it.
}

func (f *fixture) sendOffers(offers ...*wire.Offer) {
	f.t.Helper()
	for _, offer := range offers {
		f.sendMessage(encodeOffer(offer))
	}
	f.RunFor(0)
}

func (f *fixture) sendSafetyOffer(sequence uint64) {
	offer := newOffer(closures, sequence-1, sequence, 100)
	offer.Header.Priority = message.Safety
	f.sendOffers(offer)
}

func (f *fixture) sendGap(gap *wire.Gap) {
	f.t.Helper()
	f.sendMessage(gap.Append(nil))
	f.RunFor(0)
}

func newChain(sender message.Sender, first, last uint64) (offers []*wire.Offer) {
	for sequence := first; sequence <= last; sequence++ {
		offers = append(offers, newOffer(sender, sequence-1, sequence, 100))
	}
	return offers
}

// serveWant sends the bytes of data before end that the last Want requests, and returns their number.
func (f *fixture) serveWant(data []byte, end uint32) (sentBytes int) {
	want := f.wants[len(f.wants)-1]
	for _, requested := range want.Ranges {
		for offset := requested.Start; offset < min(requested.End, end); offset += chunkBytes {
			chunk := data[offset:min(offset+chunkBytes, requested.End)]
			f.inbox.HandleChunk(f.Now, want.Transfer, uint64(offset), chunk)
			f.RunFor(0)
			sentBytes += len(chunk)
		}
	}
	return sentBytes
}

// expectClaims compares and forgets the claims since the last call.
func (f *fixture) expectClaims(expected string) {
	f.t.Helper()
	var actual []string
	for _, claim := range f.claims {
		outcome := []string{"delivered", "applied", "refused", "skipped"}[claim.Outcome]
		actual = append(actual, strings.TrimSpace(fmt.Sprintf("%s %d-%d %s", outcome, claim.First, claim.Last, claim.Detail)))
	}
	f.claims = nil
	if strings.Join(actual, ", ") != expected {
		f.t.Fatalf("claims = %q, expected %q", actual, expected)
	}
}

func (f *fixture) expectLastAttach(attachCount int, resolvedSequence uint64) {
	f.t.Helper()
	var expected []message.ID
	if resolvedSequence > 0 {
		expected = []message.ID{{Sender: closures, Serial: newSerial(resolvedSequence)}}
	}
	if len(f.attaches) != attachCount || !slices.Equal(f.attaches[attachCount-1].Resolved, expected) {
		f.t.Fatalf("attaches = %v, expected %d that end with %v", f.attaches, attachCount, expected)
	}
}

// describeEntry checks the payload of a message, and returns its sequence, or the range of a gap.
func (f *fixture) describeEntry(next Entry) string {
	f.t.Helper()
	if next.Gap != nil {
		return fmt.Sprintf("%s:%d-%d", next.Gap.Reason, next.Gap.First, next.Gap.Last)
	}
	data := make([]byte, next.Header.Size+1)
	count, err := f.inbox.ReadPayload(next.ID(), 0, data)
	expected := generatePayload(next.Header)
	if !errors.Is(err, io.EOF) || !bytes.Equal(data[:count], expected) || next.Payload != nil && !bytes.Equal(next.Payload, expected) {
		f.t.Fatalf("payload of %s differs, with error %v", next.ID(), err)
	}
	return fmt.Sprint(next.ID().Serial.Sequence)
}

func (f *fixture) readEntries() (descriptions []string) {
	f.t.Helper()
	for next, isPresent := f.inbox.Next(); isPresent; next, isPresent = f.inbox.Next() {
		descriptions = append(descriptions, f.describeEntry(next))
	}
	return descriptions
}

func (f *fixture) expectEntries(expected string) {
	f.t.Helper()
	if actual := strings.Join(f.readEntries(), " "); actual != expected || f.inbox.HasEntries() {
		f.t.Fatalf("entries = %q, expected %q", actual, expected)
	}
}

func (f *fixture) commitThrough(sequence uint64) {
	f.inbox.Commit(f.Now, Cursor{closures: handleThrough(sequence)}, nil, nil)
	f.RunFor(commitDelay)
}

func (f *fixture) reportFailure(sender message.Sender, sequence uint64) error {
	defer f.RunFor(0)
	return f.inbox.ReportResult(f.Now, receipt.Result{ID: message.ID{Sender: sender, Serial: newSerial(sequence)}, Code: "E17"}, func() {})
}

func hasEqualPositions(a, b Cursor) bool {
	return maps.EqualFunc(a, b, func(a, b Ranges) bool { return a.GetPosition() == b.GetPosition() })
}
