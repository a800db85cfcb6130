package devicecli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestJoinAdvisesTheNodeCommandOfItsOwnProgram(t *testing.T) {
	var output strings.Builder
	root, join := &cobra.Command{Use: "kernwick-device"}, newJoinCommand()
	root.AddCommand(join)
	root.SetOut(&output)
	err := (&joinOptions{}).printResult(join, &identity.Certificate{}, false)
	if err != nil || !strings.Contains(output.String(), "Run: kernwick-device node --config") {
		t.Errorf("join has printed %q with the error %v, expected the command of kernwick-device", output.String(), err)
	}
}
