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
	payload, own := make([]byte, publish.Size), s.newByteSource(uint64(publish.Index), 0)
	if s.Traffic[publish.Traffic].Payload == PayloadVersions {
		_, _ = s.newByteSource(uint64(publish.Sender), 1).Read(payload) // Read never fails.
		editVersion(payload, own)
	} else {
		_, _ = own.Read(payload)
	}
	return payload
}

func (s *Scenario) newByteSource(index uint64, kind byte) *rand.ChaCha8 {
	seed := [32]byte{16: kind}
	binary.LittleEndian.PutUint64(seed[:], s.Seed)
	binary.LittleEndian.PutUint64(seed[8:], index)
	return rand.NewChaCha8(seed)
}

// editVersion makes 1/75 of payload new, in 16 ranges. Half of them are insertions, which push bytes out at the end.
// Another version lacks these bytes, and has those that the other half replaced. That makes 2%.
func editVersion(payload []byte, source *rand.ChaCha8) {
	const editCount = 16
	length, random := max(len(payload)/75/editCount, 1), rand.New(source)
	for edit := range editCount {
		rest := payload[random.IntN(len(payload)-length+1):]
		if edit%2 == 0 {
			copy(rest[length:], rest)
		}
		_, _ = source.Read(rest[:length])
	}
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

// GetVersionSubject returns the subject of a publish of PayloadVersions, and otherwise nothing.
func (s *Scenario) GetVersionSubject(publish *Publish) string {
	if s.Traffic[publish.Traffic].Payload != PayloadVersions {
		return ""
	}
	return fmt.Sprintf("map@%d", publish.Index)
}
