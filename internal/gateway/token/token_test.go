package token

import (
	"crypto/ed25519"
	"reflect"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

var (
	authority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey = authority.Public().(ed25519.PublicKey)
	door      = Claims{ID: "1", Name: "door", NotAfter: 1000, Actions: []Action{Publish}, Sites: []string{"s00"}, Senders: []message.Sender{"s00/a", "s01/a"}}
)

func TestACachedTokenStillExpires(t *testing.T) {
	verifier, text := NewVerifier(func(text string) (*Claims, error) { return Verify(publicKey, text) }), Issue(authority, door)
	if claims, err := verifier.Verify(text, time.Unix(1000, 0)); err != nil || !reflect.DeepEqual(*claims, door) {
		t.Fatalf("claims are %+v with error %v, expected %+v", claims, err, door)
	}
	if _, err := verifier.Verify(text, time.Unix(1001, 0)); err == nil {
		t.Error("the token is accepted after its expiry")
	}
}

func TestEveryChangedOrTruncatedTokenIsRejected(t *testing.T) {
	text := Issue(authority, door)
	for i := range len(text) {
		changed := []byte(text)
		changed[i] ^= 1
		for _, damaged := range []string{string(changed), text[:i]} {
			if _, err := Verify(publicKey, damaged); err == nil {
				t.Errorf("token %q is accepted", damaged)
			}
		}
	}
}

func TestScopesIntersect(t *testing.T) {
	for sender, expected := range map[message.Sender]bool{"s00/a": true, "s00/b": false, "s01/a": false} {
		if actual := door.AllowsSender(sender); actual != expected {
			t.Errorf("AllowsSender(%s) is %t, expected %t", sender, actual, expected)
		}
	}
	admin := Claims{Actions: []Action{Admin}}
	if door.AllowsAction(Position) || !admin.AllowsAction(Position) || !admin.AllowsSender("s09/a") {
		t.Error("only admin includes the other actions and every sender")
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(Issue(authority, door))
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = ParseUnverified(text)
		if claims, err := Verify(publicKey, text); err == nil && !reflect.DeepEqual(*claims, door) {
			t.Errorf("claims %+v were never signed", claims)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	verifier, text := NewVerifier(func(text string) (*Claims, error) { return Verify(publicKey, text) }), Issue(authority, door)
	b.Run("uncached", func(b *testing.B) {
		for b.Loop() {
			_, _ = Verify(publicKey, text)
		}
	})
	b.Run("cached", func(b *testing.B) {
		for b.Loop() {
			_, _ = verifier.Verify(text, time.Unix(0, 0))
		}
	})
}
