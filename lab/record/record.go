// Package record holds what one machine saw in a run, stores it compactly, and
// merges the records of all machines into a checked report.
package record

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// formatName starts each file. It changes with the meaning of any field.
const formatName = "kernwick lab record 4"

// Header is the part of a record that is needed before any message can be checked.
type Header struct {
	// Scenario is the text of the scenario, whose seed Seed replaces.
	Scenario []byte
	Seed     uint64
	// StartedAt is the start of the publish phase, on which the machines agreed.
	StartedAt                     time.Time
	MachineCount, NodesPerProcess int
	Machine                       report.Machine
	Timeline                      checker.Timeline
	// Zones has the closures of the machine's sites, and the views of its robots.
	Zones checker.ZoneLog

	// Findings has the violations that the machine found by itself, and Errors what it could not do.
	Findings []checker.Finding
	Errors   []string

	// These are as in report.Run.
	CPU, EmulatorCPU, MachineCPU time.Duration
	MaxRSSBytes, MaxPrivateBytes map[string]uint64
	Resources                    []report.ResourceSample
	// Counters is by node, and has the machine's own nodes.
	Counters map[int]emulator.Counters
}

// Record is what one machine saw.
type Record struct {
	Header
	// Messages has the publishes of the machine's senders.
	Messages []*checker.Message
	Logs     Logs
}

// Source provides one record, so that a merge holds only one at a time.
type Source interface {
	ReadHeader() (*Header, error)
	ReadRecord() (*Record, error)
}

// ReadHeader implements Source.
func (r *Record) ReadHeader() (*Header, error) { return &r.Header, nil }

// ReadRecord implements Source.
func (r *Record) ReadRecord() (*Record, error) { return r, nil }

// Write writes the record as gob values in one checksummed Zstandard frame.
func (r *Record) Write(output io.Writer) error {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(compressor)
	return errors.Join(encoder.Encode(formatName), encoder.Encode(&r.Header), encoder.Encode(r.Messages), encoder.Encode(&r.Logs), compressor.Close())
}

// File is the path of a written record. It implements Source.
type File string

// ReadHeader implements Source.
func (f File) ReadHeader() (*Header, error) {
	record, err := f.readFile(false)
	return &record.Header, err
}

// ReadRecord implements Source.
func (f File) ReadRecord() (*Record, error) { return f.readFile(true) }

func (f File) readFile(hasBody bool) (*Record, error) {
	record := &Record{}
	file, err := os.Open(string(f))
	if err != nil {
		return record, err
	}
	defer file.Close()
	if err := record.decodeFrom(file, hasBody); err != nil {
		return record, fmt.Errorf("%s is not a complete and intact record of `kernwick lab run`: %w", f, err)
	}
	return record, nil
}

// decodeFrom reads input to its end even without the body, since the checksum comes last.
func (r *Record) decodeFrom(input io.Reader, hasBody bool) error {
	decompressor, err := zstd.NewReader(input)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	var format string
	if err := decoder.Decode(&format); err != nil {
		return err
	} else if format != formatName {
		return fmt.Errorf("its format is %q, expected %q", format, formatName)
	}
	if err = decoder.Decode(&r.Header); err == nil && hasBody {
		err = errors.Join(decoder.Decode(&r.Messages), decoder.Decode(&r.Logs))
	}
	if err == nil {
		_, err = io.Copy(io.Discard, decompressor)
	}
	return err
}

// Condense shrinks the messages, and returns the violations that they no longer show.
func (r *Record) Condense(s *scenario.Scenario, plan *scenario.Plan) *checker.Violations {
	condenser := checker.NewCondenser(s, plan, r.Timeline.Voters)
	for index, message := range r.Messages {
		r.Messages[index] = condenser.Condense(message)
	}
	return condenser.GetViolations()
}
