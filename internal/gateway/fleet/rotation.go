package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// IsLatestRootCommitted reports whether the issuer of one of rosters has the latest root of a.
func (a Authority) IsLatestRootCommitted(rosters []*roster.Roster) bool {
	return slices.ContainsFunc(rosters, func(site *roster.Roster) bool { return hasRoots(site, a.GetTrust().Roots) })
}

func hasRoots(site *roster.Roster, roots []identity.Root) bool {
	return site.Issuer != nil && len(site.Issuer.Trust.Roots) >= len(roots) && slices.Equal(site.Issuer.Trust.Roots[:len(roots)], roots)
}

// HasLostRotation reports whether the fleet has committed another successor of the former root than that of a, which no site can commit any more.
func (a Authority) HasLostRotation(rosters []*roster.Roster) bool {
	latest := a.Trust.GetLatest()
	hasSuccessor := func(site *roster.Roster) bool {
		return hasRoots(site, a.Trust.Roots[:latest]) && site.Issuer.Trust.GetLatest() >= latest
	}
	return a.Trust.IsRotating() && !a.IsLatestRootCommitted(rosters) && slices.ContainsFunc(rosters, hasSuccessor)
}

// DiscardLatestRoot returns a fleet directory to its state before the rotation of a, which HasLostRotation.
func (a Authority) DiscardLatestRoot(directory string) error {
	path := filepath.Join(directory, TLSAuthorityFileName)
	certificates, err := os.ReadFile(path)
	if err == nil {
		err = store.ReplaceOSFile(path, omitTLSAuthority(certificates, a.PublicKey()), 0o644)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	former := Authority{Key: a.FormerKey, Trust: a.Trust, TLSCrossCertificates: a.TLSCrossCertificates[:max(len(a.TLSCrossCertificates), 1)-1]}
	former.Trust.Roots = a.Trust.Roots[:a.Trust.GetLatest()]
	return former.Save(directory)
}

// UpdateRosters replaces the rosters file of each relay and gateway in a fleet directory, unless it is newer than fetched.
// A node that is installed from there, and a recovery with that directory, then know the issuers, the retirement and the tokens.
func UpdateRosters(directory string, fetched []*roster.Roster) error {
	rosters, err := ReadRosters(directory)
	if err != nil {
		return err
	}
	rosters = roster.SelectNewest(rosters, fetched)
	writtenPaths := map[string]string{} // By site for relays; under "" for gateways.
	for _, site := range rosters {
		for index := range site.Members {
			member, key, content := &site.Members[index], "", rosters
			if member.Role == identity.Leaf || member.Removed {
				continue
			} else if member.Role == identity.Relay {
				key, content = site.Site, []*roster.Roster{site}
			}
			path := filepath.Join(GetNodeDirectory(directory, member.Name), config.RostersFileName)
			if _, err := os.Stat(path); err != nil {
				continue
			}
			if writtenPaths[key] == "" || replaceWithLink(writtenPaths[key], path) != nil {
				if err := store.ReplaceOSFile(path, config.EncodeRosters(content), 0o644); err != nil {
					return fmt.Errorf("update the rosters of %s: %w", member.Name, err)
				}
				writtenPaths[key] = path
			}
		}
	}
	return nil
}

func replaceWithLink(source, path string) error {
	temporaryPath := path + ".new"
	if err := cmp.Or(os.RemoveAll(temporaryPath), os.Link(source, temporaryPath)); err != nil {
		return err
	}
	return cmp.Or(os.Rename(temporaryPath, path), os.RemoveAll(temporaryPath), durable.SyncPath(filepath.Dir(path)))
}
