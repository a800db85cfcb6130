package fleet

import (
	"cmp"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	stagingDirectoryName = "staging"
	seedFileName         = "seed.key"
	seedBytes            = 32
	// requestsFileName lists, one to a line, the label of each key that a ledger may have been sent.
	requestsFileName = "requested.txt"
)

// TransferFileName holds the new certificate of a transferred leaf whose private key is only on the device.
const TransferFileName = "transfer.pem"

// Staging makes a change of many node directories repeatable. New keys derive from a seed that is durable before any
// ledger learns them, and is deleted once every such key is in a node directory. Each of those appears whole or not at all.
type Staging struct {
	fleetDirectory, directory string
	lock                      *os.File
	seed                      []byte
	// isResumed means that an interrupted command left the seed.
	isResumed bool
	// removalCounts, by SITE/NAME, keeps a name that is enrolled again from getting the key of the removed member.
	removalCounts map[string]int
}

// OpenStaging locks the fleet directory until Close.
func OpenStaging(fleetDirectory string, rosters []*roster.Roster) (*Staging, error) {
	lock, err := os.Open(fleetDirectory)
	if err != nil {
		return nil, err
	}
	s := &Staging{fleetDirectory: fleetDirectory, directory: filepath.Join(fleetDirectory, stagingDirectoryName), lock: lock, removalCounts: map[string]int{}}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another import or transfer may be changing: %w", fleetDirectory, err), s.Close())
	}
	s.seed, err = os.ReadFile(filepath.Join(s.directory, seedFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(err, s.Close())
	}
	// A shorter file was never synced, so no key derives from it.
	s.isResumed = len(s.seed) == seedBytes && [seedBytes]byte(s.seed) != [seedBytes]byte{}
	if !s.isResumed {
		s.seed = make([]byte, seedBytes)
		_, _ = rand.Read(s.seed) // It never fails.
	}
	for _, site := range rosters {
		for _, member := range site.Members {
			if member.Removed {
				s.removalCounts[site.Site+"/"+member.Name]++
			}
		}
	}
	return s, nil
}

// Close releases the lock.
func (s *Staging) Close() error { return s.lock.Close() }

// DeriveKey returns the private key of a new member. SaveSeed must precede its enrollment.
func (s *Staging) DeriveKey(site, name string) identity.PrivateKey {
	key, err := hkdf.Expand(sha256.New, s.seed, s.getKeyLabel(site, name), len(identity.PrivateKey{}))
	if err != nil {
		panic(err) // Only an excessive length fails.
	}
	return identity.PrivateKey(key)
}

func (s *Staging) getKeyLabel(site, name string) string {
	return formatKeyLabel(site, name, s.removalCounts[site+"/"+name])
}

func formatKeyLabel(site, name string, removalCount int) string {
	return fmt.Sprintf("%s/%s %d", site, name, removalCount)
}

// IsUnfinished reports whether an interrupted command enrolled member of site, and did not install its directory.
func (s *Staging) IsUnfinished(site string, member *roster.Member) bool {
	return s.isResumed && !member.Removed && !HoldsNode(GetNodeDirectory(s.fleetDirectory, member.Name)) &&
		config.ComputePublicKey(s.DeriveKey(site, member.Name)) == member.PublicKey
}

// HoldsNode reports whether nodeDirectory may have credentials.
func HoldsNode(nodeDirectory string) bool {
	_, err := os.Lstat(filepath.Join(nodeDirectory, config.CredentialsFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// SaveSeed makes the derived keys of members recoverable until a roster shows the outcome of their enrollment.
func (s *Staging) SaveSeed(members []Member) error {
	labels, err := s.readRequestedLabels()
	if err := cmp.Or(err, store.CreateDirectory(s.directory, 0o700)); err != nil {
		return err
	}
	for i := range members {
		labels[s.getKeyLabel(members[i].Site, members[i].Name)] = true
	}
	if err := store.ReplacePublicFile(filepath.Join(s.directory, requestsFileName), []byte(strings.Join(slices.Sorted(maps.Keys(labels)), "\n"))); err != nil {
		return err
	}
	// Without truncation, writing a resumed seed again cannot lose it.
	return cmp.Or(writeDurably(filepath.Join(s.directory, seedFileName), s.seed, 0, 0o600), syncPath(s.directory))
}

func (s *Staging) readRequestedLabels() (map[string]bool, error) {
	data, err := os.ReadFile(filepath.Join(s.directory, requestsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	labels := map[string]bool{}
	for line := range strings.Lines(string(data)) {
		labels[strings.TrimSpace(line)] = true
	}
	return labels, nil
}

// InstallNodes durably writes the directories of members, none of which may hold a node yet.
func (s *Staging) InstallNodes(issuer *Issuer, members []Member) error {
	nodesDirectory := GetNodeDirectory(s.fleetDirectory, "")
	if err := cmp.Or(s.stageNodes(issuer, members), store.CreateDirectory(nodesDirectory, 0o700)); err != nil {
		return err
	}
	for i := range members {
		name := members[i].Name
		err := os.Rename(GetNodeDirectory(s.directory, name), GetNodeDirectory(s.fleetDirectory, name))
		if errors.Is(err, fs.ErrExist) {
			err = s.moveNodeFiles(name, config.CredentialsFileName)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(syncPath(nodesDirectory), os.RemoveAll(GetNodeDirectory(s.directory, "")))
}

// ReplaceLeaf replaces the configuration and the credentials of a leaf, each atomically, so that its private key is never absent.
func (s *Staging) ReplaceLeaf(issuer *Issuer, member *Member) error {
	target := GetNodeDirectory(s.fleetDirectory, member.Name)
	if err := cmp.Or(s.stageNodes(issuer, []Member{*member}), store.CreateDirectory(target, 0o700)); err != nil {
		return err
	}
	credentialsName := config.CredentialsFileName
	if member.PrivateKey == (identity.PrivateKey{}) {
		// A copy of a credentials file without the key would overwrite the only key, on the device.
		if err := os.RemoveAll(filepath.Join(target, credentialsName)); err != nil {
			return err
		}
		credentialsName = TransferFileName
	}
	if err := s.moveNodeFiles(member.Name, credentialsName); err != nil {
		return err
	}
	return os.RemoveAll(GetNodeDirectory(s.directory, ""))
}

// moveNodeFiles moves the staged files of a node into its existing directory, and deletes the certificates of an earlier
// enrollment there. The credentials get credentialsName, and move last, because they mark a directory as complete.
func (s *Staging) moveNodeFiles(name, credentialsName string) error {
	source, target := GetNodeDirectory(s.directory, name), GetNodeDirectory(s.fleetDirectory, name)
	entries, err := os.ReadDir(source)
	err = cmp.Or(err, os.RemoveAll(filepath.Join(target, config.RenewalFileName)), os.RemoveAll(filepath.Join(target, TransferFileName)))
	for _, entry := range entries {
		if entry.Name() != config.CredentialsFileName {
			err = cmp.Or(err, os.Rename(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())))
		}
	}
	if err := cmp.Or(err, syncPath(target)); err != nil {
		return err
	}
	return cmp.Or(os.Rename(filepath.Join(source, config.CredentialsFileName), filepath.Join(target, credentialsName)), syncPath(target))
}

func (s *Staging) stageNodes(issuer *Issuer, members []Member) error {
	if err := os.RemoveAll(GetNodeDirectory(s.directory, "")); err != nil {
		return err
	}
	return issuer.WriteNodes(s.directory, members)
}

// DeleteSeed deletes the seed, unless the interrupted import of another file still needs it.
func (s *Staging) DeleteSeed(rosters []*roster.Roster) error {
	unresolved, err := s.readRequestedLabels()
	if err != nil {
		return err
	}
	var isNeeded atomic.Bool
	for _, site := range rosters {
		enrollmentCounts := map[string]int{}
		for _, member := range site.Members {
			delete(unresolved, formatKeyLabel(site.Site, member.Name, enrollmentCounts[member.Name]))
			enrollmentCounts[member.Name]++
		}
		runInParallel(len(site.Members), func(index int) {
			if s.IsUnfinished(site.Site, &site.Members[index]) {
				isNeeded.Store(true)
			}
		})
	}
	if isNeeded.Load() || len(unresolved) > 0 {
		return nil
	}
	return os.RemoveAll(s.directory)
}
