// Package spool writes each entry of an inbox to a directory, once and in order,
// even across crashes and when another program removes the files.
//
// A batch of entries is synced under a hidden directory, the cursor that covers it is
// stored, and then the entries are renamed into view. Recovery repeats each rename
// that the stored cursor covers, and deletes the other entries. See journal/decisions/file-batches.md.
package spool

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	stateDirectoryName = ".kernwick"
	stagedFilePrefix   = "staged-"
	gapExtension       = ".gap"
)

// Spool is an output directory. It is not safe for concurrent use, and excludes other processes until Close.
type Spool struct {
	directory string
	hidden    store.FS
	stored    stateStore
	// membership is that of the Source.
	membership string
}

// Open creates or recovers the directory of owner, which is a result of FormatOwner. A new one starts at initial.
func Open(directory, owner string, initial kernwick.Cursor) (*Spool, error) {
	if err := store.CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	// This syncs directory first, which an earlier run may have been killed before.
	hidden, err := store.NewOSFS(filepath.Join(directory, stateDirectoryName))
	if err != nil {
		return nil, err
	}
	s := &Spool{directory: directory, hidden: hidden, stored: stateStore{state: state{Cursor: initial}}}
	if err := s.claimDirectory(owner); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Spool) getHiddenPath(name string) string {
	return filepath.Join(s.directory, stateDirectoryName, name)
}

func (s *Spool) getVisiblePath(name string) string { return filepath.Join(s.directory, name) }

// formatNumber returns the start of the name of a file. Names sort by number.
func formatNumber(number uint64) string { return fmt.Sprintf("%012d-", number) }

func (s *Spool) recoverState() error {
	damagedPath, err := s.stored.loadState(s.getHiddenPath(""))
	if err != nil {
		return err
	}
	names, err := s.hidden.List()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, stagedFilePrefix) })
	nextPrefix := stagedFilePrefix + formatNumber(s.stored.Count+1)
	coveredCount, _ := slices.BinarySearch(names, nextPrefix)
	// A torn write of the state leaves its whole batch staged. After other damage, the older state would repeat files.
	isNextStaged := coveredCount < len(names) && strings.HasPrefix(names[coveredCount], nextPrefix)
	if damagedPath != "" && !isNextStaged {
		return fmt.Errorf("%s fails its checksum, so the last file written is unknown", damagedPath)
	}
	err = s.stored.openFiles(s.hidden)
	for index, name := range names {
		switch {
		case err != nil:
			return err
		case index < coveredCount:
			err = s.revealFile(strings.TrimPrefix(name, stagedFilePrefix))
		default:
			err = s.hidden.Remove(name)
		}
	}
	if err != nil || coveredCount == 0 {
		return err
	}
	return s.syncDirectories()
}

// Cursor returns the position after the last file.
func (s *Spool) Cursor() kernwick.Cursor {
	return s.stored.cursors.selectSenders(maps.Keys(s.stored.cursors))
}

// CountEntries returns the number of entries that were ever written to the directory.
func (s *Spool) CountEntries() uint64 { return s.stored.Count }

// Close releases the directory.
func (s *Spool) Close() error {
	return errors.Join(s.stored.closeFiles(), s.hidden.Close())
}

// stagedEntry is an entry whose file is in the hidden directory, open and not yet synced.
type stagedEntry struct {
	kernwick.Entry
	name string
	file *os.File
}

// stageEntry may run concurrently with commitBatch.
func (s *Spool) stageEntry(entry kernwick.Entry, number uint64) (stagedEntry, error) {
	extension, content, size, err := selectContent(entry)
	if err != nil {
		return stagedEntry{}, err
	}
	name := formatNumber(number) + url.PathEscape(entry.ID.String()) + extension
	file, err := os.Create(s.getHiddenPath(stagedFilePrefix + name))
	if err != nil {
		return stagedEntry{}, err
	}
	_, err = io.CopyN(file, content, size)
	if err := cmp.Or(err, allocateBlocks(file)); err != nil {
		return stagedEntry{}, errors.Join(fmt.Errorf("write %s to %s: %w", entry.ID, s.directory, err), file.Close())
	}
	return stagedEntry{entry, name, file}, nil
}

// commitBatch makes the next entries durable and visible, and closes their files.
func (s *Spool) commitBatch(batch []stagedEntry) (err error) {
	var ids []kernwick.ID
	for _, staged := range batch {
		ids = append(ids, staged.ID)
		err = cmp.Or(err, staged.file.Sync(), staged.file.Close())
	}
	if err := cmp.Or(err, s.hidden.SyncDirectory()); err != nil {
		return fmt.Errorf("sync the files in %s: %w", s.directory, err)
	}
	// The base covers only batches whose renames are durable, so it never precedes the state that a recovery falls back to.
	if err = s.stored.renewBase(s.hidden); err == nil {
		err = s.stored.storeBatch(ids, s.membership)
	}
	if err != nil {
		return fmt.Errorf("store the cursor in %s: %w", s.directory, err)
	}
	for _, staged := range batch {
		if err := s.revealFile(staged.name); err != nil {
			return err
		}
	}
	return s.syncDirectories()
}

// selectContent returns the payload of a message, or a gap notice as JSON.
func selectContent(entry kernwick.Entry) (extension string, content io.Reader, size int64, err error) {
	if message := entry.Message; message != nil {
		return selectExtension(message.ContentType), message.Payload, message.Size, nil
	}
	notice, err := json.Marshal(local.Describe(entry))
	notice = append(notice, '\n')
	return gapExtension, bytes.NewReader(notice), int64(len(notice)), err
}

// selectExtension never copies the sender's text into a file name.
func selectExtension(contentType string) string {
	switch mediaType, _, _ := mime.ParseMediaType(contentType); {
	case mediaType == "application/json" || strings.HasSuffix(mediaType, "+json"):
		return ".json"
	case strings.HasPrefix(mediaType, "text/"):
		return ".txt"
	}
	return ".bin"
}

// revealFile must be followed by syncDirectories before any other sync: without a journal, the sync of a new staged file also writes the source of the rename.
func (s *Spool) revealFile(name string) error {
	return os.Rename(s.getHiddenPath(stagedFilePrefix+name), s.getVisiblePath(name))
}

// syncDirectories syncs the destination of the renames before their source.
func (s *Spool) syncDirectories() error {
	if err := durable.SyncPath(s.directory); err != nil {
		return err
	}
	return s.hidden.SyncDirectory()
}
