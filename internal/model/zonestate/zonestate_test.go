package zonestate

import (
	"reflect"
	"testing"
)

func TestStateKeepsItsBytes(t *testing.T) {
	for expected, state := range map[string]State{
		`{"max_staleness_ms":2000,"closed":[]}`: {MaxStalenessMS: 2000, Closed: []string{}},
		`{"max_staleness_ms":500,"closed":["a","b.1"],"payloads":[{"zone":"a","holder":"door-1","sha256":"00ff"}]}`: {
			MaxStalenessMS: 500, Closed: []string{"a", "b.1"}, Payloads: []Payload{{Zone: "a", Holder: "door-1", SHA256: "00ff"}},
		},
	} {
		if actual := string(state.Encode()); actual != expected {
			t.Errorf("encoding is %s, expected %s", actual, expected)
		}
		if decoded, err := Decode([]byte(expected)); err != nil || !reflect.DeepEqual(decoded, state) {
			t.Errorf("decoding of %s is %+v with error %v", expected, decoded, err)
		}
	}
}

func TestStateWithoutAListIsNotAnOpenSite(t *testing.T) {
	for _, text := range []string{``, `{}`, `null`, `{"max_staleness_ms":2000}`, `{"max_staleness_ms":2000,"closed":"a"}`} {
		if _, err := Decode([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
