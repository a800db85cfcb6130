package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestBuffersThatShareArraysKeepTheirOwnBytes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var buffers [4]sendBuffer
	var expected [len(buffers)][]byte
	for step := range 5000 {
		index := random.IntN(len(buffers))
		count := 1 + random.IntN(1<<random.IntN(maxArrayBits+2))
		if random.IntN(2) == 0 {
			added := buffers[index].extend(count)
			_, _ = source.Read(added)
			expected[index] = append(expected[index], added...)
		} else {
			count = min(4*count, len(expected[index]))
			buffers[index].drop(count)
			expected[index] = expected[index][count:]
		}
		for index, buffer := range buffers {
			if !bytes.Equal(buffer.getBytes(), expected[index]) || buffer.Len() == 0 && buffer.array != nil {
				t.Fatalf("step %d: buffer %d has %d bytes that differ from the expected %d, or keeps an empty array", step, index, buffer.Len(), len(expected[index]))
			}
		}
	}
}
