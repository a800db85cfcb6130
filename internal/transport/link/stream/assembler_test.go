package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAssemblerReturnsEachMessageOnceInAnyOrderOfPieces(t *testing.T) {
	type piece struct {
		number, offset uint64
		data           []byte
	}
	random := rand.New(rand.NewPCG(1, 2))
	var messages [][]byte
	var pieces []piece
	for number := range uint64(50) {
		message := make([]byte, 1+random.IntN(MaxUnorderedBytes-2))
		_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(message)
		messages = append(messages, message)
		encoded := AppendUnordered(nil, message)
		for range 2 {
			for offset := 0; offset < len(encoded); {
				end := min(offset+1+random.IntN(1200), len(encoded))
				pieces, offset = append(pieces, piece{number, uint64(offset), encoded[offset:end]}), end
			}
		}
	}
	random.Shuffle(len(pieces), func(a, b int) { pieces[a], pieces[b] = pieces[b], pieces[a] })
	var assembler Assembler
	returnedCount := 0
	for _, next := range pieces {
		message, err := assembler.AddPiece(next.number, next.offset, next.data)
		if err != nil || message != nil && !bytes.Equal(message, messages[next.number]) {
			t.Fatalf("message %d is altered or repeated, or has the error %v", next.number, err)
		}
		if message != nil {
			messages[next.number], returnedCount = nil, returnedCount+1
		}
	}
	if returnedCount != len(messages) || len(assembler.partial) > 0 {
		t.Errorf("%d messages returned and %d incomplete, expected %d and 0", returnedCount, len(assembler.partial), len(messages))
	}
}

func TestAssemblerBoundsItsMemory(t *testing.T) {
	var assembler Assembler
	for _, offset := range []uint64{MaxUnorderedBytes, ^uint64(0)} {
		if _, err := assembler.AddPiece(0, offset, []byte{1}); err == nil {
			t.Errorf("a piece at offset %d was accepted", offset)
		}
	}
	for number := range uint64(maxPartialCount + 1) {
		if _, err := assembler.AddPiece(number, 1, []byte{1}); (err != nil) != (number == maxPartialCount) {
			t.Fatalf("incomplete message %d has the error %v, with a limit of %d", number, err, maxPartialCount)
		}
	}
}
