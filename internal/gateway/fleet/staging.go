package fleet

import (
	"cmp"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	stagingDirectoryName = "staging"
	seedFileName         = "seed.key"
	seedBytes            = 32
	// keysFileName has a line with the key and the label of each member that a ledger may have been sent.
	keysFileName = "pending.keys"
)

// TransferFileName holds the new certificate of a transferred leaf whose private key is only on the device.
const TransferFileName = "transfer.pem"

// Staging makes a change of many node directories repeatable. A new key is durable before any ledger learns it,
// and is deleted from here once it is in a node directory. Each of those appears whole or not at all.
type Staging struct {
	fleetDirectory, directory string
	lock                      *os.File
	// keys is by the result of formatKeyLabel.
	keys map[string]identity.PrivateKey
	// seed is nil unless an interrupted import of the second release left one, from which it derived its keys.
	seed []byte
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
		return nil, errors.Join(fmt.Errorf("lock %s, which another import, transfer or `sites add` may be changing: %w", fleetDirectory, err), s.Close())
	}
	s.seed, err = os.ReadFile(filepath.Join(s.directory, seedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err := cmp.Or(err, s.readKeys()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	// A shorter file was never synced, so no key derives from it.
	if len(s.seed) != seedBytes || [seedBytes]byte(s.seed) == [seedBytes]byte{} {
		s.seed = nil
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
func (s *Staging) Close() error { return store.ReleaseLock(s.lock) }

// DeriveKey returns the private key of a new member, which is that of any earlier attempt. SaveKeys must precede its enrollment.
func (s *Staging) DeriveKey(site, name string) identity.PrivateKey {
	key, found := s.findKey(site, name)
	if !found {
		_, _ = rand.Read(key[:]) // It never fails.
	}
	s.keys[s.getKeyLabel(site, name)] = key
	return key
}

func (s *Staging) findKey(site, name string) (identity.PrivateKey, bool) {
	label := s.getKeyLabel(site, name)
	if key, found := s.keys[label]; found || s.seed == nil {
		return key, found
	}
	key, err := hkdf.Expand(sha256.New, s.seed, label, len(identity.PrivateKey{}))
	if err != nil {
		panic(err) // Only an excessive length fails.
	}
	return identity.PrivateKey(key), true
}

func (s *Staging) getKeyLabel(site, name string) string {
	return formatKeyLabel(site, name, s.removalCounts[site+"/"+name])
}

func formatKeyLabel(site, name string, removalCount int) string {
	return fmt.Sprintf("%s/%s %d", site, name, removalCount)
}

// IsUnfinished reports whether an interrupted command enrolled member of site, and did not install its directory.
func (s *Staging) IsUnfinished(site string, member *roster.Member) bool {
	key, found := s.findKey(site, member.Name)
	return found && !member.Removed && !HoldsNode(GetNodeDirectory(s.fleetDirectory, member.Name)) && config.ComputePublicKey(key) == member.PublicKey
}

// HoldsNode reports whether nodeDirectory may have credentials.
func HoldsNode(nodeDirectory string) bool {
	_, err := os.Lstat(filepath.Join(nodeDirectory, config.CredentialsFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// SaveKeys makes the results of DeriveKey durable.
func (s *Staging) SaveKeys() error {
	var text []byte
	for _, label := range slices.Sorted(maps.Keys(s.keys)) {
		text = fmt.Appendf(text, "%x %s\n", s.keys[label], label)
	}
	if err := store.CreateDirectory(s.directory, 0o700); err != nil {
		return err
	}
	return store.ReplaceOSFile(filepath.Join(s.directory, keysFileName), text, 0o600)
}

func (s *Staging) readKeys() error {
	path := filepath.Join(s.directory, keysFileName)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.keys = map[string]identity.PrivateKey{}
	for line := range strings.Lines(string(data)) {
		text, label, _ := strings.Cut(strings.TrimSpace(line), " ")
		key, err := hex.DecodeString(text)
		if err != nil || len(key) != len(identity.PrivateKey{}) {
			return fmt.Errorf("%s has an invalid key for %q", path, label)
		}
		s.keys[label] = identity.PrivateKey(key)
	}
	return nil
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
	return cmp.Or(durable.SyncPath(nodesDirectory), os.RemoveAll(GetNodeDirectory(s.directory, "")))
}

// ReplaceLeaf replaces the configuration and the credentials of a leaf, each atomically, so that its private key is never absent.
func (s *Staging) ReplaceLeaf(issuer *Issuer, member *Member) error {
	target := GetNodeDirectory(s.fleetDirectory, member.Name)
	if err := cmp.Or(s.stageNodes(issuer, []Member{*member}), store.CreateDirectory(target, 0o700)); err != nil {
		return err
	}
	stagedPath := filepath.Join(GetNodeDirectory(s.directory, member.Name), config.CredentialsFileName)
	if err := durable.WriteFile(stagedPath, config.EncodeTransfer(member.Site), os.O_APPEND, 0o600); err != nil {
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
	if err := cmp.Or(err, durable.SyncPath(target)); err != nil {
		return err
	}
	return cmp.Or(os.Rename(filepath.Join(source, config.CredentialsFileName), filepath.Join(target, credentialsName)), durable.SyncPath(target))
}

func (s *Staging) stageNodes(issuer *Issuer, members []Member) error {
	if err := os.RemoveAll(GetNodeDirectory(s.directory, "")); err != nil {
		return err
	}
	return issuer.WriteNodes(s.directory, members)
}

// DeleteSeed deletes the seed and each key, unless an unfinished import needs it.
func (s *Staging) DeleteSeed(rosters []*roster.Roster) error {
	isSeedNeeded := false
	for _, site := range rosters {
		isUnfinished := make([]bool, len(site.Members))
		runInParallel(len(site.Members), func(index int) { isUnfinished[index] = s.IsUnfinished(site.Site, &site.Members[index]) })
		enrollmentCounts := map[string]int{}
		for index, member := range site.Members {
			label := formatKeyLabel(site.Site, member.Name, enrollmentCounts[member.Name])
			enrollmentCounts[member.Name]++
			if _, isSaved := s.keys[label]; !isUnfinished[index] {
				delete(s.keys, label)
			} else if !isSaved {
				isSeedNeeded = true
			}
		}
	}
	switch {
	case isSeedNeeded:
		return s.SaveKeys()
	case len(s.keys) == 0:
		return os.RemoveAll(s.directory)
	}
	if err := s.SaveKeys(); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(s.directory, seedFileName))
}
