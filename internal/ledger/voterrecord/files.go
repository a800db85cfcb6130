package voterrecord

import (
	"strings"

	"github.com/kernwick/kernwick/internal/storage/ledgerfiles"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// PageLogName is the name of the log of a replica's pages.
const PageLogName = "history"

// SelectFiles returns the part of a data directory that holds the replica of site.
func SelectFiles(files store.FS, site string) store.FS {
	return store.WithPrefix(files, ledgerfiles.FormatPrefix(site))
}

// IsReleasedFile reports whether name, of a replica's file, belongs to a log of an earlier release.
func IsReleasedFile(name string) bool {
	logName, _, hasLogName := strings.Cut(name, LogSeparator)
	if !hasLogName {
		// A release without histories had one log, without a name.
		return strings.HasPrefix(name, "raft") || strings.HasPrefix(name, PageLogName+"-")
	}
	return (strings.HasPrefix(logName, logNamePrefix) || strings.HasPrefix(logName, importNamePrefix)) && !strings.HasSuffix(logName, logNameSuffix)
}

func isReleasedImport(name string) bool {
	return strings.HasPrefix(name, importNamePrefix) && IsReleasedFile(name)
}
