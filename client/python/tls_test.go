package python

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
)

func TestClientFollowsItsCAFile(t *testing.T) {
	first := fleet.Authority{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	second, err := first.Rotate()
	testcheck.RequireNoError(t, err)
	var paths []string
	for _, authority := range []fleet.Authority{first, second} {
		text, err := authority.EncodeTLSAuthority()
		testcheck.RequireNoError(t, err)
		paths = append(paths, filepath.Join(t.TempDir(), fleet.TLSAuthorityFileName))
		testcheck.RequireNoError(t, os.WriteFile(paths[len(paths)-1], text, 0o644))
	}
	if output, err := buildCommand(t, "ca_file.py", paths...).CombinedOutput(); err != nil {
		t.Fatalf("ca_file.py: %v\n%s", err, output)
	}
}
