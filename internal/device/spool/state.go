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
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// legacyStateFileName is the state of the first release: plain JSON. It applies until a later state is stored.
	legacyStateFileName = "state.json"
	// stateBlockBytes is the unit in which a state file grows. An overwrite of the same length syncs no metadata.
	stateBlockBytes = 4 << 10
)

// stateFileNames are overwritten in turn. Each holds a CRC-32, the JSON of a state, and zeros.
var stateFileNames = [2]string{"state-0", "state-1"}

type state struct {
	Cursor kernwick.Cursor `json:"cursor"`
	// Count is the number of entries written. It numbers the files.
	Count uint64 `json:"count"`
}

// stateStore keeps the latest state through a power loss.
type stateStore struct {
	state
	files [len(stateFileNames)]store.File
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
	return damagedPath, nil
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
		if err := s.storeState(s.state); err != nil {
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

func (s *stateStore) storeState(next state) error {
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	content := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)
	content = append(content, make([]byte, stateBlockBytes-len(content)%stateBlockBytes)...)
	file := s.files[s.nextIndex]
	_, err = file.WriteAt(content, 0)
	if err := cmp.Or(err, file.Sync()); err != nil {
		return err
	}
	s.state, s.nextIndex = next, (s.nextIndex+1)%len(s.files)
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
