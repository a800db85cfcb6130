package ledger

import (
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// SelectImportedLog returns the part of a replica's files in which to put the log of the charter.Import with importID.
func SelectImportedLog(files store.FS, importID uint64) store.FS {
	return voterrecord.SelectLog(files, voterrecord.FormatImportName(importID))
}
