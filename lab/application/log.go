// Package application is the program that every lab node runs on the public Go
// API. It logs everything that it is handed, and the checker reads that log.
package application

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
)

// maxLineBytes bounds a line of the log. Real lines are far shorter.
const maxLineBytes = 64 << 10

// Record is one line of an application log: a message, or a gap notice if Gap is true.
type Record struct {
	Sender string `json:"sender"`

	ID       string `json:"id"`
	Sequence uint64 `json:"sequence"`
	Size     uint64 `json:"size"`
	// SHA256 is the hexadecimal digest of the bytes that the application read.
	SHA256 string `json:"sha256"`

	Gap           bool   `json:"gap"`
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
	Reason        string `json:"reason"`
	// Epoch qualifies LastSequence. A message has its epoch in its ID.
	Epoch uint64 `json:"epoch"`
}

// appendLine appends the fields of the record's kind as one line of JSON. The
// strings are validated names, IDs, digests and reasons, which need no escaping.
func (r *Record) appendLine(line []byte) []byte {
	appendText := func(prefix, value string) { line = append(append(append(line, prefix...), value...), '"') }
	appendNumber := func(prefix string, value uint64) { line = strconv.AppendUint(append(line, prefix...), value, 10) }
	if r.Gap {
		appendText(`{"gap":true,"sender":"`, r.Sender)
		appendNumber(`,"first_sequence":`, r.FirstSequence)
		appendNumber(`,"last_sequence":`, r.LastSequence)
		appendText(`,"reason":"`, r.Reason)
		appendNumber(`,"epoch":`, r.Epoch)
	} else {
		appendText(`{"id":"`, r.ID)
		appendText(`,"sender":"`, r.Sender)
		appendNumber(`,"sequence":`, r.Sequence)
		appendNumber(`,"size":`, r.Size)
		appendText(`,"sha256":"`, r.SHA256)
	}
	return append(line, "}\n"...)
}

// ReadLog calls visit for each line of the log at path, in order. It ignores a
// last line without a newline, which is torn or still being written. The record
// is valid only during the call.
func ReadLog(path string, visit func(*Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := parseLog(file, visit); err != nil {
		return fmt.Errorf("application log %s: %w", path, err)
	}
	return nil
}

var errInvalidLine = errors.New("invalid line")

// parseLog returns the length of the lines that it visited.
func parseLog(input io.Reader, visit func(*Record) error) (validBytes int64, err error) {
	reader := bufio.NewReaderSize(input, maxLineBytes)
	var record Record
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			return validBytes, nil
		} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return validBytes, err
		}
		record = Record{}
		if err = errors.Join(err, json.Unmarshal(line, &record)); err != nil {
			return validBytes, fmt.Errorf("%w %d: %w", errInvalidLine, lineNumber, err)
		}
		if err := visit(&record); err != nil {
			return validBytes, err
		}
		validBytes += int64(len(line))
	}
}
