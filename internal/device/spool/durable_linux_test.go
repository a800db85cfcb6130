package spool

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

// outputVariable names the directory in which the traced child process creates its spool.
const outputVariable = "KERNWICK_TEST_SPOOL_OUTPUT"

// tracedCall matches the file of an fsync, or the new name of a rename.
var tracedCall = regexp.MustCompile(`(fsync|fdatasync)\(\d+<([^>]*)>|(rename)\w*\(.*"([^"\n]*)"`)

func TestEachStepOfAWriteIsSyncedBeforeTheNext(t *testing.T) {
	if outputDirectory := os.Getenv(outputVariable); outputDirectory != "" {
		_, err := writeEntries(openSpool(t, filepath.Join(outputDirectory, "spool")), buildMessage("s00/a", 1, "", "first"), buildMessage("s00/a", 2, "", "second"))
		fleettest.RequireSuccess(t, err)
		return
	}
	outputDirectory, err := filepath.EvalSymlinks(t.TempDir())
	fleettest.RequireSuccess(t, err)
	command := exec.CommandContext(t.Context(), testtier.RequireProgram(t, "strace"),
		"--follow-forks", "--decode-fds=path", "--trace=fsync,fdatasync,/^rename", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), outputVariable+"="+outputDirectory, "GOMAXPROCS=2") // One processor would sync through io_submit.
	trace, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, trace)
	}
	var actual []string
	for _, match := range tracedCall.FindAllStringSubmatch(string(trace), -1) {
		actual = append(actual, match[1]+match[3]+" ."+strings.TrimPrefix(match[2]+match[4], outputDirectory))
	}
	expected := []string{
		"fsync ." + filepath.Dir(outputDirectory),
		"fsync .",
		"fsync .",
		"fsync ./spool",
		"fsync ./spool/.kernwick",
		"fdatasync ./spool/.kernwick/owner.new",
		"rename ./spool/.kernwick/owner",
		"fsync ./spool/.kernwick",
		"fdatasync ./spool/.kernwick/state-0",
		"fdatasync ./spool/.kernwick/state-1",
		"fsync ./spool/.kernwick",

		"fsync ./spool/.kernwick/staged-000000000001-s00~a~1~1.bin",
		"fsync ./spool/.kernwick/staged-000000000002-s00~a~1~2.bin",
		"fsync ./spool/.kernwick",
		"fdatasync ./spool/.kernwick/state-0",
		"rename ./spool/000000000001-s00~a~1~1.bin",
		"rename ./spool/000000000002-s00~a~1~2.bin",
		"fsync ./spool",
		"fsync ./spool/.kernwick",
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Error(difference)
	}
}
