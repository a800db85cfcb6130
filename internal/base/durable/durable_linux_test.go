package durable

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

func TestOutputIsSyncedWithItsDirectoryUnlessItIsADevice(t *testing.T) {
	// pathVariable names the file that the traced child process writes.
	const pathVariable = "KERNWICK_TEST_OUTPUT"
	if path := os.Getenv(pathVariable); path != "" {
		testcheck.RequireNoError(t, WriteOutput(path, []byte("map")))
		testcheck.RequireNoError(t, WriteOutput(os.DevNull, []byte("map")))
		return
	}
	directory, err := filepath.EvalSymlinks(t.TempDir())
	testcheck.RequireNoError(t, err)
	path := filepath.Join(directory, "map.bin")
	command := exec.CommandContext(t.Context(), testtier.RequireProgram(t, "strace"),
		"--follow-forks", "--decode-fds=path", "--trace=fsync", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), pathVariable+"="+path)
	trace, err := command.CombinedOutput()
	if err != nil || !strings.Contains(string(trace), "<"+path+">") || !strings.Contains(string(trace), "<"+directory+">") {
		t.Fatalf("the error is %v and the trace %s, expected syncs of the file and its directory", err, trace)
	}
}
