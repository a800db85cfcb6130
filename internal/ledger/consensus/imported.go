package consensus

import (
	"io"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// ImportedTerm and ImportedIndex end every imported log. That precedes each entry of a history, and is not an empty
// log, so a voter that joins later gets the snapshot.
const (
	ImportedTerm  = 1
	ImportedIndex = 1
)

// WriteImportedSnapshot durably makes files, which have no log, one that consists of a snapshot. It blocks.
func WriteImportedSnapshot(files store.FS, voters []Voter, writeState func(io.Writer) error) error {
	if err := validateVoters(voters); err != nil {
		return err
	}
	info := snapshotInfo{position: position{term: ImportedTerm, index: ImportedIndex}, members: newMembership(voters)}
	_, err := writeSnapshotFile(files, info, writeState)
	return err
}
