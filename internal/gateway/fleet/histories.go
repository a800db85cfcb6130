package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// HistoriesDirectoryName is the entry of a fleet directory that counts the histories of each site.
const HistoriesDirectoryName = "histories"

// startedFileName marks a site whose first history is known to have begun.
const startedFileName = "started"

// HistoryCounter has an empty file for each history number that a command has given to a site. A file is created
// before its number is used, and never twice, so concurrent commands need no lock.
type HistoryCounter struct{ path string }

// OpenHistoryCounter returns the counter of site, which must be a valid name, in a fleet directory.
func OpenHistoryCounter(directory, site string) (HistoryCounter, error) {
	isPresent := func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	}
	if !slices.ContainsFunc([]string{AuthorityFileName, AdminTokenFileName, NodesDirectoryName, HistoriesDirectoryName}, isPresent) {
		return HistoryCounter{}, fmt.Errorf("--dir %s is not a fleet directory of `kernwick init`", directory)
	}
	return HistoryCounter{filepath.Join(directory, HistoriesDirectoryName, site)}, nil
}

// Read returns the highest recorded number, and whether the site is known to have had a history.
func (c HistoryCounter) Read() (highest history.Number, hasStarted bool, err error) {
	entries, err := os.ReadDir(c.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 16); err == nil {
			highest = max(highest, history.Number(number))
		}
		hasStarted = hasStarted || entry.Name() == startedFileName
	}
	return highest, hasStarted || highest > 1, err
}

// Reserve durably records number. The error wraps fs.ErrExist if another command has.
func (c HistoryCounter) Reserve(number history.Number) error {
	return c.createFile(strconv.Itoa(int(number)), os.O_EXCL)
}

// MarkStarted durably records that the site has had a history.
func (c HistoryCounter) MarkStarted() error { return c.createFile(startedFileName, 0) }

// IsMarkedStarted reports whether MarkStarted has succeeded. A reserved number alone may never have been used.
func (c HistoryCounter) IsMarkedStarted() bool {
	_, err := os.Stat(filepath.Join(c.path, startedFileName))
	return err == nil
}

func (c HistoryCounter) createFile(name string, flags int) error {
	if err := store.CreateDirectory(c.path, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(c.path, name), nil, flags, 0o600); err != nil {
		return err
	}
	return durable.SyncPath(c.path)
}

// ReadRosters returns the newest roster of each site that the nodes of a fleet directory have, in site order.
func ReadRosters(directory string) (rosters []*roster.Roster, err error) {
	nodes, err := os.ReadDir(filepath.Join(directory, NodesDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// Nodes share the file by hard links.
	var seen []fs.FileInfo
	for _, node := range nodes {
		path := filepath.Join(GetNodeDirectory(directory, node.Name()), config.RostersFileName)
		info, err := os.Stat(path)
		if err != nil || slices.ContainsFunc(seen, func(other fs.FileInfo) bool { return os.SameFile(info, other) }) {
			continue
		}
		seen = append(seen, info)
		found, err := config.ReadRosters(path)
		if err != nil {
			return nil, err
		}
		rosters = roster.SelectNewest(rosters, found)
	}
	return rosters, nil
}

// FormatAPIURL returns the URL of an API that listens on listen, of a gateway with address.
func FormatAPIURL(listen, address netip.AddrPort) string {
	if listen.Addr().IsLoopback() {
		return "http://" + listen.String()
	} else if listen.Addr().IsUnspecified() {
		listen = netip.AddrPortFrom(address.Addr(), listen.Port())
	}
	return "https://" + listen.String()
}

// ListAPIURLs returns the URL of each gateway of rosters whose configuration is in a fleet directory.
func ListAPIURLs(directory string, rosters []*roster.Roster) (urls []string) {
	for _, site := range rosters {
		for i := range site.Members {
			if member := &site.Members[i]; member.Role == identity.Gateway && !member.Removed {
				if node, err := config.Load(GetConfigPath(directory, member.Name)); err == nil && node.API.Listen.IsValid() {
					urls = append(urls, FormatAPIURL(node.API.Listen, member.Address))
				}
			}
		}
	}
	return urls
}
