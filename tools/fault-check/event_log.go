package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// recorder appends each event with one write, so a killed process loses no completed one.
type recorder struct{ file *os.File }

// openRecorder drops an incomplete last line.
func openRecorder(directory, name string) recorder {
	exitOnError(os.MkdirAll(directory, 0o700))
	file, err := os.OpenFile(filepath.Join(directory, name+".jsonl"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	exitOnError(err)
	content, err := os.ReadFile(file.Name())
	exitOnError(err)
	exitOnError(file.Truncate(int64(bytes.LastIndexByte(content, '\n') + 1)))
	return recorder{file}
}

func (r recorder) writeEvent(e record.Event) { exitOnError(json.NewEncoder(r.file).Encode(e)) }

func (r recorder) recordComparison(name record.Rule, description string, actual any, expected ...any) {
	c := &record.Comparison{Rule: name, Name: fmt.Sprintf("%.300s", description), Actual: fmt.Sprint(actual)}
	for _, value := range expected {
		c.Expected = append(c.Expected, fmt.Sprint(value))
	}
	r.writeEvent(record.Event{Comparison: c})
}

// readRecord reads each .jsonl file at or below root.
func readRecord(root string) ([]record.Event, error) {
	var events []record.Event
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".jsonl" {
			return err
		}
		content, err := os.ReadFile(path)
		for line := range bytes.Lines(content) {
			var e record.Event
			if err := json.Unmarshal(line, &e); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			events = append(events, e)
		}
		return err
	})
	return events, err
}
