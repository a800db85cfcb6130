package cli

import (
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/internal/base/buildinfo"
)

// versionReport identifies a binary.
type versionReport struct {
	Version  string `json:"version"`
	Commit   string `json:"commit,omitempty"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func readVersion() versionReport {
	report := versionReport{Version: buildinfo.GetVersion(), Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				report.Commit = setting.Value
			}
		}
	}
	return report
}

func newVersionCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "version", Short: "Show the version of this binary", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report := readVersion()
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(report)
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "%s %s (%s, %s)\n", command.Root().Name(), report.Version, report.Go, report.Platform)
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
