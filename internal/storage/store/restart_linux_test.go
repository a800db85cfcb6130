package store_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// directoryVariable names the directory that the traced child process opens.
const directoryVariable = "KERNWICK_TEST_DATA_DIRECTORY"

func TestOpeningAnExistingDirectorySyncsItAndItsParent(t *testing.T) {
	if directory := os.Getenv(directoryVariable); directory != "" {
		files, err := store.NewOSFS(directory)
		storetest.Require(t, err)
		storetest.Require(t, files.Close())
		return
	}
	directory, err := filepath.EvalSymlinks(t.TempDir())
	storetest.Require(t, err)
	command := exec.CommandContext(t.Context(), testtier.RequireProgram(t, "strace"),
		"--follow-forks", "--decode-fds=path", "--trace=fsync", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), directoryVariable+"="+directory)
	trace, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, trace)
	}
	for _, path := range []string{directory, filepath.Dir(directory)} {
		if !strings.Contains(string(trace), "<"+path+">") {
			t.Errorf("%s was not synced", path)
		}
	}
}
