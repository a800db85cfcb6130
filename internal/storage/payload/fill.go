package payload

import (
	"errors"
	"fmt"
	"io"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/delta"
)

// fillStepBytes is what one job produces, and so what the core hashes and logs at a time.
const fillStepBytes = 128 << 10

// Filler writes a blob from a source that is too slow for the core. It holds one step of it in memory.
// Like any other write, it completes the blob only if the digest matches.
type Filler struct {
	target *Blob
	source io.Reader
	// readers are those that source uses.
	readers             []*Reader
	buffer              []byte
	offset              uint32
	isRunning, isClosed bool
	err                 error
}

// NewFiller returns a filler that reads the bytes of target from source.
func NewFiller(target *Blob, source io.Reader) *Filler {
	return &Filler{target: target, source: source, buffer: make([]byte, min(fillStepBytes, target.size))}
}

// NewRebuilder returns a filler that applies the delta in difference to base. Both must be complete, and may be deleted afterwards.
func NewRebuilder(target, base, difference *Blob) *Filler {
	readers := []*Reader{base.NewReader(), difference.NewReader()}
	decoder, err := delta.NewDecoder(readers[0], readers[1])
	filler := NewFiller(target, decoder)
	filler.readers, filler.err = readers, err
	return filler
}

// Err is not nil once the filler has ended without completing its blob.
func (f *Filler) Err() error { return f.err }

// StartStep submits the next job, unless one is running or the filler has ended. handleWrite follows the job's write or failure.
func (f *Filler) StartStep(submit job.Submit, handleWrite func(monotonic.Time)) {
	if f.isRunning || f.isClosed || f.err != nil {
		return
	}
	if f.offset == f.target.size {
		f.err = errors.New("the payload has lost bytes since they were written")
		return
	}
	f.isRunning = true
	step := f.buffer[:min(uint32(len(f.buffer)), f.target.size-f.offset)]
	var err error
	submit(job.Job{
		Run: func() { _, err = io.ReadFull(f.source, step) },
		Finish: func(now monotonic.Time) {
			if f.isRunning = false; f.isClosed {
				f.closeReaders()
				return
			}
			f.finishStep(step, err)
			handleWrite(now)
		},
	})
}

func (f *Filler) finishStep(step []byte, err error) {
	if err != nil {
		f.err = fmt.Errorf("bytes at offset %d: %w", f.offset, err)
		return
	}
	f.target.Write(f.offset, step)
	if f.offset += uint32(len(step)); f.offset == f.target.size && !f.target.IsComplete() {
		f.err = fmt.Errorf("the bytes do not match the digest %s", f.target.digest)
	}
}

// Close ends the writes. It may be called on a nil Filler, and more than once.
func (f *Filler) Close() {
	if f == nil {
		return
	}
	if f.isClosed = true; !f.isRunning {
		f.closeReaders()
	}
}

func (f *Filler) closeReaders() {
	for _, reader := range f.readers {
		_ = reader.Close() // It has failed a step, and Close makes the corrupt bytes missing.
	}
	f.readers = nil
}
