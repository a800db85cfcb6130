// Package ledgerfiles names the files of ledger replicas in a data directory.
package ledgerfiles

import (
	"slices"
	"strings"
)

// No site's name contains siteSeparator, so the prefix of one site's files never starts that of another.
const (
	siteSeparator = "~"
	commonPrefix  = "ledger" + siteSeparator
)

// IsLedgerFile reports whether name is that of a replica's file.
func IsLedgerFile(name string) bool { return strings.HasPrefix(name, commonPrefix) }

// FormatPrefix returns the start of the file names of the replica of site.
func FormatPrefix(site string) string { return commonPrefix + site + siteSeparator }

// ListSites returns the sites that have a file among names, which must be sorted.
func ListSites(names []string) (sites []string) {
	for _, name := range names {
		if IsLedgerFile(name) {
			sites = append(sites, strings.Split(name, siteSeparator)[1])
		}
	}
	return slices.Compact(sites)
}
