package packaging

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

// Shell functions replace each program with which postinst would change this machine.
const accountStubs = `
getent() { test -e "$1"; }
groupadd() { mkdir group; }
useradd() {
	case "$*" in
	*--user-group*) mkdir group ;;
	*"--gid kernwick"*) test -e group ;;
	esac && mkdir passwd
}
install() { :; }
systemctl() { :; }
`

func TestInstallationCreatesTheUserWhetherOrNotItsGroupExists(t *testing.T) {
	script, err := os.ReadFile("debian/postinst")
	testcheck.RequireNoError(t, err)
	for _, hasGroup := range []bool{false, true} {
		directory := t.TempDir()
		if hasGroup {
			testcheck.RequireNoError(t, os.Mkdir(filepath.Join(directory, "group"), 0o700))
		}
		runCommand(t, directory, []string{"sh", "-c", accountStubs + string(script), "postinst", "configure"})
		runCommand(t, directory, []string{"ls"}, "group", "passwd")
	}
}

func TestAlertsAreEvaluatedAsOftenAsInTheirTests(t *testing.T) {
	for path, expected := range map[string]string{"alerts.yaml": "\n    interval: 15s\n", "testdata/alerts_test.yaml": "\nevaluation_interval: 15s\n"} {
		if text, err := os.ReadFile(path); err != nil || !strings.Contains(string(text), expected) {
			t.Errorf("%s lacks %q; error: %v", path, expected, err)
		}
	}
}

func TestShortIssuerLifetimeRaisesNoAlert(t *testing.T) {
	testtier.SkipUnlessLong(t)
	requireProgram(t, "promtool")
	var symptom error
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/short_lifetime_test.yaml").CombinedOutput()
	if strings.Contains(string(output), "certificate expires within 30 days") {
		symptom = errors.New("KernwickCertificateExpiring fires before the renewal is due")
	} else if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	knownbug.ExpectFailure(t, "assumptions-11", symptom)
}
