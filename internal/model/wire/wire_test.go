package wire

import (
	"bytes"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

var updateGolden = flag.Bool("update", false, "rewrite testdata/golden.txt")

type example struct {
	name string
	data []byte
}

func listExamples() []example {
	id := message.ID{Sender: "s00/closures", Serial: message.Serial{Epoch: 300, Sequence: 42}}
	previous := message.Serial{Epoch: 300, Sequence: 17}
	header := message.Header{
		ID: id, MinFormat: message.FormatV1, Size: 2, Digest: message.ComputeDigest([]byte("{}")), ContentType: "application/json", Subject: "z01",
	}
	headerV2 := header
	headerV2.MinFormat, headerV2.Priority, headerV2.Attributes = message.FormatV2, message.Bulk, []message.Attribute{{Key: "map", Value: "7"}}
	delivered := receipt.Claim{Sender: id.Sender, Epoch: 300, First: 1, Last: 42}
	refused := receipt.Claim{Sender: id.Sender, Epoch: 300, First: 43, Last: 43, Outcome: receipt.Refused, Detail: "bad"}
	key, watermark, members := FeedKey{Site: "s01", Origin: "s00"}, Watermark{Epoch: 300, Head: 5}, memberset.Of(3, 4, 5, 200)
	ranges := []ByteRange{{0, 100}, {300, 70000}}
	status := Status{Token: 7, RelayAge: 1500 * time.Microsecond, PeerAge: UnknownAge}
	base := feed.Base{Epoch: 300, PurgedThrough: 4, Tombstones: feed.LastSerials{id.Sender: {{Serial: previous, Members: members}}}}
	records := []PushedRecord{
		{Record: &feed.Record{Position: 6, Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: members, Required: memberset.Of(0, 2, 4, 6, 8)}}, Payload: []byte("{}")},
		{Record: &feed.Record{Position: 7, Kind: feed.Expire, Reference: 6}},
	}
	fact := receipt.Fact{Claim: delivered, Members: members, Incarnations: []receipt.Incarnation{1, 1, 2, 0}}
	return []example{
		{"Attach", Attach{Resolved: []message.ID{id}}.Append(nil)},
		{"Detach", []byte{byte(TypeDetach)}},
		{"Offer", append((&Offer{Previous: previous, More: true, Encoding: Plain, Header: &header}).AppendPrefix(nil), "{}"...)},
		{"OfferV2", (&Offer{Header: &headerV2}).AppendPrefix(nil)},
		{"Gap", (&Gap{Previous: previous, Sender: id.Sender, Epoch: 300, First: 18, Last: 41, Reason: GapFormat, Detail: "v2"}).Append(nil)},
		{"Want", (&Want{Transfer: 1, ID: id, Ranges: ranges}).Append(nil)},
		{"Receipt", Receipt{Incarnation: 3, Claims: []receipt.Claim{delivered, refused}}.Append(nil)},
		{"Register", Register{Nonce: 1 << 40, Expected: 2}.Append(nil)},
		{"Registered", Registered{Accepted: true, Incarnation: 3}.Append(nil)},
		{"Poll", Poll{Token: 7, StorageFailed: true}.Append(nil)},
		{"Status", status.Append(nil)},
		{"RelayList", RelayList{Version: 2, Relays: []RelayAddress{{Name: "g0", Address: netip.MustParseAddrPort("192.0.2.1:7400"), Weight: 9}}}.Append(nil)},
		{"Subscribe", Subscribe{Key: key, From: watermark, Once: true}.Append(nil)},
		{"Unsubscribe", key.AppendAs(nil, TypeUnsubscribe)},
		{"Reset", (&Reset{Key: key, Head: 7, PrefixHash: 300, Base: base}).Append(nil)},
		{"ResetPart", (&ResetPart{Key: key, Tombstones: base.Tombstones}).Append(nil)},
		{"FeedRoster", (&FeedRoster{Key: key, Epoch: 300, Version: 4, Fingerprints: []uint32{1, 1 << 31}, Replacements: []FeedReplacement{{
			Members: members, LastSequences: map[message.Sender]uint64{id.Sender: 9}, LateSequences: map[message.Sender][]uint64{id.Sender: {8}},
		}}}).Append(nil)},
		{"Records", (&Records{Key: key, From: watermark, Head: 7, Records: records}).Append(nil)},
		{"Digest", Digest{Entries: []DigestEntry{{Origin: "s00", Watermark: watermark}}}.Append(nil)},
		{"Facts", Facts{Key: key, IsUrgent: true, Facts: []receipt.Fact{fact}}.Append(nil)},
		{"FeedPoll", FeedPoll{Site: "s01", Token: 7}.Append(nil)},
		{"FeedStatus", FeedStatus{Site: "s01", Status: status}.Append(nil)},
		{"Pull", (&Pull{Key: key, Transfer: 1, Digest: header.Digest, Class: 4, Ranges: ranges}).Append(nil)},
		{"SafetySummary", (&SafetySummary{Key: key, Watermark: watermark, LastSerials: base.Tombstones}).Append(nil)},
		{"Route", Route{Quality: RouteToLeader, Path: []memberset.Index{1, 200}}.Append(nil)},
		{"SummaryRequest", SummaryRequest{Site: "s01"}.Append(nil)},
		{"Fingerprints", (&Fingerprints{Site: "s01", Members: memberset.Of(1, 4), Values: []uint32{0, 1 << 31}}).Append(nil)},
		{"PullRejection", PullRejection{Transfer: 300}.Append(nil)},
		{"Referral", Referral{Digest: header.Digest, Gateway: "s02-gateway"}.Append(nil)},
		{"PullProgress", PullProgress{Digest: header.Digest, StoredBytes: 300, WANBytes: 70_000, LostGateway: "s02-gateway"}.Append(nil)},
		{"DeltaWant", (&DeltaWant{Want: Want{Transfer: 3, ID: header.ID, Ranges: ranges}, Base: header.Digest}).Append(nil)},
		{"DeltaOffer", DeltaOffer{Transfer: 3, Delta: DeltaReference{Size: 300, Digest: header.Digest}}.Append(nil)},
		{"DeltaQuery", (&DeltaQuery{Feed: key, Key: DeltaKey{Target: header.Digest}, Class: 4}).Append(nil)},
		{"DeltaAnswer", (&DeltaAnswer{Key: DeltaKey{Base: header.Digest}, Delta: DeltaReference{Size: 300}}).Append(nil)},
		{"Leadership", Leadership{Site: "s00", Term: 4, IsLeader: true}.Append(nil)},
		{"Call", append(Envelope{Site: "s00", Call: 9}.AppendPrefix(nil, TypeCall), 0xa0)},
		{"Stage", Stage{Site: "s00", Digest: header.Digest, Size: 1 << 22, Priority: message.Bulk}.AppendAs(nil, TypeStage)},
		{"Presence", (&Presence{Site: "s00", Relay: "g0", Connected: members, Transferring: memberset.Of(4)}).Append(nil)},
		{"FeedLoad", FeedLoad{Key: key, Percent: 95}.Append(nil)},
		{"RosterVersions", RosterVersions{{Site: "s00", Version: 2}}.AppendAs(nil, TypeRosterVersions)},
	}
}

func newRecoder[T any](read func(*codec.Reader) T, write func(*T, []byte) []byte) func([]byte) ([]byte, error) {
	return func(data []byte) (recoded []byte, err error) {
		err = Handle(data, read, func(value T) error {
			recoded = write(&value, nil)
			return nil
		})
		return recoded, err
	}
}

// recoders has, for each layout, a function that parses a message and encodes it again.
var recoders = map[Type]func([]byte) ([]byte, error){
	TypeAttach:         newRecoder(ReadAttach, (*Attach).Append),
	TypeOffer:          newRecoder(ReadOffer, func(o *Offer, buffer []byte) []byte { return append(o.AppendPrefix(buffer), o.Payload...) }),
	TypeGap:            newRecoder(ReadGap, (*Gap).Append),
	TypeWant:           newRecoder(ReadWant, (*Want).Append),
	TypeReceipt:        newRecoder(ReadReceipt, (*Receipt).Append),
	TypeRegister:       newRecoder(ReadRegister, (*Register).Append),
	TypeRegistered:     newRecoder(ReadRegistered, (*Registered).Append),
	TypePoll:           newRecoder(ReadPoll, (*Poll).Append),
	TypeStatus:         newRecoder(ReadStatus, (*Status).Append),
	TypeRelayList:      newRecoder(ReadRelayList, (*RelayList).Append),
	TypeSubscribe:      newRecoder(ReadSubscribe, (*Subscribe).Append),
	TypeUnsubscribe:    newRecoder(ReadFeedKey, func(k *FeedKey, buffer []byte) []byte { return k.AppendAs(buffer, TypeUnsubscribe) }),
	TypeReset:          newRecoder(ReadReset, (*Reset).Append),
	TypeResetPart:      newRecoder(ReadResetPart, (*ResetPart).Append),
	TypeFeedRoster:     newRecoder(ReadFeedRoster, (*FeedRoster).Append),
	TypeRecords:        newRecoder(ReadRecords, (*Records).Append),
	TypeDigest:         newRecoder(ReadDigest, (*Digest).Append),
	TypeSummaryRequest: newRecoder(ReadSummaryRequest, (*SummaryRequest).Append),
	TypeFingerprints:   newRecoder(ReadFingerprints, (*Fingerprints).Append),
	TypePullRejection:  newRecoder(ReadPullRejection, (*PullRejection).Append),
	TypeReferral:       newRecoder(ReadReferral, (*Referral).Append),
	TypePullProgress:   newRecoder(ReadPullProgress, (*PullProgress).Append),
	TypeDeltaWant:      newRecoder(ReadDeltaWant, (*DeltaWant).Append),
	TypeDeltaOffer:     newRecoder(ReadDeltaOffer, (*DeltaOffer).Append),
	TypeDeltaQuery:     newRecoder(ReadDeltaQuery, (*DeltaQuery).Append),
	TypeDeltaAnswer:    newRecoder(ReadDeltaAnswer, (*DeltaAnswer).Append),
	TypeFacts:          newRecoder(ReadFacts, (*Facts).Append),
	TypeFeedPoll:       newRecoder(ReadFeedPoll, (*FeedPoll).Append),
	TypeFeedStatus:     newRecoder(ReadFeedStatus, (*FeedStatus).Append),
	TypePull:           newRecoder(ReadPull, (*Pull).Append),
	TypeSafetySummary:  newRecoder(ReadSafetySummary, (*SafetySummary).Append),
	TypeRoute:          newRecoder(ReadRoute, (*Route).Append),
	TypeLeadership:     newRecoder(ReadLeadership, (*Leadership).Append),
	TypeCall:           newRecoder(ReadEnvelope, func(e *Envelope, buffer []byte) []byte { return append(e.AppendPrefix(buffer, TypeCall), e.Body...) }),
	TypeStage:          newRecoder(ReadStage, func(s *Stage, buffer []byte) []byte { return s.AppendAs(buffer, TypeStage) }),
	TypePresence:       newRecoder(ReadPresence, (*Presence).Append),
	TypeFeedLoad:       newRecoder(ReadFeedLoad, (*FeedLoad).Append),
	TypeRosterVersions: newRecoder(ReadRosterVersions,
		func(v *RosterVersions, buffer []byte) []byte { return v.AppendAs(buffer, TypeRosterVersions) }),
}

func TestGoldenBytes(t *testing.T) {
	var actual strings.Builder
	for _, encoded := range listExamples() {
		fmt.Fprintf(&actual, "%s %x\n", encoded.name, encoded.data)
	}
	const path = "testdata/golden.txt"
	if *updateGolden {
		if err := os.WriteFile(path, []byte(actual.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || actual.String() != string(expected) {
		t.Errorf("the encoding differs from %s (error %v):\n%s", path, err, actual.String())
	}
}

func TestParsersInvertEncodersAndRejectTruncation(t *testing.T) {
	for _, encoded := range listExamples() {
		recode := recoders[GetType(encoded.data)]
		if recode == nil {
			continue
		}
		if actual, err := recode(encoded.data); err != nil || !bytes.Equal(actual, encoded.data) {
			t.Errorf("%s became %x, error %v; expected %x", encoded.name, actual, err, encoded.data)
		}
		// Offer and Call end with bytes of any length.
		for length := range len(encoded.data) - len("{}") {
			if _, err := recode(encoded.data[:length]); err == nil {
				t.Errorf("%s was accepted with %d of %d bytes", encoded.name, length, len(encoded.data))
			}
		}
	}
}

func TestFeedMessagesThatNoLedgerWritesAreRejected(t *testing.T) {
	key := FeedKey{Site: "s01", Origin: "s00"}
	encodeRecord := func(position feed.Position, sender message.Sender, sequence uint64) []byte {
		header := &message.Header{ID: message.ID{Sender: sender, Serial: message.Serial{Epoch: 1, Sequence: sequence}}}
		pushed := []PushedRecord{{Record: &feed.Record{Position: position, Header: feed.NewHeader(header), Audience: &feed.Audience{}}}}
		return (&Records{Key: key, From: Watermark{Epoch: 1, Head: 5}, PurgedThrough: 7, Records: pushed}).Append(nil)
	}
	if _, err := recoders[TypeRecords](encodeRecord(8, "s00/a", 1)); err != nil {
		t.Errorf("a record after a purged hole was rejected: %v", err)
	}
	tombstones := feed.LastSerials{"s00/a": {{Serial: message.Serial{Epoch: 1}}}}
	for name, data := range map[string][]byte{
		"a hole above the purge":  encodeRecord(9, "s00/a", 1),
		"a position before From":  encodeRecord(5, "s00/a", 1),
		"another site's sender":   encodeRecord(6, "s02/a", 1),
		"sequence 0":              encodeRecord(6, "s00/a", 0),
		"a tombstone, sequence 0": (&Reset{Key: key, Base: feed.Base{Tombstones: tombstones}}).Append(nil),
		"too many facts":          Facts{Key: key, Facts: make([]receipt.Fact, maxBatchLength+1)}.Append(nil),
	} {
		if _, err := recoders[GetType(data)](data); err == nil {
			t.Errorf("a message with %s was accepted", name)
		}
	}
}

func FuzzMessages(f *testing.F) {
	for _, encoded := range listExamples() {
		f.Add(encoded.data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		recode := recoders[GetType(data)]
		if recode == nil {
			return
		}
		if first, err := recode(data); err == nil {
			if second, err := recode(first); err != nil || !bytes.Equal(first, second) {
				t.Fatalf("%x became %x, error %v", first, second, err)
			}
		}
	})
}
