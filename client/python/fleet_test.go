package python

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

// buildCommand returns a command that runs script with a copy of the client. Reading the sources makes them part of the key of go test's cache.
func buildCommand(t *testing.T, script string, arguments ...string) *exec.Cmd {
	t.Helper()
	directory := t.TempDir()
	testcheck.RequireNoError(t, os.CopyFS(directory, os.DirFS(".")))
	command := exec.CommandContext(t.Context(), testtier.RequireProgram(t, "python3"), append([]string{"-B", filepath.Join("testdata", script)}, arguments...)...)
	command.Dir, command.Env = directory, append(os.Environ(), "PYTHONPATH=src")
	return command
}

func TestInterleavingsThatNeedMocks(t *testing.T) {
	if output, err := buildCommand(t, "interleavings.py").CombinedOutput(); err != nil {
		t.Fatalf("interleavings.py: %v\n%s", err, output)
	}
}

func TestExamplesOfTheReadmeWorkWithTheFirstGatewayDown(t *testing.T) {
	fleet := apitest.StartZoneFleet(t)
	fleet.StopNode("s00-gateway-0000")
	command := buildCommand(t, "fleet.py", "README.md")
	command.Env = append(command.Env, "KERNWICK_API="+strings.Join(fleet.URLs, ", "), "KERNWICK_TOKEN="+fleet.AdminToken+"\r\n")
	if output, err := command.CombinedOutput(); err != nil || string(output) != "passed\n" {
		t.Fatalf("fleet.py: %v\n%s", err, output)
	}
}
