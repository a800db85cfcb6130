package cleaf

import (
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
)

// leaf is a running process of the leaf, as its application sees it.
type leaf struct {
	*fixture
	output, log fleettest.Output
	input       io.Writer
	hasExited   atomic.Bool
	kill        func()
}

func (f *fixture) startLeaf(relays ...string) *leaf {
	credentials := filepath.Join(filepath.Dir(f.DeviceConfig), "credentials.pem")
	command := exec.Command(f.program, append([]string{credentials, f.outputDirectory}, relays...)...)
	input, err := command.StdinPipe()
	fleettest.RequireSuccess(f.t, err)
	process, exited := &leaf{fixture: f, input: input}, make(chan struct{})
	command.Stdout, command.Stderr = &process.output, io.MultiWriter(&process.log, f.t.Output())
	fleettest.RequireSuccess(f.t, command.Start())
	go func() {
		_ = command.Wait() // The leaf never exits with status 0.
		process.hasExited.Store(true)
		close(exited)
	}()
	process.kill = func() {
		_ = command.Process.Kill() // It may have exited.
		<-exited
	}
	f.t.Cleanup(process.kill)
	return process
}

// getStatus returns the KEY=VALUE fields of the last line of a kind, and its deadline, which is 0 without one.
func (l *leaf) getStatus(kind string) (fields map[string]string, deadline monotonic.Time) {
	fields = map[string]string{}
	if lines := l.output.GetLines(kind); len(lines) > 0 {
		for field := range strings.FieldsSeq(lines[len(lines)-1]) {
			key, value, _ := strings.Cut(field, "=")
			fields[key] = value
		}
	}
	milliseconds, _ := strconv.ParseInt(fields["valid_until_ms"], 10, 64)
	return fields, monotonic.Time(milliseconds * int64(time.Millisecond))
}

func (l *leaf) isFresh() bool {
	_, deadline := l.getStatus("fresh")
	return boottime.Now() < deadline
}

func (l *leaf) acknowledgeEntry(name string) {
	_, err := fmt.Fprintln(l.input, name)
	fleettest.RequireSuccess(l.t, err)
}

// waitForFileName returns the name of the file that the leaf reports at index.
func (l *leaf) waitForFileName(index int) string {
	l.WaitUntil("the file is reported", func() bool { return len(l.output.GetLines("file")) > index })
	return strings.TrimPrefix(l.output.GetLines("file")[index], "file ")
}

// expectExit waits until the leaf has exited, and requires expectedError in its last line.
func (l *leaf) expectExit(expectedError string) {
	l.t.Helper()
	l.WaitUntil("the leaf exits", l.hasExited.Load)
	if lines := l.log.GetLines("kernwick-leaf: "); len(lines) != 1 || !strings.Contains(lines[0], expectedError) {
		l.t.Fatalf("errors = %q, expected %q", lines, expectedError)
	}
}
