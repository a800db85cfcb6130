package voterrecord

import (
	"errors"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// ProvenanceFileName is a file that contains its own birth time, which a copy of it does not have.
const ProvenanceFileName = "provenance"

// ReadProvenance reports whether files were restored from a backup. Without hasBirthTime, that is unknown.
func ReadProvenance(files store.FS) (isCopy, hasBirthTime bool) {
	birthTime, err := store.GetBirthTime(files, ProvenanceFileName)
	if err != nil {
		return false, false
	}
	content, err := store.ReadFile(files, ProvenanceFileName)
	return err != nil || !slices.Equal(content, codec.AppendUint(nil, birthTime)), true
}

// WriteProvenance replaces the file by one with a new birth time.
func WriteProvenance(files store.FS) error {
	const temporaryName = ProvenanceFileName + ".new"
	file, err := files.Create(temporaryName)
	if err != nil {
		return err
	}
	birthTime, err := store.GetBirthTime(files, temporaryName)
	if err == nil {
		_, err = file.WriteAt(codec.AppendUint(nil, birthTime), 0)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, files.Remove(temporaryName))
	}
	return errors.Join(files.Rename(temporaryName, ProvenanceFileName), files.SyncDirectory())
}
