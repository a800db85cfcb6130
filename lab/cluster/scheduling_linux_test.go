package cluster

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestGatewaysAndDevicesStartOnSeparateCores(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cores := listAllowedCores()
	if len(cores) < 2 {
		t.Skip("the test needs two cores")
	}
	processes := []*process{{isGateway: true, isDetached: true}, {}}
	assignCores(processes, cores[:2], 1)
	for index, started := range processes {
		var output strings.Builder
		command := exec.Command("cat", "/proc/self/status")
		command.Stdout = &output
		if err := started.startScheduled(command); err != nil {
			t.Fatal(err)
		} else if err := command.Wait(); err != nil {
			t.Fatal(err)
		}
		if expected := fmt.Sprintf("Cpus_allowed_list:\t%d\n", cores[index]); !strings.Contains(output.String(), expected) {
			t.Errorf("the status of process %d lacks %q:\n%s", index, expected, output.String())
		}
	}
	if actual := listAllowedCores(); !slices.Equal(actual, cores) {
		t.Errorf("the calling thread has cores %v, expected %v", actual, cores)
	}
}

func TestAMachineWithoutGatewaysReservesNoCore(t *testing.T) {
	device := &process{}
	assignCores([]*process{device}, []int{0, 1}, 1)
	if device.cores != nil {
		t.Errorf("the device has cores %v, expected all", device.cores)
	}
}
