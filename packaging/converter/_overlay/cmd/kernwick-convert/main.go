// Command kernwick-convert writes the export of a ledger that a release from before numbered histories has stored.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger"
)

const usage = `Usage: kernwick-convert --data-directory DIRECTORY --site SITE >FILE

Writes the export of the site's ledger, as an earlier release of Kernwick stored it on one voter. It only reads the
directory. "kernwick sites upgrade" runs it on each voter. Run it yourself only if voters are gone for good, and pass
the file to "kernwick sites recover SITE --accept-data-loss --from FILE".

`

// exitCodeNoLog tells the gateway that the directory has no entry of the ledger.
const exitCodeNoLog = 3

func main() {
	var conversion ledger.Conversion
	directory := flag.String("data-directory", "", "the voter's data `directory`")
	flag.StringVar(&conversion.Site, "site", "", "the `site` of the ledger")
	flag.BoolVar(&conversion.IsInPlace, "in-place", false, "omit the payloads and audit events that stay in the directory's own files")
	flag.Func("robot-classes", "for a ledger without settings: robot_classes of the voters' node.yaml, separated by commas",
		func(text string) error {
			conversion.Limits.RobotClasses = strings.Split(text, ",")
			return nil
		})
	flag.DurationVar(&conversion.Limits.History, "history", 0, "for a ledger without settings: history of the voters' node.yaml")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	if flag.Parse(); *directory == "" || conversion.Site == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode()&fs.ModeCharDevice != 0 {
		fmt.Fprintln(os.Stderr, "kernwick-convert: the export is binary; redirect the standard output to a file")
		os.Exit(2)
	}
	conversion.Files = readOnlyDirectory(*directory)
	conversion.Logger = slog.New(readOnlyHandler{slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})})
	if err := conversion.WriteExport(os.Stdout); err != nil {
		fmt.Fprintf(os.Stderr, "kernwick-convert: site %s in %s: %v\n", conversion.Site, *directory, err)
		if errors.Is(err, ledger.ErrNoLog) {
			os.Exit(exitCodeNoLog)
		}
		os.Exit(1)
	}
}
