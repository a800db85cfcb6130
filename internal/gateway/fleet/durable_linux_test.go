package fleet_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
)

// outputVariable names the directory in which the traced child process writes.
const outputVariable = "KERNWICK_TEST_FLEET_OUTPUT"

// writeFleetAndNode does what `kernwick init` and `kernwick members enroll` do.
func writeFleetAndNode(t *testing.T, outputDirectory string) {
	specPath := filepath.Join(t.TempDir(), "fleet.yaml")
	const text = "sites: [{name: s00, gateways: [{address: 192.0.2.1:7400}, {address: 192.0.2.2:7400}], devices: [{class: robot}]}]"
	testcheck.RequireNoError(t, os.WriteFile(specPath, []byte(text), 0o600))
	spec, err := fleet.LoadSpec(specPath)
	testcheck.RequireNoError(t, err)
	created, err := fleet.Create(spec, filepath.Join(outputDirectory, "new", "fleet"), fleet.CreateOptions{})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, created.WriteNode(filepath.Join(outputDirectory, "enrolled", "node"), &created.Members[0]))
}

func TestEveryCreatedFileAndDirectoryIsSynced(t *testing.T) {
	if outputDirectory := os.Getenv(outputVariable); outputDirectory != "" {
		writeFleetAndNode(t, outputDirectory)
		return
	}
	outputDirectory, err := filepath.EvalSymlinks(t.TempDir())
	testcheck.RequireNoError(t, err)
	command := exec.CommandContext(t.Context(), testtier.RequireProgram(t, "strace"),
		"--follow-forks", "--decode-fds=path", "--trace=fsync", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), outputVariable+"="+outputDirectory)
	trace, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, trace)
	}
	testcheck.RequireNoError(t, filepath.WalkDir(outputDirectory, func(path string, _ fs.DirEntry, err error) error {
		if !strings.Contains(string(trace), "<"+path+">") {
			t.Errorf("%s was not synced", strings.TrimPrefix(path, outputDirectory))
		}
		return err
	}))
}
