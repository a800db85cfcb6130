package cli

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
)

type fullDevice struct{}

func (fullDevice) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestCommandFailsIfItsOutputIsLost(t *testing.T) {
	root := NewRootCommand("test", "")
	root.AddCommand(&cobra.Command{Use: "print", RunE: func(command *cobra.Command, _ []string) error {
		fmt.Fprintln(command.OutOrStdout(), "closed")
		return nil
	}})
	var errorOutput strings.Builder
	root.SetOut(fullDevice{})
	root.SetErr(&errorOutput)
	root.SetArgs([]string{"print"})
	if code := ExecuteCommand(t.Context(), root); code != ExitCodeError || !strings.Contains(errorOutput.String(), "output is lost") {
		t.Errorf("exit code is %d with the error output %q, expected %d and the write error", code, errorOutput.String(), ExitCodeError)
	}
}
