package packaging

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

func TestReleaseIgnoresTheModesOfTheCheckout(t *testing.T) {
	testtier.SkipUnlessFull(t)
	requireProgram(t, "dpkg-deb")
	runCommand(t, "..", []string{"sh", "-ec", `
		export GIT_DIR="$(git rev-parse --absolute-git-dir)"
		mkdir "$0/source"
		cp -r -- * "$0/source"
		chmod -R go= "$0/source"
		"$0/source/packaging/build" 1.0.0 "$0/dist" amd64
		dpkg-deb --contents "$0/dist/kernwick_1.0.0_amd64.deb" >"$0/files"
		tar -tvf "$0/dist/kernwick_1.0.0_linux_amd64.tar.gz" >>"$0/files"
		grep alerts.yaml "$0/files"
		! grep -v '^.......r' "$0/files"`, t.TempDir()})
}
