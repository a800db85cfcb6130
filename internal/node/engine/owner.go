package engine

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// OwnerFileName is the file with the fleet authority's public key and the certificate of the node that owns a data directory.
	OwnerFileName = "owner"
	// fingerprintBytes is the part of a public key that an error shows.
	fingerprintBytes = 4
)

// ErrForeignDirectory is wrapped by the error of New for the data directory of another identity or fleet.
var ErrForeignDirectory = errors.New("the data directory belongs to another node")

var errOwnerPending = errors.New("the file " + OwnerFileName + " is not yet durable")

// owner is the identity of a node. A renewal keeps it, and a new enrollment of the same name does not.
type owner struct {
	authority   ed25519.PublicKey
	certificate identity.Certificate
}

func (c *Config) getOwner() *owner { return &owner{c.Credentials.Authority, c.Credentials.Certificate} }

func (o *owner) String() string {
	c := &o.certificate
	return fmt.Sprintf("%s (member %d of site %s, key %x, fleet %x)", c.Name, c.Index, c.Site, c.PublicKey[:fingerprintBytes], o.authority[:fingerprintBytes])
}

func (o *owner) isSame(other *owner) bool {
	a, b := &o.certificate, &other.certificate
	return bytes.Equal(o.authority, other.authority) && a.Site == b.Site && a.Name == b.Name && a.Index == b.Index && a.PublicKey == b.PublicKey
}

func (o *owner) writeFile(files store.FS) error {
	content := o.certificate.Append(slices.Clone(o.authority))
	if o.certificate.VerifySignature(o.authority) != nil {
		content = append(content, o.computeChecksum()...)
	}
	return store.ReplaceFile(files, OwnerFileName, content)
}

func (o *owner) computeChecksum() []byte {
	digest := sha256.Sum256(o.certificate.Append(slices.Clone(o.authority)))
	return digest[:]
}

// readOwner returns nil if the file is missing or damaged. The certificate's signature is its checksum, unless the
// first root has not made that. A digest then follows.
func readOwner(files store.FS) (*owner, error) {
	content, err := store.ReadFile(files, OwnerFileName)
	if errors.Is(err, fs.ErrNotExist) || store.IsMediaError(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	reader := codec.NewReader(content)
	stored := &owner{authority: reader.Fixed(ed25519.PublicKeySize), certificate: identity.ReadCertificate(&reader)}
	if isIntact := reader.Err() == nil &&
		(stored.certificate.VerifySignature(stored.authority) == nil || bytes.Equal(reader.Rest(), stored.computeChecksum())); !isIntact {
		return nil, nil
	}
	return stored, nil
}

func newForeignDirectoryError(self *owner, evidence string) error {
	return fmt.Errorf("%w: %s, and this node is %v; give it its own directory or an empty one", ErrForeignDirectory, evidence, self)
}

// claimDirectory refuses a foreign directory without changing it, and marks an empty one.
// One that has data and no owner is marked by advanceAdoption.
func (e *Engine) claimDirectory(now monotonic.Time) error {
	self, files := e.config.getOwner(), e.config.FS
	e.adoptAt = monotonic.Never
	switch stored, err := readOwner(files); {
	case err != nil:
		return fmt.Errorf("read the owner of the data directory: %w", err)
	case stored == nil:
	case stored.isSame(self):
		return nil
	default:
		return newForeignDirectoryError(self, "its owner is "+stored.String())
	}
	names, err := files.List()
	if err != nil {
		return fmt.Errorf("list the data directory: %w", err)
	}
	if slices.ContainsFunc(names, isDataFile) {
		e.adoptAt = now
		return checkUnmarkedDirectory(&e.config, names)
	}
	if self.writeFile(files) != nil {
		e.config.FS = &unclaimedFS{FS: files, self: self}
	}
	return nil
}

// advanceAdoption writes the owner once the node is ready, because a relay has then checked its inbox against the retained messages.
func (e *Engine) advanceAdoption(now monotonic.Time) {
	if now < e.adoptAt || e.inbox.RegisteredAt() == 0 || !e.inbox.IsAdoptionDurable() || !e.GetHealth(now).Ready {
		return
	}
	e.adoptAt = monotonic.Never
	e.inbox.EndAdoption()
	self, files := e.config.getOwner(), e.config.FS
	var err error
	e.submitJob(job.Job{Run: func() { err = self.writeFile(files) }, Finish: func(now monotonic.Time) {
		if err != nil {
			e.adoptAt = now.Add(adoptionRetryDelay) // The logs report a failing disk.
		}
	}})
}

// unclaimedFS is an empty directory on a disk that failed at the start. It takes no file before that of its owner.
type unclaimedFS struct {
	store.FS
	self      *owner
	mutex     sync.Mutex
	isClaimed atomic.Bool
}

func (u *unclaimedFS) Create(name string) (store.File, error) {
	if !u.isClaimed.Load() {
		// No job may wait for another one. The caller retries, as after any disk error.
		if !u.mutex.TryLock() {
			return nil, errOwnerPending
		}
		defer u.mutex.Unlock()
		if err := u.self.writeFile(u.FS); err != nil {
			return nil, err
		}
		u.isClaimed.Store(true)
	}
	return u.FS.Create(name)
}
