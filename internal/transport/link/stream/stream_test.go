package stream

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

var testLimits = Limits{MessageBytes: 1000, ReorderBytes: 1 << 20}

type piece struct {
	offset uint64
	data   []byte
}

func takePiece(sender *Sender, limit int) piece {
	return piece{offset: sender.GetNextOffset(), data: bytes.Clone(sender.Take(limit))}
}

func TestMessagesSurviveLossReorderingAndRecutting(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sender Sender
		var receiver Receiver
		var expected, actual [][]byte
		var inFlight []piece
		receivedBytes, streamBytes := 0, 0
		for len(expected) < 50 || sender.BufferedBytes() > 0 {
			switch action := random.IntN(3); {
			case action == 0 && len(expected) < 50:
				data := make([]byte, random.IntN(1<<random.IntN(10)))
				_, _ = rand.NewChaCha8([32]byte{byte(len(expected))}).Read(data)
				expected, streamBytes = append(expected, data), streamBytes-sender.BufferedBytes()
				sender.Write(len(data), data[:len(data)/2], data[len(data)/2:])
				streamBytes += sender.BufferedBytes()
			case action == 1 && sender.UnsentBytes()+sender.ResendBytes() > 0:
				inFlight = append(inFlight, takePiece(&sender, 1+random.IntN(200)))
			case len(inFlight) > 0:
				index := random.IntN(len(inFlight))
				next := inFlight[index]
				if random.IntN(4) == 0 {
					sender.Resend(next.offset, len(next.data)) // The piece is only late, so it arrives twice.
					continue
				}
				inFlight = slices.Delete(inFlight, index, index+1)
				if random.IntN(4) == 0 {
					sender.Resend(next.offset, len(next.data))
					continue
				}
				duplicateBytes, err := receiver.Receive(next.offset, next.data, testLimits, func(data []byte) error {
					actual = append(actual, bytes.Clone(data))
					return nil
				})
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				receivedBytes += len(next.data) - duplicateBytes
				sender.Acknowledge(next.offset, len(next.data))
			}
		}
		if !slices.EqualFunc(actual, expected, bytes.Equal) || receivedBytes != streamBytes || sender.HeldBytes() != 0 {
			t.Fatalf("seed %d: %d messages with %d distinct bytes and %d held, expected %d equal ones with %d and 0",
				seed, len(actual), receivedBytes, sender.HeldBytes(), len(expected), streamBytes)
		}
	}
}

func TestOnlyAMessageAboveTheLimitIsSplit(t *testing.T) {
	var sender Sender
	for _, size := range []int{39, 39, 39, 119, 9} {
		sender.Write(size, make([]byte, size))
	}
	var actual []int
	for sender.UnsentBytes() > 0 {
		actual = append(actual, len(sender.Take(100)))
	}
	if expected := []int{80, 100, 70}; !slices.Equal(actual, expected) {
		t.Errorf("piece lengths are %v, expected %v", actual, expected)
	}
}

func TestLimitsAreEnforced(t *testing.T) {
	for name, input := range map[string]piece{
		"long message":       {data: []byte{0xe9, 0x07}},
		"overflowing length": {data: bytes.Repeat([]byte{0xff}, 11)},
		"beyond the window":  {offset: 1 << 20, data: []byte{0}},
	} {
		if _, err := new(Receiver).Receive(input.offset, input.data, testLimits, nil); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte("\x02\x02bc\x00\x02\x03a"))
	f.Fuzz(func(t *testing.T, script []byte) {
		var receiver Receiver
		for len(script) >= 2 {
			offset, length := script[0], min(int(script[1]), len(script)-2)
			if _, err := receiver.Receive(uint64(offset), script[2:2+length], testLimits, func([]byte) error { return nil }); err != nil {
				return
			}
			script = script[2+length:]
			if receiver.buffer.Len() > 2*255 {
				t.Fatalf("%d buffered bytes exceed the highest offset", receiver.buffer.Len())
			}
		}
	})
}
