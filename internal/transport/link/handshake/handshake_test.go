package handshake

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

var testGrant = credit.Grant{Generation: 1, Window: 3584, BytesPerSecond: 9765}

func repeatByte(value byte) []byte { return bytes.Repeat([]byte{value}, keyBytes) }

// newLocal returns a node whose static key repeats keyByte, and whose ephemeral key repeats keyByte+1.
func newLocal(t testing.TB, name string, role identity.Role, keyByte byte) *Local {
	authority := ed25519.NewKeyFromSeed(repeatByte(0xaa))
	key, err := ecdh.X25519().NewPrivateKey(repeatByte(keyByte))
	if err != nil {
		t.Fatal(err)
	}
	certificate := identity.Certificate{Name: name, Site: "s", Role: role, PublicKey: identity.PublicKey(key.PublicKey().Bytes()), NotAfter: 1 << 32}
	certificate.Sign(authority)
	return &Local{
		Credentials: &identity.Credentials{
			Certificate: certificate, PrivateKey: identity.PrivateKey(key.Bytes()), Authority: authority.Public().(ed25519.PublicKey),
		},
		Capabilities: &identity.Capabilities{MaxFormat: 1, BufferBytes: 64 << 10, BytesPerSecond: 1_250_000, DatagramBytes: 1200},
		Random:       bytes.NewReader(repeatByte(keyByte + 1)),
		WallTime:     func() time.Time { return time.Unix(1, 0) },
	}
}

func startHandshake(t testing.TB) (attempt *Attempt, reply []byte, responder *Session) {
	attempt, err := newLocal(t, "robot", identity.Leaf, 0x11).Initiate(0x01020304)
	if err != nil {
		t.Fatal(err)
	}
	request, err := newLocal(t, "gateway", identity.Gateway, 0x21).ReadRequest(attempt.Datagram)
	if err != nil {
		t.Fatal(err)
	}
	reply, responder, err = request.Accept(0x05060708, testGrant)
	if err := errors.Join(err, request.Verify()); err != nil {
		t.Fatal(err)
	}
	return attempt, reply, responder
}

// TestGoldenHandshake freezes format v1. docs/reference/link-protocol.md offers the file as a test vector.
func TestGoldenHandshake(t *testing.T) {
	attempt, reply, responder := startHandshake(t)
	accepted, err := attempt.Finish(reply, "gateway")
	if err != nil || accepted.Grant != testGrant {
		t.Fatalf("result is %+v with error %v, expected grant %+v", accepted, err, testGrant)
	}
	actual := fmt.Sprintf("request %x\nreply %x\n", attempt.Datagram, reply)
	for _, sessions := range [][2]*Session{{accepted.Session, responder}, {responder, accepted.Session}} {
		packet := sessions[0].Seal(append(make([]byte, HeaderBytes), 0x01), 7)
		actual += fmt.Sprintf("packet %x\n", packet)
		if plaintext, number, isAuthentic := sessions[1].Open(packet); !isAuthentic || number != 7 || string(plaintext) != "\x01" {
			t.Errorf("opened packet %d with plaintext %x, authentic %t; expected 7, 01, true", number, plaintext, isAuthentic)
		}
	}
	if expected, err := os.ReadFile("testdata/v1.txt"); err != nil || actual != string(expected) {
		t.Errorf("datagrams are\n%s\nexpected\n%s\nerror: %v", actual, expected, err)
	}
}

func TestCorruptReplyLeavesTheAttemptUsable(t *testing.T) {
	attempt, reply, _ := startHandshake(t)
	for index := prefixBytes; index < len(reply); index += 7 {
		corrupt := bytes.Clone(reply)
		corrupt[index] ^= 1
		if _, err := attempt.Finish(corrupt, "gateway"); !errors.Is(err, ErrUnauthenticated) {
			t.Fatalf("error with byte %d changed is %v, expected %v", index, err, ErrUnauthenticated)
		}
	}
	for length := HeaderBytes; length < len(reply); length++ {
		if _, err := attempt.Finish(reply[:length], "gateway"); !errors.Is(err, ErrUnauthenticated) {
			t.Fatalf("error with %d of %d bytes is %v, expected %v", length, len(reply), err, ErrUnauthenticated)
		}
	}
	if _, err := attempt.Finish(reply, "gateway"); err != nil {
		t.Error(err)
	}
}

func FuzzFinish(f *testing.F) {
	_, reply, _ := startHandshake(f)
	f.Add(reply)
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < HeaderBytes {
			return
		}
		attempt, _, _ := startHandshake(t)
		if _, err := attempt.Finish(data, "gateway"); err == nil && !bytes.Equal(data[prefixBytes:], reply[prefixBytes:]) {
			t.Errorf("reply %x was accepted", data)
		}
	})
}

func TestPacketLimitFollowsRFC9001(t *testing.T) {
	for datagramBytes, expected := range map[int]uint64{1200: 1 << 28, 1 << 11: 1 << 28, 1 << 16: 1 << 23} {
		if actual := ComputePacketLimit(datagramBytes); actual != expected {
			t.Errorf("limit for datagrams of %d bytes is %d, expected %d", datagramBytes, actual, expected)
		}
	}
}
