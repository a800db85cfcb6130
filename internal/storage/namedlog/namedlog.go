// Package namedlog stores a few named values in a log.
package namedlog

import (
	"cmp"
	"fmt"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// recordKind is the only kind in the log: a length-prefixed name, then the content.
const recordKind = 1

// Log keeps the latest content under each of a few names. Nothing waits for a write, so a crash can lose the last ones.
type Log struct {
	log     *store.Log
	records map[string]*store.Record
}

// Open returns the readable contents in the order in which they were written. A name may occur more than once.
// The default of config.Name is "directory".
func Open(config store.Config) (*Log, [][]byte, error) {
	config.Name, config.SegmentBytes = cmp.Or(config.Name, "directory"), 256<<10
	log, records, err := store.Open(config)
	if err != nil {
		return nil, nil, fmt.Errorf("open the %s log: %w", config.Name, err)
	}
	values := &Log{log: log, records: map[string]*store.Record{}}
	var contents [][]byte
	for _, record := range records {
		data, err := log.Read(record, nil)
		if err != nil {
			return nil, nil, fmt.Errorf("read the %s log: %w", config.Name, err)
		}
		reader := codec.NewReader(data)
		values.replaceRecord(reader.Text(message.MaxNameLength), record)
		contents = append(contents, reader.Rest())
	}
	return values, contents, nil
}

// ReadContents returns the contents that Open would, without changing the directory.
func ReadContents(directory store.FS) ([][]byte, error) {
	values, contents, err := Open(store.Config{FS: store.WithoutWrites(directory)})
	if err != nil {
		return nil, err
	}
	return contents, values.Close()
}

// Put replaces the content of name.
func (l *Log) Put(name string, content []byte) {
	l.replaceRecord(name, l.log.Append(recordKind, codec.AppendBytes(nil, name), content))
	// The log itself reports a disk error and writes the record again when the disk recovers.
	l.log.Sync(func(monotonic.Time, error) {})
}

// Delete makes the content of name reclaimable. A later Open may still return it, or an earlier content of name.
func (l *Log) Delete(name string) {
	l.replaceRecord(name, nil)
	delete(l.records, name)
}

// IsWriting reports whether a content is not yet durable.
func (l *Log) IsWriting() bool { return l.log.BufferedBytes() > 0 }

// Err returns the error of the last write, or nil.
func (l *Log) Err() error { return l.log.Err() }

func (l *Log) replaceRecord(name string, record *store.Record) {
	if previous := l.records[name]; previous != nil {
		l.log.Release(previous)
	}
	l.records[name] = record
}

// Advance starts pending writes and returns the next deadline.
func (l *Log) Advance(now monotonic.Time) monotonic.Time { return l.log.Advance(now) }

// Close closes the log.
func (l *Log) Close() error { return l.log.Close() }
