package run

import (
	"context"
	"errors"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/lab/cluster"
	"github.com/kernwick/kernwick/internal/lab/report"
	"github.com/kernwick/kernwick/internal/lab/scenario"
)

// prepareRun builds the binary, and loads the smallest shipped scenario.
func prepareRun(t *testing.T) (*scenario.Scenario, cluster.Options) {
	t.Helper()
	if testing.Short() {
		t.Skip("starts 60 processes")
	}
	small, err := scenario.Load("../../../scenarios/small.yaml")
	if err != nil {
		t.Fatal(err)
	}
	options := cluster.Options{Directory: t.TempDir(), Executable: filepath.Join(t.TempDir(), "kernwick")}
	if output, err := exec.Command("go", "build", "-o", options.Executable, "../../../cmd/kernwick").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return small, options
}

func TestSmallScenarioPassesOnRealProcesses(t *testing.T) {
	small, options := prepareRun(t)
	// The test shares the machine with others, so it asserts no speed. Every healthy target must still be confirmed.
	small.Expect.MaxHealthyDelay = nil
	result, err := Execute(t.Context(), small, options, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	if !result.Passed {
		t.Error(strings.Join(slices.Concat(result.ViolationDetails, result.Failures), "\n"))
	}
	if result.ProcessCount != 60 || result.Disk != report.DiskReal || result.CPUSeconds == 0 || result.MaxRSSBytes[scenario.RobotClass] == 0 {
		t.Errorf("the run had %d processes, %s disks, %v s of CPU and memory %v", result.ProcessCount, result.Disk, result.CPUSeconds, result.MaxRSSBytes)
	}
	if evidence := result.Evidence; evidence.ClearAnswers == 0 || evidence.AuditedDeliveries == 0 {
		t.Errorf("the checks had too little evidence: %+v", evidence)
	}
}

// readyWriter calls its function when the progress says that the fleet is ready.
type readyWriter func()

func (w readyWriter) Write(line []byte) (int, error) {
	if strings.HasPrefix(string(line), "ready") {
		w()
	}
	return io.Discard.Write(line)
}

func TestInterruptStopsEveryNode(t *testing.T) {
	small, options := prepareRun(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// By then two robots are paused.
	interrupt := readyWriter(func() { time.AfterFunc(2500*time.Millisecond, cancel) })
	if _, err := Execute(ctx, small, options, interrupt); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected an interruption", err)
	}
	directory, err := cluster.ResolveDirectory(options.Directory)
	if err != nil {
		t.Fatal(err)
	}
	if count, err := directory.StopProcesses(); count != 0 || err != nil {
		t.Errorf("%d processes were still running (%v)", count, err)
	}
}
