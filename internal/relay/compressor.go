package relay

import (
	"github.com/klauspost/compress/zstd"

	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// minCompressedBytes is the smallest payload for which compression can save a datagram.
	minCompressedBytes = 1400
	// compressedCacheCount bounds the cache at 4 MiB of inline payloads.
	compressedCacheCount = 256
)

// compressor converts each recent payload to its v2 representation once, for all devices.
type compressor struct {
	encoder *zstd.Encoder
	cache   map[message.Digest][]byte
	order   queue.Queue[message.Digest]
}

// compress returns a zstd frame of plain, or nil if that would save less than an eighth.
func (c *compressor) compress(digest message.Digest, plain []byte) []byte {
	if len(plain) < minCompressedBytes {
		return nil
	}
	if compressed, found := c.cache[digest]; found {
		return compressed
	}
	if c.encoder == nil {
		var err error
		c.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(32<<10), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
		if err != nil {
			panic(err) // Only invalid options fail.
		}
		c.cache = map[message.Digest][]byte{}
	}
	compressed := c.encoder.EncodeAll(plain, nil)
	if len(compressed) > len(plain)-len(plain)/8 {
		compressed = nil
	}
	if c.order.Len() == compressedCacheCount {
		delete(c.cache, c.order.Pop())
	}
	c.cache[digest] = compressed
	c.order.Push(digest)
	return compressed
}
