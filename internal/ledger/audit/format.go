package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// fileHeader is the magic and the format version.
	fileHeader       = "KWAU\x01\x00\x00\x00"
	magicBytes       = 4
	frameHeaderBytes = 8
	// indexOffsetBytes is the size of the last field of a sealed file.
	indexOffsetBytes = 4
	// maxFrameBytes bounds a frame, and the events of a block or page after decompression.
	maxFrameBytes = 4 << 20
)

var errChecksum = errors.New("frame has a wrong length or checksum")

// Range describes consecutive events: those after Previous, through Last.
type Range struct {
	_                struct{} `cbor:",toarray"`
	Previous, Last   Position
	Earliest, Latest Time
}

func (r *Range) isEmpty() bool { return r.Last == Position{} }

// extendRange adds next, which continues r.
func (r *Range) extendRange(next Range) {
	if r.isEmpty() {
		*r = next
		return
	}
	r.Last, r.Earliest, r.Latest = next.Last, min(r.Earliest, next.Earliest), max(r.Latest, next.Latest)
}

// block holds the events of Range, which are all in one epoch.
type block struct {
	_     struct{} `cbor:",toarray"`
	Range Range
	// Events is a compressed sequence of CBOR items.
	Events []byte
}

// fileIndex ends a sealed file, so that a query can skip the file.
type fileIndex struct {
	_     struct{} `cbor:",toarray"`
	Range Range
	// Senders has, for each sender, the lowest and the highest message that an event names.
	Senders map[message.Sender][2]MessageID
}

func (f *fileIndex) addMessage(id MessageID) {
	if id.Sender == "" {
		return
	}
	if f.Senders == nil {
		f.Senders = map[message.Sender][2]MessageID{}
	}
	bounds, isKnown := f.Senders[id.Sender]
	if !isKnown || bounds[0].getSerial().After(id.getSerial()) {
		bounds[0] = id
	}
	if id.getSerial().After(bounds[1].getSerial()) {
		bounds[1] = id
	}
	f.Senders[id.Sender] = bounds
}

func (f *fileIndex) mayName(id MessageID) bool {
	bounds, isKnown := f.Senders[id.Sender]
	return isKnown && !bounds[0].getSerial().After(id.getSerial()) && !id.getSerial().After(bounds[1].getSerial())
}

// codecs is created on first use, so that a node without a ledger allocates none of it.
type codecs struct {
	encoding     cbor.EncMode
	decoding     cbor.DecMode
	compressor   *zstd.Encoder
	decompressor *zstd.Decoder
}

var getCodecs = sync.OnceValue(func() (c codecs) {
	var errs [4]error
	c.encoding, errs[0] = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()
	c.decoding, errs[1] = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	c.compressor, errs[2] = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithWindowSize(blockBytes), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	c.decompressor, errs[3] = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxFrameBytes))
	if err := errors.Join(errs[:]...); err != nil {
		panic(err)
	}
	return c
})

func appendCBOR[T any](buffer []byte, value *T) []byte {
	data, err := getCodecs().encoding.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("audit: %T is not encodable: %v", value, err))
	}
	return append(buffer, data...)
}

func compressEvents(data []byte) []byte { return getCodecs().compressor.EncodeAll(data, nil) }

// decodeEvents parses the result of compressEvents.
func decodeEvents(compressedData []byte) (events []Event, err error) {
	data, err := getCodecs().decompressor.DecodeAll(compressedData, nil)
	for err == nil && len(data) > 0 {
		events = append(events, Event{})
		data, err = getCodecs().decoding.UnmarshalFirst(data, &events[len(events)-1])
	}
	if err != nil {
		return nil, fmt.Errorf("decode audit events: %w", err)
	}
	return events, nil
}

func (b *block) decodeEvents() ([]Event, error) {
	events, err := decodeEvents(b.Events)
	for i := range events {
		events[i].Position = b.Range.Last
		events[i].Position.Number -= uint64(len(events) - 1 - i)
	}
	return events, err
}

func computeChecksum(body []byte) uint32 {
	return crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))
}

// appendFrame appends the length and the checksum of value's encoding, then the encoding.
func appendFrame[T block | fileIndex | ageCheckpoints](buffer []byte, value *T) []byte {
	body := appendCBOR(nil, value)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(buffer, computeChecksum(body)), body...)
}

func readFrame[T block | fileIndex | ageCheckpoints](source io.Reader) (*T, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length == 0 || length > maxFrameBytes {
		return nil, errChecksum
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(source, body); err != nil {
		return nil, err
	}
	if computeChecksum(body) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, errChecksum
	}
	value := new(T)
	return value, getCodecs().decoding.Unmarshal(body, value)
}
