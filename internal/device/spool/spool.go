// Package spool writes each entry of an inbox to a directory, once and in order,
// even across crashes and when another program removes the files.
//
// An entry is synced under a hidden directory, the cursor that covers it is
// stored, and then the entry is renamed into view. Recovery finishes the rename
// if the cursor was stored, and otherwise deletes the entry.
package spool

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	stateDirectoryName = ".kernwick"
	stateFileName      = "state.json"
	newStateFileName   = "state.json.new"
	stagedFilePrefix   = "staged-"
	gapExtension       = ".gap"
)

// state is the content of the state file.
type state struct {
	Cursor kernwick.Cursor `json:"cursor"`
	// Count is the number of entries written. It numbers the files.
	Count uint64 `json:"count"`
	// LastName is the name of the last file.
	LastName string `json:"last_name,omitempty"`
}

// Spool is an output directory. It is not safe for concurrent use, and excludes other processes until Close.
type Spool struct {
	directory string
	hidden    store.FS
	state     state
}

// Open creates or recovers directory. A new one starts at initial.
func Open(directory string, initial kernwick.Cursor) (*Spool, error) {
	if err := store.CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	hidden, err := store.NewOSFS(filepath.Join(directory, stateDirectoryName))
	if err != nil {
		return nil, err
	}
	s := &Spool{directory: directory, hidden: hidden, state: state{Cursor: initial.Clone()}}
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(err, hidden.Close())
	}
	return s, nil
}

func (s *Spool) getHiddenPath(name string) string {
	return filepath.Join(s.directory, stateDirectoryName, name)
}

func (s *Spool) recoverState() error {
	if data, err := os.ReadFile(s.getHiddenPath(stateFileName)); err == nil {
		if err := json.Unmarshal(data, &s.state); err != nil {
			return fmt.Errorf("%s: %w", s.getHiddenPath(stateFileName), err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names, err := s.hidden.List()
	for _, name := range names {
		if name == stagedFilePrefix+s.state.LastName {
			// The previous process may have ended between the rename of the state and its sync.
			if err = cmp.Or(err, s.hidden.SyncDirectory()); err == nil {
				err = s.revealLastFile()
			}
		} else if strings.HasPrefix(name, stagedFilePrefix) {
			err = cmp.Or(err, s.hidden.Remove(name))
		}
	}
	return err
}

// Cursor returns the position after the last file.
func (s *Spool) Cursor() kernwick.Cursor { return s.state.Cursor.Clone() }

// Close releases the directory.
func (s *Spool) Close() error { return s.hidden.Close() }

// Write stores entry durably and returns the path of its file. After an error, the Spool must be opened again.
func (s *Spool) Write(entry kernwick.Entry) (path string, err error) {
	extension, content, size, err := selectContent(entry)
	if err != nil {
		return "", err
	}
	next := state{Cursor: s.Cursor(), Count: s.state.Count + 1}
	next.Cursor.Advance(entry.ID)
	next.LastName = fmt.Sprintf("%012d-%s%s", next.Count, url.PathEscape(entry.ID.String()), extension)
	if err := s.writeHiddenFile(stagedFilePrefix+next.LastName, content, size); err != nil {
		return "", fmt.Errorf("write %s to %s: %w", entry.ID, s.directory, err)
	}
	if err := s.storeState(next); err != nil {
		return "", fmt.Errorf("store the cursor in %s: %w", s.directory, err)
	}
	return filepath.Join(s.directory, next.LastName), s.revealLastFile()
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

func (s *Spool) writeHiddenFile(name string, content io.Reader, size int64) error {
	file, err := os.Create(s.getHiddenPath(name))
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, content, size)
	return cmp.Or(err, file.Sync(), file.Close())
}

func (s *Spool) storeState(next state) error {
	data, err := json.Marshal(next)
	if err != nil {
		return err
	}
	// The first directory sync makes the staged file durable before the state that refers to it.
	if err := cmp.Or(s.writeHiddenFile(newStateFileName, bytes.NewReader(data), int64(len(data))), s.hidden.SyncDirectory()); err != nil {
		return err
	}
	if err := cmp.Or(s.hidden.Rename(newStateFileName, stateFileName), s.hidden.SyncDirectory()); err != nil {
		return err
	}
	s.state = next
	return nil
}

func (s *Spool) revealLastFile() error {
	if err := os.Rename(s.getHiddenPath(stagedFilePrefix+s.state.LastName), filepath.Join(s.directory, s.state.LastName)); err != nil {
		return err
	}
	directory, err := os.Open(s.directory)
	if err != nil {
		return err
	}
	// A rename changes two directories. A staged entry that came back would be revealed twice.
	return cmp.Or(directory.Sync(), directory.Close(), s.hidden.SyncDirectory())
}
