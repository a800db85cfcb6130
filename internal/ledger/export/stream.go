// Package export defines the file that carries a site's ledger from one history into another: its backup, and the
// result of converting an earlier release's log. docs/reference/export-format.md specifies it.
//
// The package imports nothing else of Kernwick. The format therefore cannot follow a change of the live state by
// accident, and the converter compiles this package beside the code of an earlier release.
package export

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"iter"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

// A file is
//
//	magic | version (uint32, little-endian) | zstd stream of frames
//
// and a frame is
//
//	kind | length of the body (LEB128) | body
//
// The body of a record is CBOR. The frames ascend by kind, and are followed by one of kindEnd,
// whose body is the SHA-256 of the earlier frames.
const (
	magic = "KWEXPORT"
	// Version is the format that a Writer produces.
	Version = 1
	// maxBodyBytes exceeds the largest record, a sender with 2 million subjects.
	maxBodyBytes = 1 << 30
	windowBytes  = 1 << 20
)

var (
	// ErrNotExport means that the input does not start like an export.
	ErrNotExport = errors.New("the file is not a Kernwick export")
	// ErrUnsupported means that a later release has written the input.
	ErrUnsupported = errors.New("the export needs a later release of Kernwick")
	// ErrDamaged means that the input is truncated, altered or inconsistent.
	ErrDamaged = errors.New("the export is damaged")
)

var encodingMode, decodingMode = newCBORModes()

func newCBORModes() (cbor.EncMode, cbor.DecMode) {
	encoding, encodingErr := cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()
	decoding, decodingErr := cbor.DecOptions{
		UTF8: cbor.UTF8DecodeInvalid, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
		MaxArrayElements: maxBodyBytes, MaxMapPairs: maxBodyBytes,
	}.DecMode()
	if err := errors.Join(encodingErr, decodingErr); err != nil {
		panic(err)
	}
	return encoding, decoding
}

// Writer writes an export. It keeps its first error, so a caller may check only that of Finish.
type Writer struct {
	compressor *zstd.Encoder
	checksum   hash.Hash
	sequence   sequenceChecker
	body       bytes.Buffer
	err        error
}

// NewWriter starts an export on output.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{checksum: sha256.New()}
	if _, w.err = output.Write(binary.LittleEndian.AppendUint32([]byte(magic), Version)); w.err == nil {
		w.compressor, w.err = zstd.NewWriter(output,
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowBytes))
	}
	return w
}

// WriteRecord appends record, which must not precede the last one in the order of kinds.
func (w *Writer) WriteRecord(record Record) {
	if w.err == nil {
		w.err = w.sequence.checkRecord(record)
	}
	if w.body.Reset(); w.err == nil {
		w.err = encodingMode.NewEncoder(&w.body).Encode(record)
	}
	w.writeFrame(record.getKind(), w.body.Bytes())
}

func (w *Writer) writeFrame(k kind, body []byte) {
	for _, data := range [][]byte{encodeFramePrefix(k, len(body)), body} {
		if w.err == nil {
			w.checksum.Write(data)
			_, w.err = w.compressor.Write(data)
		}
	}
}

func encodeFramePrefix(k kind, length int) []byte {
	return binary.AppendUvarint([]byte{byte(k)}, uint64(length))
}

// WritePayload appends the parts of one payload.
func (w *Writer) WritePayload(payload PayloadReference, content io.Reader) {
	buffer := make([]byte, min(payload.Size, MaxPartBytes))
	for offset := uint32(0); offset < payload.Size && w.err == nil; offset += MaxPartBytes {
		data := buffer[:min(MaxPartBytes, payload.Size-offset)]
		_, w.err = io.ReadFull(content, data)
		w.WriteRecord(&PayloadPart{Digest: payload.Digest, Size: payload.Size, Offset: offset, Data: data})
	}
}

// Err returns the first error so far.
func (w *Writer) Err() error { return w.err }

// Finish ends the export. It does not close the output.
func (w *Writer) Finish() error {
	if w.err == nil {
		w.err = w.sequence.checkEnd()
	}
	if w.writeFrame(kindEnd, w.checksum.Sum(nil)); w.err == nil {
		w.err = w.compressor.Close()
	}
	return w.err
}

// ReadRecords yields each record of input, and then an error unless the whole export is intact. A caller must
// therefore give the records no lasting effect before the sequence has ended.
func ReadRecords(input io.Reader) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		if err := readRecords(input, func(record Record) bool { return yield(record, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

func readRecords(input io.Reader, visit func(Record) bool) error {
	source := &errorRecorder{Reader: input}
	if err := readPrefix(source); err != nil {
		return source.explain(err)
	}
	decompressor, err := zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	frames := frameReader{source: bufio.NewReader(decompressor), checksum: sha256.New()}
	for {
		record, err := frames.readRecord()
		if err != nil || record == nil || !visit(record) {
			return source.explain(err)
		}
	}
}

// errorRecorder distinguishes a failure of the input from damage to its content.
type errorRecorder struct {
	io.Reader
	err error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

func (r *errorRecorder) explain(err error) error {
	if err != nil && r.err != nil {
		return r.err
	}
	return err
}

func readPrefix(input io.Reader) error {
	var prefix [len(magic) + 4]byte
	if _, err := io.ReadFull(input, prefix[:]); err != nil || string(prefix[:len(magic)]) != magic {
		return ErrNotExport
	}
	if version := binary.LittleEndian.Uint32(prefix[len(magic):]); version != Version {
		return fmt.Errorf("%w: it has format version %d, and this release reads version %d", ErrUnsupported, version, Version)
	}
	return nil
}

type frameReader struct {
	source   *bufio.Reader
	checksum hash.Hash
	sequence sequenceChecker
	body     bytes.Buffer
	// unsupported describes the first record that this release does not know.
	// It is reported after the checksum, because damage can look the same.
	unsupported error
}

// readRecord returns nil after the last record of an intact export.
func (r *frameReader) readRecord() (Record, error) {
	for {
		k, err := r.readFrame()
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if k == kindEnd {
			return nil, r.checkEnd()
		}
		r.checksum.Write(encodeFramePrefix(k, r.body.Len()))
		r.checksum.Write(r.body.Bytes())
		if record, err := r.decodeRecord(k); record != nil || err != nil {
			return record, err
		}
	}
}

func (r *frameReader) readFrame() (kind, error) {
	first, err := r.source.ReadByte()
	var length uint64
	if err == nil {
		length, err = binary.ReadUvarint(r.source)
	}
	if err == nil && length > maxBodyBytes {
		err = fmt.Errorf("a record claims %d bytes", length)
	}
	if r.body.Reset(); err == nil {
		// The buffer grows only as data arrives, whatever length claims.
		_, err = io.CopyN(&r.body, r.source, int64(length))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, errors.New("it is truncated")
	}
	return kind(first), err
}

// decodeRecord returns nil without an error from the first unsupported record on.
func (r *frameReader) decodeRecord(k kind) (Record, error) {
	record := newRecord(k)
	if record == nil && r.unsupported == nil {
		r.unsupported = fmt.Errorf("%w: it has a record of kind %d", ErrUnsupported, k)
	}
	if r.unsupported != nil {
		return nil, nil
	}
	err := decodingMode.Unmarshal(r.body.Bytes(), record)
	if _, isUnknown := errors.AsType[*cbor.UnknownFieldError](err); isUnknown {
		r.unsupported = fmt.Errorf("%w: a record of kind %d has an unknown key", ErrUnsupported, k)
		return nil, nil
	}
	if err == nil {
		err = r.sequence.checkRecord(record)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return record, nil
}

func (r *frameReader) checkEnd() error {
	if !bytes.Equal(r.body.Bytes(), r.checksum.Sum(nil)) {
		return fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
	}
	if _, err := r.source.ReadByte(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: it does not end after its checksum", ErrDamaged)
	}
	if r.unsupported != nil {
		return r.unsupported
	}
	if err := r.sequence.checkEnd(); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}
