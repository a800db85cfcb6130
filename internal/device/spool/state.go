package spool

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// legacyStateFileName is the state of the first release: plain JSON. It applies until a later state is stored.
	legacyStateFileName = "state.json"
	// baseFileName has a whole cursor, in the format of a state file. It keeps idle senders out of each batch's state.
	baseFileName = "state-base"
	// stateBlockBytes is the unit in which a state file grows. An overwrite of the same length syncs no metadata.
	stateBlockBytes = 4 << 10
)

// stateFileNames are overwritten in turn. Each holds a CRC-32, the JSON of a state, and zeros.
var stateFileNames = [2]string{"state-0", "state-1"}

// stateOf has the cursor as a kernwick.Cursor, or as its text.
type stateOf[Cursor any] struct {
	// Cursor omits the senders that have not changed since baseFileName was written, if HasBase.
	Cursor  Cursor `json:"cursor"`
	HasBase bool   `json:"has_base,omitempty"`
	// Count is the number of entries written. It numbers the files.
	Count uint64 `json:"count"`
}

type state = stateOf[kernwick.Cursor]

// stateStore keeps the latest state through a power loss.
type stateStore struct {
	// state has the Cursor of the start.
	state
	// cursors has the whole cursor. changedTexts has the text of each sender of the stored state, so that a batch encodes only its own.
	cursors      senderCursors
	changedTexts map[string]string
	// baseBudget is the bytes beyond their first block that states may take before a new base is cheaper.
	baseBudget int
	files      [len(stateFileNames)]store.File
	// nextIndex selects the file that the next write may tear.
	nextIndex int
	// isLoaded means that loadState took the state from the file at nextIndex.
	isLoaded bool
}

// loadState replaces the state by each stored one that has a higher Count. damagedPath names a file that fails its checksum, or is empty.
func (s *stateStore) loadState(directory string) (damagedPath string, err error) {
	for index, name := range append(stateFileNames[:], legacyStateFileName) {
		path := filepath.Join(directory, name)
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return "", err
		}
		if name != legacyStateFileName {
			// A new file is empty or has only zeros until its first write is durable.
			if len(bytes.TrimLeft(data, "\x00")) == 0 {
				continue
			}
			data = extractVerifiedJSON(data)
			if data == nil {
				damagedPath = path
				continue
			}
		}
		var stored state
		if err := json.Unmarshal(data, &stored); err != nil {
			return "", fmt.Errorf("%s: %w", path, err)
		}
		if stored.Count > s.Count {
			s.state, s.nextIndex, s.isLoaded = stored, index%len(s.files), name != legacyStateFileName
		}
	}
	s.cursors, s.changedTexts = senderCursors{}, map[string]string{}
	if s.HasBase {
		if err := s.loadBase(filepath.Join(directory, baseFileName)); err != nil {
			return "", err
		}
	}
	s.cursors.replaceSenders(s.Cursor)
	for _, id := range s.Cursor.IDs() {
		s.changedTexts[id.Sender] = s.cursors[id.Sender].String()
	}
	return damagedPath, nil
}

// loadBase may find the base that followed the state. That has the same positions.
func (s *stateStore) loadBase(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var base state
	if json.Unmarshal(extractVerifiedJSON(content), &base) != nil || base.Count > s.Count {
		return fmt.Errorf("%s fails its checksum or is newer than the state, so the cursor is unknown", path)
	}
	s.cursors.replaceSenders(base.Cursor)
	s.baseBudget = len(content)
	return nil
}

// renewBase stores the whole cursor, if that has become cheaper than repeating the changed senders.
func (s *stateStore) renewBase(directory store.FS) error {
	if s.baseBudget >= 0 {
		return nil
	}
	content, err := encodeState(state{Cursor: s.cursors.selectSenders(maps.Keys(s.cursors)), Count: s.Count})
	if err == nil {
		err = store.ReplaceFile(directory, baseFileName, content)
	}
	if err == nil {
		s.HasBase, s.baseBudget = true, len(content)
		clear(s.changedTexts)
	}
	return err
}

// storeBatch stores the state after the entries with ids. After an error, the cursors are ahead of the disk.
func (s *stateStore) storeBatch(ids []kernwick.ID, membership string) error {
	for _, id := range ids {
		cursor := s.cursors[id.Sender]
		local.AdvanceCursor(&cursor, id, membership)
		s.cursors[id.Sender], s.changedTexts[id.Sender] = cursor, cursor.String()
	}
	return s.storeState(s.Count + uint64(len(ids)))
}

// extractVerifiedJSON returns nil if the content of a state file fails its checksum.
func extractVerifiedJSON(content []byte) []byte {
	if len(content) <= crc32.Size {
		return nil
	}
	encoded, _, _ := bytes.Cut(content[crc32.Size:], []byte{0})
	if binary.LittleEndian.Uint32(content) != crc32.ChecksumIEEE(encoded) {
		return nil
	}
	return encoded
}

// openFiles follows loadState. It syncs the file that had the state, which a killed
// process may have left unsynced, and then empties the other one, which may be torn.
func (s *stateStore) openFiles(directory store.FS) (err error) {
	if s.isLoaded {
		s.files[s.nextIndex], err = directory.Open(stateFileNames[s.nextIndex])
		if err != nil {
			return err
		}
		// After a failed sync, only another write makes the pages dirty again.
		if err := s.storeState(s.Count); err != nil {
			return err
		}
	}
	for index, name := range stateFileNames {
		if s.files[index] != nil {
			continue
		}
		s.files[index], err = directory.Create(name)
		if err != nil {
			return err
		}
		if err := s.files[index].Sync(); err != nil {
			return err
		}
	}
	return directory.SyncDirectory()
}

func encodeState[Cursor any](stored stateOf[Cursor]) ([]byte, error) {
	encoded, err := json.Marshal(stored)
	content := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)
	return append(content, make([]byte, stateBlockBytes-len(content)%stateBlockBytes)...), err
}

func (s *stateStore) storeState(count uint64) error {
	text := strings.Join(slices.Sorted(maps.Values(s.changedTexts)), ",")
	content, err := encodeState(stateOf[string]{Cursor: text, HasBase: s.HasBase, Count: count})
	if err != nil {
		return err
	}
	s.baseBudget -= len(content) - stateBlockBytes
	file := s.files[s.nextIndex]
	_, err = file.WriteAt(content, 0)
	if err := cmp.Or(err, file.Sync()); err != nil {
		return err
	}
	s.Count, s.nextIndex = count, (s.nextIndex+1)%len(s.files)
	return nil
}

func (s *stateStore) closeFiles() (err error) {
	for _, file := range s.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
