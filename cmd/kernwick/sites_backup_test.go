package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
)

func TestBackupFollowsALinkAndKeepsTheBackupOfAnotherSite(t *testing.T) {
	o := startOperator(t)
	target, link := filepath.Join(t.TempDir(), "s00.kwx"), filepath.Join(t.TempDir(), "latest.kwx")
	o.requireNoError(os.WriteFile(target, nil, 0o600))
	o.requireNoError(os.Symlink(target, link))
	o.runCommand("sites backup s00 --output "+link, 0)
	o.runCommand("sites backup s01 --output "+link, cli.ExitCodeUsage, "is a backup of site s00")
	if site := readBackupSite(target); site != "s00" {
		t.Errorf("the target of the link has the backup of site %q, expected s00", site)
	}
}
