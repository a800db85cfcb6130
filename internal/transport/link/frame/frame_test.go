package frame

import (
	"encoding/hex"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

var (
	exampleAck   = Acknowledgement{Delay: 300 * time.Microsecond, Ranges: []Range{{First: 7, Last: 9}, {First: 0, Last: 4}}}
	exampleGrant = credit.Grant{Generation: 2, Window: 3584, BytesPerSecond: 9765}
)

// goldenFrames are frozen in format v1.
var goldenFrames = []struct {
	hex     string
	encoded []byte
	parsed  Packet
}{
	{"01", AppendPing(nil), Packet{Kinds: Ping}},
	{"02 ac02 01 09 02 01 04", AppendAck(nil, exampleAck), Packet{Kinds: Ack, Ack: exampleAck}},
	{"03 02 801c a54c", AppendGrant(nil, exampleGrant), Packet{Kinds: Grant, Grant: exampleGrant}},
	{"04 02", AppendConfirm(nil, 2), Packet{Kinds: Confirm, ConfirmedGeneration: 2}},
	{"05", AppendBlocked(nil), Packet{Kinds: Blocked}},
	{"06 03", AppendInterest(nil, 3), Packet{Kinds: Interest, InterestSequence: 3}},
	{"07 6869", AppendClose(nil, "hi"), Packet{Kinds: Close, Data: []byte("hi")}},
	{
		"08 01 61 09 01 62", AppendNote(AppendNote(nil, []byte("a"), false), []byte("b"), true),
		Packet{Kinds: Note | ElicitingNote, Notes: [][]byte{[]byte("a"), []byte("b")}},
	},
	{"0a 05 8001 6869", append(AppendChunkHeader(nil, 5, 128), "hi"...), Packet{Kinds: Chunk, Transfer: 5, Offset: 128, Data: []byte("hi")}},
	{"0d 03 06 6869", append(AppendParityHeader(nil, 1, 3, 6), "hi"...), Packet{Kinds: Parity, RowIndex: 1, Offset: 3, GroupLength: 6, Data: []byte("hi")}},
	{"11 03 026869", append(AppendStreamHeader(nil, 1, 3), "\x02hi"...), Packet{Kinds: Stream, StreamIndex: 1, Offset: 3, Data: []byte("\x02hi")}},
}

func TestGoldenFrames(t *testing.T) {
	for _, golden := range goldenFrames {
		if actual := hex.EncodeToString(golden.encoded); actual != strings.ReplaceAll(golden.hex, " ", "") {
			t.Errorf("encoding is %s, expected %s", actual, golden.hex)
		}
		var actual Packet
		if err := actual.Parse(golden.encoded); err != nil || !reflect.DeepEqual(actual, golden.parsed) {
			t.Errorf("%s parses as %+v with error %v, expected %+v", golden.hex, actual, err, golden.parsed)
		}
	}
}

func TestGoldenEnvelope(t *testing.T) {
	envelope := Envelope{Route: []string{"a", "b", "c"}, Hop: 1, Address: netip.MustParseAddrPort("192.0.2.1:7400"), Datagram: []byte("hi")}
	const expected = "01 03 0161 0162 0163 04c0000201 e839 6869"
	if actual := hex.EncodeToString(envelope.Append(nil)); actual != strings.ReplaceAll(expected, " ", "") {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
}

func TestMalformedFramesAreRejected(t *testing.T) {
	for name, plaintext := range map[string]string{
		"type 0": "\x00\x00", "unknown stream": "\x16\x00", "truncated ACK": "\x02\x00\x01\x09\x00", "range below 0": "\x02\x00\x00\x01\x02",
		"gap below 0": "\x02\x00\x01\x01\x00\x00\x00", "33 ranges": "\x02\x00\x20", "small window": "\x03\x01\x01\x01",
		"zero rate": "\x03\x01\x80\x04\x00", "empty note": "\x08\x00", "truncated note": "\x08\x02a",
	} {
		if err := new(Packet).Parse([]byte(plaintext)); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, golden := range goldenFrames {
		f.Add(golden.encoded)
	}
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		var first, second Packet
		if first.Parse(plaintext) != nil || !first.Kinds.Has(Ack) {
			return
		}
		if err := second.Parse(AppendAck(nil, first.Ack)); err != nil || !reflect.DeepEqual(first.Ack, second.Ack) {
			t.Errorf("%+v became %+v with error %v", first.Ack, second.Ack, err)
		}
	})
}

func FuzzParseEnvelope(f *testing.F) {
	f.Add((&Envelope{Route: []string{"a", "b", "c"}, Hop: 1, Address: netip.MustParseAddrPort("192.0.2.1:7"), Datagram: []byte("x")}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := ParseEnvelope(data)
		if err != nil {
			return
		}
		if second, err := ParseEnvelope(first.Append(nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v with error %v", first, second, err)
		}
	})
}
