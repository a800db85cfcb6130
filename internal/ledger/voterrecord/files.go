package voterrecord

import (
	"github.com/kernwick/kernwick/internal/storage/ledgerfiles"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// PageLogName is the name of the log of a replica's pages.
const PageLogName = "history"

// SelectFiles returns the part of a data directory that holds the replica of site.
func SelectFiles(files store.FS, site string) store.FS {
	return store.WithPrefix(files, ledgerfiles.FormatPrefix(site))
}
