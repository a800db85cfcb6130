package delta

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kernwick/kernwick/internal/base/testcheck"
)

// BenchmarkEncodings produces the table of journal/decisions/deltas.md.
func BenchmarkEncodings(b *testing.B) {
	encoders := []struct {
		name   string
		encode func(base, target []byte) []byte
	}{
		{"delta", Encode},
		{"zstd-alone", func(_, target []byte) []byte { return compressWithDictionary(b, nil, target, zstd.SpeedDefault) }},
		{"dictionary-default", func(base, target []byte) []byte { return compressWithDictionary(b, base, target, zstd.SpeedDefault) }},
		{"dictionary-better", func(base, target []byte) []byte {
			return compressWithDictionary(b, base, target, zstd.SpeedBetterCompression)
		}},
		{"dictionary-best", func(base, target []byte) []byte {
			return compressWithDictionary(b, base, target, zstd.SpeedBestCompression)
		}},
		{"chunks-4KiB", func(base, target []byte) []byte { return encodeChunks(b, base, target, 12) }},
		{"chunks-512B", func(base, target []byte) []byte { return encodeChunks(b, base, target, 9) }},
	}
	for _, format := range mapFormats {
		for _, change := range changeNames {
			base, target := format.generateVersions(change)
			for _, encoder := range encoders {
				b.Run(format.name+"/"+change+"/"+encoder.name, func(b *testing.B) {
					encoded := target
					for b.Loop() {
						if result := encoder.encode(base, target); result != nil {
							encoded = result
						}
					}
					b.ReportMetric(100*float64(len(encoded))/float64(len(target)), "percent")
				})
			}
		}
	}
}

// BenchmarkDictionaryDecoder reports the allocations to compare with TestDecoderMemoryDoesNotGrowWithThePayload. The base comes on top.
func BenchmarkDictionaryDecoder(b *testing.B) {
	base, target := mapFormats[1].generateVersions("scattered")
	encoded := compressWithDictionary(b, base, target, zstd.SpeedBestCompression)
	b.ReportAllocs()
	for b.Loop() {
		decoder, err := zstd.NewReader(struct{ io.Reader }{bytes.NewReader(encoded)},
			zstd.WithDecoderDictRaw(1, base), zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true))
		testcheck.RequireNoError(b, err)
		_, err = io.Copy(io.Discard, decoder)
		testcheck.RequireNoError(b, err)
	}
}

func compressWithDictionary(b *testing.B, dictionary, data []byte, level zstd.EncoderLevel) []byte {
	options := []zstd.EOption{zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1)}
	if dictionary != nil {
		options = append(options, zstd.WithEncoderDictRaw(1, dictionary), zstd.WithWindowSize(2*mapBytes))
	}
	encoder, err := zstd.NewWriter(nil, options...)
	testcheck.RequireNoError(b, err)
	return encoder.EncodeAll(data, nil)
}

// encodeChunks names each content-defined chunk of target by its index in base, or includes it, and compresses the result.
func encodeChunks(b *testing.B, base, target []byte, sizeBitCount int) []byte {
	indexes := map[[sha256.Size]byte]int{}
	for index, chunk := range splitChunks(base, sizeBitCount) {
		indexes[sha256.Sum256(chunk)] = index
	}
	var references, literals []byte
	previous := 0
	for _, chunk := range splitChunks(target, sizeBitCount) {
		if index, found := indexes[sha256.Sum256(chunk)]; found {
			references, previous = binary.AppendVarint(append(references, 0), int64(index-previous)), index
		} else {
			references, literals = binary.AppendUvarint(references, uint64(len(chunk))), append(literals, chunk...)
		}
	}
	return compressWithDictionary(b, nil, append(references, literals...), zstd.SpeedDefault)
}

// splitChunks cuts data where the top bits of a gear hash are 0, into chunks of a quarter to eight times the mean size.
func splitChunks(data []byte, sizeBitCount int) (chunks [][]byte) {
	var gear [256]uint64
	random := rand.New(rand.NewPCG(3, 4))
	for index := range gear {
		gear[index] = random.Uint64()
	}
	var hash uint64
	start := 0
	for index, value := range data {
		hash = hash<<1 + gear[value]
		if size := index + 1 - start; size >= 1<<sizeBitCount/4 && hash>>(64-sizeBitCount) == 0 || size >= 8<<sizeBitCount || index == len(data)-1 {
			chunks, start = append(chunks, data[start:index+1]), index+1
		}
	}
	return chunks
}
