package fleet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// GetPendingSitePath returns the file that holds the first roster of site while the outcome of its addition is unknown.
// Every attempt sends that roster, since any of them may take effect.
func GetPendingSitePath(directory, site string) string {
	return filepath.Join(directory, "pending."+site+".bin")
}

// getUnsentSitePath returns the file that holds the first roster of site while its nodes are written, before any request.
func getUnsentSitePath(directory, site string) string {
	return filepath.Join(directory, "unsent."+site+".bin")
}

// WritePendingSite durably writes the directories of members, and then makes genesis pending.
func (i *Issuer) WritePendingSite(directory string, genesis *roster.Roster, members []Member) (err error) {
	unsentPath := getUnsentSitePath(directory, genesis.Site)
	if err := store.ReplaceOSFile(unsentPath, config.EncodeRosters([]*roster.Roster{genesis}), 0o644); err != nil {
		return err
	}
	for index := range members {
		defer prepareRollback(GetNodeDirectory(directory, members[index].Name), &err)()
	}
	if err := i.WriteNodes(directory, members); err != nil {
		return err
	}
	if err := os.Rename(unsentPath, GetPendingSitePath(directory, genesis.Site)); err != nil {
		return err
	}
	return durable.SyncPath(directory)
}

// DiscardUnsentSite deletes the credentials that an interrupted WritePendingSite has left. No ledger knows their keys.
func DiscardUnsentSite(directory, site string) error {
	path := getUnsentSitePath(directory, site)
	rosters, err := config.ReadRosters(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, genesis := range rosters {
		for _, member := range genesis.Members {
			credentialsPath := filepath.Join(GetNodeDirectory(directory, member.Name), config.CredentialsFileName)
			credentials, err := os.ReadFile(credentialsPath)
			// After a power cut, an unsynced file is empty or has only zeros.
			isBlank := len(bytes.Trim(credentials, "\x00")) == 0
			if key, hasKey := config.DecodePrivateKey(credentials); err == nil && (isBlank || hasKey && config.ComputePublicKey(key) == member.PublicKey) {
				if err := os.Remove(credentialsPath); err != nil {
					return err
				}
			}
		}
	}
	return os.Remove(path)
}

// LoadPendingSite returns the roster that WritePendingSite wrote for site, if any. It fails if a key of that roster is gone.
func LoadPendingSite(directory, site string) (genesis *roster.Roster, found bool, err error) {
	path := GetPendingSitePath(directory, site)
	rosters, err := config.ReadRosters(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	if genesis = roster.FindSite(site, rosters); genesis == nil {
		return nil, false, nil
	}
	for _, member := range genesis.Members {
		if nodeDirectory := GetNodeDirectory(directory, member.Name); !HoldsNode(nodeDirectory) {
			return nil, false, fmt.Errorf("%s lacks the credentials that an earlier attempt to add site %s wrote: restore them, or delete %s to generate new keys", nodeDirectory, site, path)
		}
	}
	return genesis, true, nil
}

// DiscardPendingSite deletes the roster and the credentials of a site whose only request was rejected.
func DiscardPendingSite(directory string, genesis *roster.Roster) error {
	if err := cmp.Or(os.Remove(GetPendingSitePath(directory, genesis.Site)), durable.SyncPath(directory)); err != nil {
		return err
	}
	var err error
	for _, member := range genesis.Members {
		err = cmp.Or(err, os.Remove(filepath.Join(GetNodeDirectory(directory, member.Name), config.CredentialsFileName)))
	}
	return err
}

// DescribesRoster reports whether genesis has the zones and the members of site, and the declarations of s.
func (s *Spec) DescribesRoster(site *Site, genesis *roster.Roster) bool {
	if len(site.Nodes) != len(genesis.Members) {
		return false
	}
	expected := *genesis
	expected.Zones, expected.Members, expected.Settings.Classes = site.Zones, nil, s.BuildSettings().Classes
	for index := range site.Nodes {
		expected.Members = append(expected.Members, site.Nodes[index].Describe(genesis.Members[index].PublicKey))
	}
	return bytes.Equal(expected.Append(nil), genesis.Append(nil))
}
