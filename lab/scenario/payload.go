package scenario

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

// GetContentType returns the media type of the payloads.
func (k PayloadKind) GetContentType() string {
	if k == PayloadJSON {
		return "application/json"
	}
	return "application/octet-stream"
}

// BuildPayload generates the bytes of a publish. They are new for each message, and the same for the same seed.
func (s *Scenario) BuildPayload(publish *Publish) []byte {
	if publish.Size == 0 {
		return nil
	}
	if s.Traffic[publish.Traffic].Payload == PayloadJSON {
		return buildJSON(int(publish.Size), rand.New(rand.NewPCG(s.Seed, payloadStream+uint64(publish.Index))))
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.Seed)
	binary.LittleEndian.PutUint64(seed[8:], uint64(publish.Index))
	payload := make([]byte, publish.Size)
	_, _ = rand.NewChaCha8(seed).Read(payload) // Read never fails.
	return payload
}

// buildJSON returns a valid document of exactly size bytes: an array of
// waypoints with random values, which compresses about as real telemetry does.
func buildJSON(size int, random *rand.Rand) []byte {
	if size < len("[]") {
		return []byte{'0' + byte(random.IntN(10))}
	}
	document := append(make([]byte, 0, size+128), '[')
	for separator := ""; ; separator = "," {
		extended := fmt.Appendf(document, `%s{"id":"%08x","x":%d,"y":%d,"speed_limit":%d}`,
			separator, random.Uint32(), random.IntN(200_000), random.IntN(200_000), random.IntN(2000))
		if len(extended) >= size {
			break
		}
		document = extended
	}
	document = append(document, bytes.Repeat([]byte{' '}, size-1-len(document))...)
	return append(document, ']')
}
