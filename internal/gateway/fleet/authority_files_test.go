package fleet

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

func newSeededAuthority(seed byte) Authority {
	return Authority{Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))}
}

func TestSaveWritesThroughASymbolicLink(t *testing.T) {
	directory, volume := t.TempDir(), t.TempDir()
	original := newSeededAuthority(1)
	rotated, err := original.Rotate()
	if err != nil {
		t.Fatal(err)
	}
	link := filepath.Join(directory, AuthorityFileName)
	if err := os.Symlink(filepath.Join(volume, AuthorityFileName), link); err != nil {
		t.Fatal(err)
	}
	if rotated.Save(directory) == nil {
		t.Error("Save has succeeded although the link's target is absent")
	}
	if err := original.Save(volume); err != nil {
		t.Fatal(err)
	}
	if err := rotated.Save(directory); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Readlink(link); err != nil {
		t.Errorf("the link is replaced: %v", err)
	}
	if stored, err := LoadAuthority(volume); err != nil || !stored.Key.Equal(rotated.Key) {
		t.Errorf("the link's target lacks the new root, with the error %v", err)
	}
}

func TestWriteTLSAuthoritiesKeepsOtherCertificates(t *testing.T) {
	directory, authority := t.TempDir(), newSeededAuthority(1)
	own, _ := authority.EncodeTLSAuthority()
	foreign, _ := newSeededAuthority(2).EncodeTLSAuthority()
	path := filepath.Join(directory, TLSAuthorityFileName)
	for _, stored := range [][]byte{foreign, append(bytes.Clone(own), foreign...)} {
		if err := os.WriteFile(path, stored, 0o644); err != nil {
			t.Fatal(err)
		}
		if err := authority.WriteTLSAuthorities(directory); err != nil {
			t.Fatal(err)
		}
		if written, _ := os.ReadFile(path); bytes.Count(written, own) != 1 || bytes.Count(written, foreign) != 1 {
			t.Errorf("%s is\n%s\nexpected each of the two CAs once", path, written)
		}
	}
}

func TestDiscardUnsentSiteDeletesCredentialsOfZeros(t *testing.T) {
	directory := t.TempDir()
	genesis := &roster.Roster{Site: "b", Version: 1, Members: []roster.Member{{Name: "b0", Class: "robot"}}}
	nodeDirectory := GetNodeDirectory(directory, "b0")
	testcheck.RequireNoError(t, config.WriteRosters(getUnsentSitePath(directory, "b"), []*roster.Roster{genesis}))
	testcheck.RequireNoError(t, os.MkdirAll(nodeDirectory, 0o700))
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(nodeDirectory, config.CredentialsFileName), make([]byte, 600), 0o600))
	testcheck.RequireNoError(t, DiscardUnsentSite(directory, "b"))
	if HoldsNode(nodeDirectory) {
		t.Errorf("%s still has its credentials", nodeDirectory)
	}
}
