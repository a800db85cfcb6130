package audit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// The audit log's part of an export. These functions block, and may run beside a Log that has the same files.

// loadArchive describes files without changing them.
func loadArchive(config Config) (*archive, error) {
	config.FS = readOnlyFiles{config.FS}
	stored := &archive{config: &config}
	return stored, stored.loadFiles(config.FS)
}

// readOnlyFiles keeps loadFiles from removing the temporary file of a running Log.
type readOnlyFiles struct{ store.FS }

func (readOnlyFiles) Remove(string) error { return nil }

// VisitEncodedEvents passes the encoding of each event through head to visit, in order. It needs FS and Logger of config.
func VisitEncodedEvents(config Config, head Position, visit func([]byte)) error {
	stored, err := loadArchive(config)
	for last := (Position{}); err == nil && head.After(last); {
		page := stored.readPage(Query{After: last})
		if page.ReadFailure != 0 {
			return fmt.Errorf("the audit events after %x-%d cannot be read", uint64(last.Epoch), last.Number)
		}
		var events []Event
		if events, err = decodeEvents(page.Events); len(events) == 0 {
			break
		}
		for i := range events {
			if last = events[i].Position; !last.After(head) {
				visit(appendCBOR(nil, &events[i]))
			}
		}
	}
	return err
}

// ReadTruncationBytes returns the Config.MaxBytes that has deleted the last file of a voter, or 0 if retention has.
func ReadTruncationBytes(config Config) (int64, error) {
	content, err := store.ReadFile(config.FS, truncationMarker)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	// The marker of an earlier release is empty.
	bound, _ := strconv.ParseInt(string(content), 10, 64)
	return cmp.Or(bound, config.MaxBytes), err
}

// Importer writes, to files of its own, the events of an export that a voter's files lack. InstallImported joins both.
type Importer struct {
	stored  *archive
	added   archive
	pending []Event
	last    Position
}

// NewImporter returns an importer for the voter with config. destination has no audit file.
func NewImporter(config Config, destination store.FS) (*Importer, error) {
	stored, err := loadArchive(config)
	config.FS = destination
	return &Importer{stored: stored, added: archive{config: &config}}, err
}

// AddEvent takes what VisitEncodedEvents has passed on.
func (m *Importer) AddEvent(encoded []byte) error {
	var event Event
	if err := getCodecs().decoding.Unmarshal(encoded, &event); err != nil {
		return fmt.Errorf("decode an audit event: %w", err)
	}
	if !event.Position.After(m.last) {
		return fmt.Errorf("audit event %x-%d is out of order", uint64(event.Position.Epoch), event.Position.Number)
	}
	if m.last = event.Position; !m.stored.hasEvent(event.Position) {
		m.pending = append(m.pending, event)
	}
	if len(m.pending) < flushEventCount {
		return nil
	}
	return m.Flush()
}

// MarkTruncated takes a result of ReadTruncationBytes. A voter with files of its own keeps what those say.
func (m *Importer) MarkTruncated(bound int64) error {
	if bound == 0 || len(m.stored.files) > 0 {
		return nil
	}
	return writeTruncationMarker(m.added.config.FS, bound)
}

// Flush makes the added events durable.
func (m *Importer) Flush() error {
	err := m.added.writeBlocks(&m.added.copied, m.pending, func(Position) bool { return true })
	m.pending = m.pending[:0]
	return err
}

func (a *archive) hasEvent(at Position) bool {
	next := sort.Search(len(a.files), func(i int) bool { return a.files[i].getFirst().After(at) })
	return next > 0 && !at.After(a.files[next-1].Last)
}

// InstallImported moves the audit files below importPrefix among the others of files. A Log with those files must have
// no job, and then needs Reload. After a failure or a crash it can be repeated.
func InstallImported(files store.FS, importPrefix string) (movedCount int, err error) {
	names, err := store.WithPrefix(files, importPrefix).List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, filePrefix) })
	if err != nil || len(names) == 0 {
		return 0, err
	}
	for _, name := range names {
		if err := files.Rename(importPrefix+name, name); err != nil {
			return movedCount, err
		}
		movedCount++
	}
	return movedCount, files.SyncDirectory()
}

// Reload makes the next job list the files again.
func (l *Log) Reload() {
	l.archive = archive{config: l.archive.config}
	l.skipCount++
}
