package recovery

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

func TestNoNumberIsAcceptedTwice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var received Received
	isAccepted := map[uint32]bool{}
	for step := range uint32(20000) {
		number := step/2 + random.Uint32N(100)
		if actual := received.Add(1, number, 0); actual == isAccepted[number] {
			t.Fatalf("Add(%d) returned %t, expected %t", number, actual, !actual)
		}
		isAccepted[number] = true
	}
	for number := range isAccepted {
		if received.Add(1, number, 0) {
			t.Fatalf("number %d was accepted again after it left the replay window", number)
		}
	}
}

func TestAckOmitsRangesThatThePeerHasSeen(t *testing.T) {
	var received Received
	for _, number := range []uint32{0, 1, 4, 8} {
		received.Add(1, number, 10)
	}
	var ack frame.Acknowledgement
	if received.BuildAck(2, &ack, 11, frame.MaxAckRangeCount) {
		t.Errorf("ranges are %v, expected no report after packet 10 was acknowledged", ack.Ranges)
	}
	received.Add(3, 5, 11)
	received.BuildAck(4, &ack, 11, frame.MaxAckRangeCount)
	if expected := []frame.Range{{First: 8, Last: 8}, {First: 4, Last: 5}}; !slices.Equal(ack.Ranges, expected) || ack.Delay != 3 {
		t.Errorf("ranges are %v with delay %d, expected %v with delay 3", ack.Ranges, ack.Delay, expected)
	}
}
