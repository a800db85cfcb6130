package directory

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

// Files keeps the latest content under each of a few names. Nothing waits for a write, so a crash can lose the last ones.
type Files struct {
	log     *store.Log
	records map[string]*store.Record
}

// OpenFiles returns the readable contents in the order in which they were written. A name may occur more than once.
// The default of config.Name is "directory".
func OpenFiles(config store.Config) (*Files, [][]byte, error) {
	config.Name, config.SegmentBytes = cmp.Or(config.Name, "directory"), 256<<10
	log, records, err := store.Open(config)
	if err != nil {
		return nil, nil, fmt.Errorf("open the %s log: %w", config.Name, err)
	}
	files := &Files{log: log, records: map[string]*store.Record{}}
	var contents [][]byte
	for _, record := range records {
		data, err := log.Read(record, nil)
		if err != nil {
			return nil, nil, fmt.Errorf("read the %s log: %w", config.Name, err)
		}
		reader := codec.NewReader(data)
		files.replaceRecord(reader.Text(message.MaxNameLength), record)
		contents = append(contents, reader.Rest())
	}
	return files, contents, nil
}

// ReadFiles returns the contents that OpenFiles would, without changing the directory.
func ReadFiles(directory store.FS) ([][]byte, error) {
	files, contents, err := OpenFiles(store.Config{FS: store.WithoutWrites(directory)})
	if err != nil {
		return nil, err
	}
	return contents, files.Close()
}

// Put replaces the content of name.
func (f *Files) Put(name string, content []byte) {
	f.replaceRecord(name, f.log.Append(recordKind, codec.AppendBytes(nil, name), content))
	// The log itself reports a disk error and writes the record again when the disk recovers.
	f.log.Sync(func(monotonic.Time, error) {})
}

// IsWriting reports whether a content is not yet durable.
func (f *Files) IsWriting() bool { return f.log.BufferedBytes() > 0 }

func (f *Files) replaceRecord(name string, record *store.Record) {
	if previous := f.records[name]; previous != nil {
		f.log.Release(previous)
	}
	f.records[name] = record
}

// Advance starts pending writes and returns the next deadline.
func (f *Files) Advance(now monotonic.Time) monotonic.Time { return f.log.Advance(now) }

// Close closes the log.
func (f *Files) Close() error { return f.log.Close() }
