package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The code of 0865a17 has computed these nonces.
func TestNoncesEqualThoseOfTheSecondRelease(t *testing.T) {
	for expected, operation := range map[uint64]Operation{
		0xf7c166dcdb3bca59: &Publish{Sender: "s00/a", To: "class=robot", Size: 1, Payload: []byte("x")},
		0xa73795cb11915dbe: &Publish{Sender: "s00/a", Require: "a=b", Threshold: Threshold{Count: 2}, Retention: time.Hour, Subject: "s", IfLatest: "none", After: "j", IdempotencyKey: "k", ResendOf: "r"},
		0x254bda71a8ab55e2: &Expire{},
		0x9958f9607a719208: &SetPositions{Positions: map[string][]string{"r": {"z"}}},
		0x507be787b94987c4: &SetPositions{Source: "s", SourceSequence: new(uint64(1)), TTL: new(time.Second)},
		0x80cac776a44d2c05: &Immobilize{Name: "r", Reason: "parked", Duration: time.Hour},
		0xb5b4ef4c0047491b: &SetLabels{Name: "r", Set: map[string]string{"a": "b"}, Delete: []string{"c"}},
		0xb25c2ff41a12b703: &Enroll{Name: "r", Class: "robot"},
		0xdccea137b01586a9: &EnrollBatch{Members: []Enroll{{Name: "r"}}, RemovedFrom: "s01"},
		0xc5a3932dc78797e3: &Remove{Name: "r", IsOffSite: true},
		0x61dc3fa2f8404533: &DeclareZones{},
		0x7f52d720f8e66c73: &SetVoters{Names: []string{"g"}},
		0x7d020e04f3ef26c9: &AddSite{},
		0xa0456241f6fc0ffe: &RevokeToken{ID: "t"},
		0x7a57a0d6662b0455: &CloseZone{Zone: "z", Holder: "door"},
		0x09c4b32c8d23d82f: &ReleaseZone{Zone: "z", Holder: "door"},
		0x437be768eaf82c29: &SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}, Classes: map[string]roster.ClassSettings{"robot": {ZoneState: true}}}},
		0x0108abea8e2c134c: &AddSite{Roster: &roster.Roster{Site: "s01", Version: 1, Members: []roster.Member{{Name: "g", Class: "gateway"}}, Settings: roster.Settings{RobotClasses: []string{"robot"}}}},
	} {
		reading := Time{Timeline: 1, Upper: 2}
		request := &Request{
			Nonce: 1, Caller: "token", IssuedAt: reading, ArrivedAt: reading, ArrivalSpan: 1, CallTime: 1, CallReading: reading, TokenID: "t", Operation: operation,
		}
		if actual := ComputeNonce("call", request); actual != expected {
			t.Errorf("the nonce of %T is %#x, expected %#x", operation, actual, expected)
		}
	}
}

func TestNonceEqualsThatOfTheFirstRelease(t *testing.T) {
	const expected uint64 = 0xf88b17b91aed3714 // The code of 77f2f04 has computed it.
	var symptom error
	if actual := ComputeNonce("call", &Request{Caller: "token", Operation: &Publish{Sender: "s00/a", To: "class=robot", Size: 1, Payload: []byte("x")}}); actual != expected {
		symptom = fmt.Errorf("the copies of one call have the nonces %#x and %#x, so both are executed", actual, expected)
	}
	knownbug.ExpectFailure(t, "batch10-4", symptom)
}
