package delta

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// Decoder reads the payload that a delta describes. The caller must check its digest.
type Decoder struct {
	base         io.ReaderAt
	instructions *bufio.Reader
	// literalBytes and copyBytes remain of the current instruction, and needsCopy means that its copy length is unread.
	literalBytes, copyBytes uint64
	needsCopy               bool
	basePosition            int64
}

// NewDecoder returns a decoder that starts no goroutine, and so needs no Close.
func NewDecoder(base io.ReaderAt, delta io.Reader) (*Decoder, error) {
	// The wrapper hides the type of a bytes.Reader, whose whole content the library would decode at once.
	decompressor, err := zstd.NewReader(struct{ io.Reader }{delta},
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return nil, err
	}
	return &Decoder{base: base, instructions: bufio.NewReader(decompressor)}, nil
}

// Read implements io.Reader.
func (d *Decoder) Read(buffer []byte) (count int, err error) {
	for d.literalBytes == 0 && d.copyBytes == 0 {
		if err := d.readLength(); err != nil {
			return 0, err
		}
	}
	if d.literalBytes > 0 {
		count, err = io.ReadFull(d.instructions, buffer[:min(uint64(len(buffer)), d.literalBytes)])
		d.literalBytes -= uint64(count)
	} else {
		buffer = buffer[:min(uint64(len(buffer)), d.copyBytes)]
		if count, err = d.base.ReadAt(buffer, d.basePosition); count == len(buffer) {
			err = nil
		} else {
			err = fmt.Errorf("copy of %d bytes at offset %d of the base: %w", len(buffer), d.basePosition, rejectEOF(err))
		}
		d.copyBytes -= uint64(count)
	}
	d.basePosition += int64(count)
	return count, rejectEOF(err)
}

// readLength starts the next literal or copy. It returns io.EOF only between two instructions.
func (d *Decoder) readLength() (err error) {
	if d.needsCopy = !d.needsCopy; d.needsCopy {
		d.literalBytes, err = binary.ReadUvarint(d.instructions)
		return err
	}
	if d.copyBytes, err = binary.ReadUvarint(d.instructions); err != nil {
		return rejectEOF(err)
	}
	if d.copyBytes == 0 {
		// Only the last instruction has no copy. A run of empty ones would take time without output.
		if _, err = d.instructions.Peek(1); err == nil {
			return errors.New("an instruction without a copy is not the last")
		}
		return err
	}
	shift, err := binary.ReadVarint(d.instructions)
	d.basePosition += shift
	return rejectEOF(err)
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
