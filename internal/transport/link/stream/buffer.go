package stream

import (
	"math/bits"
	"sync"
)

// Arrays of 1<<minArrayBits to 1<<maxArrayBits bytes are shared by all streams. A relay's links are mostly idle, so a burst
// is written to an array that another has just used, which is still in the processor's cache, and an idle link holds none.
const minArrayBits, maxArrayBits = 9, 17

var freeArrays [maxArrayBits + 1]sync.Pool

// sendBuffer is a queue of bytes. The zero value is empty.
type sendBuffer struct {
	// array is nil while the queue is empty. It has the bytes from start to end.
	array      *[]byte
	start, end int
}

func (b *sendBuffer) Len() int { return b.end - b.start }

// getBytes returns a slice that is valid until the next change.
func (b *sendBuffer) getBytes() []byte {
	if b.array == nil {
		return nil
	}
	return (*b.array)[b.start:b.end]
}

// extend appends count bytes with any content, which the caller overwrites.
func (b *sendBuffer) extend(count int) []byte {
	if b.array == nil || b.end+count > len(*b.array) {
		// The spare room is at least what is copied, so each byte is copied a constant number of times on average.
		replacement := takeArray(2*b.Len() + count)
		length := copy(*replacement, b.getBytes())
		b.releaseArray()
		*b = sendBuffer{array: replacement, end: length}
	}
	b.end += count
	return (*b.array)[b.end-count : b.end]
}

// drop removes the count oldest bytes.
func (b *sendBuffer) drop(count int) {
	if b.start += count; b.start == b.end {
		b.releaseArray()
	}
}

func (b *sendBuffer) releaseArray() {
	if b.array != nil && len(*b.array) <= 1<<maxArrayBits {
		freeArrays[bits.TrailingZeros(uint(len(*b.array)))].Put(b.array)
	}
	*b = sendBuffer{}
}

func takeArray(minBytes int) *[]byte {
	sizeBits := max(bits.Len(uint(minBytes-1)), minArrayBits)
	if sizeBits > maxArrayBits {
		return new(make([]byte, minBytes))
	}
	if array, isFree := freeArrays[sizeBits].Get().(*[]byte); isFree {
		return array
	}
	return new(make([]byte, 1<<sizeBits))
}
