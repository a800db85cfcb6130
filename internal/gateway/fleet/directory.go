package fleet

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// The entries of a fleet directory.
const (
	AuthorityFileName    = "authority.key"
	AdminTokenFileName   = "admin.token"
	TLSAuthorityFileName = "tls-ca.pem"
	NodesDirectoryName   = "nodes"
)

// The further files of a gateway whose API uses HTTPS.
const (
	TLSCertificateFileName = "tls-certificate.pem"
	tlsKeyFileName         = "tls-key.pem"
)

// CreateOptions changes what Create writes. The zero value creates a whole fleet with new random keys.
type CreateOptions struct {
	// Random is the source of every key. Machines that use equal sources create the same fleet.
	Random io.Reader
	// Include selects the nodes whose directories are written.
	Include func(*Member) bool
	// IsDisposable omits the syncs of the node directories, which a test fleet does not need after a power loss.
	IsDisposable bool
}

// GetNodeDirectory returns the directory of the named node within a fleet directory.
func GetNodeDirectory(directory, name string) string {
	return filepath.Join(directory, NodesDirectoryName, name)
}

// GetConfigPath returns the configuration file of the named node within a fleet directory.
func GetConfigPath(directory, name string) string {
	return filepath.Join(GetNodeDirectory(directory, name), config.FileName)
}

// Create generates a fleet and durably writes it to directory, which must not hold one yet.
func Create(spec *Spec, directory string, options CreateOptions) (*Fleet, error) {
	// An operator may have moved the authority offline, so node directories count too.
	for _, name := range []string{AuthorityFileName, AdminTokenFileName, NodesDirectoryName} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return nil, fmt.Errorf("%s already holds a fleet (%s exists), which is never overwritten: "+
				"use another directory, or add nodes with `kernwick members enroll`", directory, name)
		}
	}
	fleet, err := Generate(spec, cmp.Or(options.Random, rand.Reader))
	if err != nil {
		return nil, err
	}
	if err := fleet.writeAuthority(directory); err != nil {
		return nil, err
	}
	if err := writeClasses(getClassesPath(directory, ""), spec.listClasses(), spec.CertificateLifetime); err != nil {
		return nil, err
	}
	members := fleet.Members
	if options.Include != nil {
		members = slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return !options.Include(&member) })
	}
	writeNodes := fleet.WriteNodes
	if options.IsDisposable {
		writeNodes = fleet.writeNodeFiles
	}
	if err := writeNodes(directory, members); err != nil {
		return nil, fmt.Errorf("the fleet in %s is incomplete, remove it before trying again: %w", directory, err)
	}
	return fleet, nil
}

func (f *Fleet) writeAuthority(directory string) error {
	key, keyErr := encodePrivateKey(f.Authority.Key)
	tlsAuthority, tlsErr := f.Authority.EncodeTLSAuthority()
	if err := cmp.Or(keyErr, tlsErr, store.CreateDirectory(directory, 0o700)); err != nil {
		return err
	}
	if err := durable.CreateKeyFile(filepath.Join(directory, AuthorityFileName), key); err != nil {
		return err
	}
	return cmp.Or(
		durable.WriteFile(filepath.Join(directory, AdminTokenFileName), []byte(f.AdminToken+"\n"), os.O_TRUNC, 0o600),
		durable.WriteFile(filepath.Join(directory, TLSAuthorityFileName), tlsAuthority, os.O_TRUNC, 0o644),
		durable.SyncPath(directory),
	)
}

// WriteNodes durably writes the directory of each member within a fleet directory.
func (i *Issuer) WriteNodes(directory string, members []Member) error {
	if err := store.CreateDirectory(filepath.Join(directory, NodesDirectoryName), 0o700); err != nil {
		return err
	}
	if err := i.writeNodeFiles(directory, members); err != nil {
		return err
	}
	// Syncing after all the writes lets the file system commit many files at once.
	errs := make([]error, len(members))
	runInParallel(len(members), func(index int) { errs[index] = syncFiles(GetNodeDirectory(directory, members[index].Name)) })
	return cmp.Or(cmp.Or(errs...), durable.SyncPath(filepath.Join(directory, NodesDirectoryName)))
}

// writeNodeFiles is WriteNodes without the syncs. Nodes with equal rosters files share one through hard links.
func (i *Issuer) writeNodeFiles(directory string, members []Member) error {
	errs := make([]error, len(members))
	nodes := make([]*config.Node, len(members))
	runInParallel(len(members), func(index int) {
		member := &members[index]
		nodes[index] = i.Configure(member)
		errs[index] = i.writeOwnFiles(GetNodeDirectory(directory, member.Name), member, nodes[index])
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	firstPaths := make(map[string]string) // By site for relays; under "" for gateways.
	for index := range members {
		member, key := &members[index], ""
		if member.Role == identity.Relay {
			key = member.Site
		}
		path := filepath.Join(GetNodeDirectory(directory, member.Name), config.RostersFileName)
		if member.Role == identity.Leaf || firstPaths[key] != "" && os.Link(firstPaths[key], path) == nil {
			continue
		}
		if err := config.WriteRosters(path, nodes[index].Rosters); err != nil {
			return err
		}
		firstPaths[key] = path
	}
	return nil
}

// IncompleteMarkerFileName is in a node's directory until WriteNode has synced its files.
const IncompleteMarkerFileName = "pending.files"

// WriteNode durably writes the files of member to nodeDirectory, which must not hold a node yet.
func (i *Issuer) WriteNode(nodeDirectory string, member *Member) (err error) {
	defer prepareRollback(nodeDirectory, &err)()
	node := i.Configure(member)
	markerPath := filepath.Join(nodeDirectory, IncompleteMarkerFileName)
	err = store.CreateDirectory(nodeDirectory, 0o700)
	if err == nil && !HoldsNode(nodeDirectory) {
		err = store.ReplaceOSFile(markerPath, nil, 0o644)
	}
	if err == nil {
		err = i.writeOwnFiles(nodeDirectory, member, node)
	}
	if err == nil && member.Role != identity.Leaf {
		err = config.WriteRosters(filepath.Join(nodeDirectory, config.RostersFileName), node.Rosters)
	}
	if err == nil {
		err = syncFiles(nodeDirectory)
	}
	if err != nil {
		return err
	}
	return cmp.Or(os.Remove(markerPath), durable.SyncPath(nodeDirectory))
}

// prepareRollback returns a function that deletes the credentials in nodeDirectory if *writeErr is set, unless they exist already.
// Those of an incomplete node would block the repetition of its command.
func prepareRollback(nodeDirectory string, writeErr *error) func() {
	path := filepath.Join(nodeDirectory, config.CredentialsFileName)
	_, err := os.Lstat(path)
	return func() {
		if *writeErr != nil && errors.Is(err, fs.ErrNotExist) && !errors.Is(*writeErr, errNodeExists) {
			_ = os.Remove(path)
		}
	}
}

var errNodeExists = errors.New("already holds a node, which is never overwritten")

// writeOwnFiles writes everything but the rosters file.
func (i *Issuer) writeOwnFiles(nodeDirectory string, member *Member, node *config.Node) error {
	if err := config.Write(nodeDirectory, node); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s %w", nodeDirectory, errNodeExists)
	} else if err != nil || node.API.TLSKey == "" {
		return err
	}
	certificate, key, err := i.Authority.issueTLSCertificate(&member.Node, i.GetNotAfter(member.Site))
	if err != nil {
		return err
	}
	return cmp.Or(
		os.WriteFile(filepath.Join(nodeDirectory, TLSCertificateFileName), certificate, 0o644),
		os.WriteFile(filepath.Join(nodeDirectory, tlsKeyFileName), key, 0o600),
	)
}
