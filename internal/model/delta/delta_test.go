package delta

import (
	"bytes"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/model/message"
)

func decodeAll(base, encoded []byte) ([]byte, error) {
	decoder, err := NewDecoder(bytes.NewReader(base), bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(decoder, 2*mapBytes))
}

func compressInstructions(t *testing.T, instructions []byte, options ...zstd.EOption) []byte {
	t.Helper()
	encoder, err := zstd.NewWriter(nil, append([]zstd.EOption{zstd.WithWindowSize(windowBytes), zstd.WithSingleSegment(false)}, options...)...)
	testcheck.RequireNoError(t, err)
	return encoder.EncodeAll(instructions, nil)
}

func TestChangeOfTwoPercentOfAMapTakesAtMostThreePercent(t *testing.T) {
	for _, format := range slices.DeleteFunc(slices.Clone(mapFormats), func(format mapFormat) bool { return format.isGzipped }) {
		for _, change := range changeNames {
			base, target := format.generateVersions(change)
			encoded := Encode(base, target)
			if actual, err := decodeAll(base, encoded); err != nil || !bytes.Equal(actual, target) || len(encoded) > len(target)*3/100 {
				t.Errorf("%s, %s: %d bytes decode to %d of %d, error %v", format.name, change, len(encoded), len(actual), len(target), err)
			}
		}
	}
}

func TestUnrelatedPayloadHasNoDelta(t *testing.T) {
	base, target, source := make([]byte, MinPayloadBytes), make([]byte, MinPayloadBytes), rand.NewChaCha8([32]byte{})
	_, _ = source.Read(base)
	_, _ = source.Read(target)
	if encoded := Encode(base, target); encoded != nil {
		t.Errorf("the delta has %d bytes, expected none", len(encoded))
	}
}

// Devices in the field decode these instructions.
func TestInstructionsKeepTheirMeaning(t *testing.T) {
	instructions, err := hex.DecodeString("000304" + "0158" + "0200" + "00020f" + "02595a00")
	testcheck.RequireNoError(t, err)
	if actual, err := decodeAll([]byte("abcdefghij"), compressInstructions(t, instructions)); err != nil || string(actual) != "cdeXghabYZ" {
		t.Errorf("the payload is %q, error %v; expected cdeXghabYZ", actual, err)
	}
}

func TestInvalidDeltasAreErrors(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"a copy beyond the base":    compressInstructions(t, []byte{0, 11, 0}),
		"a copy before the base":    compressInstructions(t, []byte{0, 1, 1}),
		"a truncated literal":       compressInstructions(t, []byte{5, 'a'}),
		"a missing copy length":     compressInstructions(t, []byte{1, 'a'}),
		"a missing shift":           compressInstructions(t, []byte{0, 1}),
		"empty instructions":        compressInstructions(t, make([]byte, 4)),
		"a window beyond the limit": compressInstructions(t, bytes.Repeat([]byte{0, 1, 1}, 1<<20)[2:], zstd.WithWindowSize(8*windowBytes)),
		"no frame":                  []byte("not a frame"),
	} {
		if actual, err := decodeAll([]byte("abcdefghij"), encoded); err == nil {
			t.Errorf("a delta with %s decodes to %d bytes", name, len(actual))
		}
	}
}

func TestDecoderMemoryDoesNotGrowWithThePayload(t *testing.T) {
	const limitBytes = 1 << 20
	base, _ := mapFormats[0].generateVersions("region")
	_, target := mapFormats[1].generateVersions("region")
	encoded := Encode(base, target)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	decoder, err := NewDecoder(bytes.NewReader(base), bytes.NewReader(encoded))
	testcheck.RequireNoError(t, err)
	count, err := io.Copy(io.Discard, decoder)
	runtime.ReadMemStats(&after)
	allocatedBytes := after.TotalAlloc - before.TotalAlloc
	if t.Log(allocatedBytes, "bytes allocated"); err != nil || count != int64(len(target)) || allocatedBytes > limitBytes {
		t.Errorf("decoding %d of %d bytes allocated %d, expected at most %d; error %v", count, len(target), allocatedBytes, limitBytes, err)
	}
}

func TestOnlyALargePayloadWithAVersionHasASeries(t *testing.T) {
	for _, sample := range []struct {
		subject, expected string
		size              uint32
	}{
		{"map@v2", "map", MinPayloadBytes}, {"map@v2@x", "map", MaxPayloadBytes}, {"map@v2", "", MinPayloadBytes - 1}, {"map@v2", "", MaxPayloadBytes + 1},
		{"map", "", MinPayloadBytes}, {"map@", "", MinPayloadBytes}, {"@v2", "", MinPayloadBytes},
	} {
		if actual := GetSeries(message.Bulk, sample.subject, sample.size); actual != sample.expected || GetSeries(message.Safety, sample.subject, sample.size) != "" {
			t.Errorf("GetSeries(%q, %d) is %q, expected %q", sample.subject, sample.size, actual, sample.expected)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	text := bytes.Repeat([]byte("the quick brown fox jumps over the lazy dog "), 9)
	f.Add(text, slices.Concat(text[70:], []byte("edit"), text))
	f.Add([]byte{}, text)
	f.Add(text, []byte{})
	f.Fuzz(func(t *testing.T, base, target []byte) {
		var instructions bytes.Buffer
		testcheck.RequireNoError(t, writeInstructions(&instructions, base, target))
		if actual, err := decodeAll(base, compressInstructions(t, instructions.Bytes())); err != nil || !bytes.Equal(actual, target) {
			t.Fatalf("the payload is %x, error %v; expected %x", actual, err, target)
		}
		_, _ = decodeAll(base, compressInstructions(t, target)) // Arbitrary instructions must not panic.
	})
}
