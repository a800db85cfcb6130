package zonestate

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/message"
)

func newStateWithPayloads(zoneCount int) State {
	state := State{MaxStalenessMS: 2000}
	for index := range zoneCount {
		zone := fmt.Sprintf("z%03d", index)
		state.Closed = append(state.Closed, zone)
		state.Payloads = append(state.Payloads, Payload{Zone: zone, Holder: fmt.Sprint("door-", index%20), SHA256: message.ComputeDigest([]byte(zone)).String()})
	}
	return state
}

func TestDeltaOfOneClosureIsSmall(t *testing.T) {
	full := newStateWithPayloads(110)
	for _, index := range []int{0, 55, 109} {
		reduced := full
		reduced.Closed, reduced.Payloads = slices.Delete(slices.Clone(full.Closed), index, index+1), slices.Delete(slices.Clone(full.Payloads), index, index+1)
		for _, pair := range [][2][]byte{{full.Encode(), reduced.Encode()}, {reduced.Encode(), full.Encode()}} {
			if delta := AppendDelta(nil, pair[0], pair[1]); len(delta) > 256 {
				t.Errorf("closure %d: the delta from %d to %d bytes has %d, expected at most 256", index, len(pair[0]), len(pair[1]), len(delta))
			}
		}
	}
}

func TestDeltaFormatIsStable(t *testing.T) {
	expected := []byte("\x00\x02\x02x,\x04\x01\x00")
	if actual := AppendDelta(nil, []byte("a,b,c"), []byte("a,x,c")); !bytes.Equal(actual, expected) {
		t.Errorf("delta is %q, expected %q", actual, expected)
	}
}

func TestInvalidDeltaIsRejected(t *testing.T) {
	for name, delta := range map[string]string{
		"offset beyond the base": "\x06\x00\x00", "length beyond the base": "\x02\x04\x00", "truncated literal": "\x00\x00\x02x",
		"truncated instruction": "\x00", "target beyond its size": "\x00\x05\x00\x00\x05\x00",
	} {
		if target, err := ApplyDelta(nil, []byte("a,b,c"), []byte(delta), 9); err == nil {
			t.Errorf("%s: the target is %q, expected an error", name, target)
		}
	}
}

func FuzzDelta(f *testing.F) {
	f.Add(newStateWithPayloads(3).Encode(), newStateWithPayloads(5).Encode())
	f.Add([]byte("a,a,,b"), []byte(",b,a,"))
	f.Add([]byte{}, []byte("a,b"))
	f.Add([]byte("a,b"), []byte{})
	f.Fuzz(func(t *testing.T, base, target []byte) {
		if actual, err := ApplyDelta(nil, base, AppendDelta(nil, base, target), len(target)); err != nil || !bytes.Equal(actual, target) {
			t.Errorf("the delta from %q gave %q and the error %v, expected %q", base, actual, err, target)
		}
		if actual, _ := ApplyDelta(nil, base, target, 100); len(actual) > 100 {
			t.Errorf("the delta %q gave %d bytes, expected at most 100", target, len(actual))
		}
	})
}
