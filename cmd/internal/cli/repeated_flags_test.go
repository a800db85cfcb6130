package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestOnlyASelectionRefusesASecondValue(t *testing.T) {
	for arguments, expectedCode := range map[string]int{
		"--to a --to b": ExitCodeUsage, "--to a --to a": 0, "--zone a --zone b": 0, "--wait 1s --wait 2s": 0, "--help": 0,
	} {
		root, command := NewRootCommand("test", ""), &cobra.Command{Use: "send", Run: func(*cobra.Command, []string) {}}
		command.Flags().String("to", "", "")
		command.Flags().Duration("wait", 0, "")
		command.Flags().StringSlice("zone", nil, "")
		root.AddCommand(command)
		var output strings.Builder
		root.SetOut(&output)
		root.SetErr(&output)
		root.SetArgs(strings.Fields("send " + arguments))
		if code := ExecuteCommand(t.Context(), root); code != expectedCode || strings.Contains(output.String(), "default") {
			t.Errorf("%s has the exit code %d and the output %q, expected %d and no default", arguments, code, output.String(), expectedCode)
		}
	}
}
