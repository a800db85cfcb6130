package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/gateway/migration"
	siteoperator "github.com/kernwick/kernwick/internal/gateway/operator"
	"github.com/kernwick/kernwick/internal/ledger/export"
)

// exportReport is the JSON form of an export's summary.
type exportReport struct {
	Site string `json:"site"`
	// Time is that of the last change that the export has, on the wall clock of the site's leader.
	Time            time.Time `json:"time"`
	MessageCount    int       `json:"message_count"`
	ClosureCount    int       `json:"closure_count"`
	AuditEventCount int       `json:"audit_event_count,omitempty"`
	PayloadBytes    uint64    `json:"payload_bytes,omitempty"`
}

func newExportReport(summary *export.Summary) exportReport {
	return exportReport{
		Site: summary.Header.Site, Time: time.Unix(0, summary.Header.WallTime).UTC(), MessageCount: summary.MessageCount,
		ClosureCount: summary.ClosureCount, AuditEventCount: summary.AuditEventCount, PayloadBytes: summary.PayloadBytes,
	}
}

func (r exportReport) String() string {
	return fmt.Sprintf("%d messages and %d closures, as of %s", r.MessageCount, r.ClosureCount, r.Time.Format(time.RFC3339))
}

// migrationReport is the JSON form of an upgrade or a restore.
type migrationReport struct {
	*client.Charter
	Export           exportReport `json:"export"`
	LostPayloadCount int          `json:"lost_payload_count"`
}

func reportProgress(api *connection, fleetOperator *siteoperator.Operator, site string) {
	fleetOperator.ReportProgress = func(format string, arguments ...any) {
		fmt.Fprintf(api.command.ErrOrStderr(), "%s: %s\n", site, fmt.Sprintf(format, arguments...))
	}
}

func describeMigration(planned *client.Charter, state exportReport) string {
	text := fmt.Sprintf("history %d of site %s, with the voters %s.\nIt has %s.",
		planned.History, planned.Site, strings.Join(planned.Voters, ", "), state)
	if len(planned.Excluded) > 0 {
		text += fmt.Sprintf("\nUnreachable or with a failing disk, and no longer voters: %s. Keep them off until they are wiped.",
			strings.Join(planned.Excluded, ", "))
	}
	return text
}

func printMigration(api *connection, imported *siteoperator.Imported) error {
	report := migrationReport{Charter: imported.Charter, Export: newExportReport(imported.Summary), LostPayloadCount: len(imported.LostPayloads)}
	text := "began " + describeMigration(imported.Charter, report.Export) + "\n"
	if len(imported.LostPayloads) > 0 {
		text += "Some messages stay pending until they expire, because " + migration.DescribeLostPayloads(imported.LostPayloads) + ".\n"
	}
	return printSentence(&api.printer, report, text+describeNextSteps(imported.Charter))
}

func newSitesUpgradeCommand() *cobra.Command {
	var options migration.UpgradeOptions
	command := &cobra.Command{
		Use:   "upgrade SITE --dir FLEET",
		Short: "Convert the ledger that an earlier release has written",
		Long: "Convert the site's ledger from a release with earlier rules, and begin a history with the result. Every voter,\n" +
			"borrowed ones too, must run this release, with the program kernwick-convert beside it.\n\n" +
			"The command compares all their logs and continues the best one. Messages, payloads, receipts, closures, keys,\n" +
			"members and the audit log survive. Positions and immobilizations end. The site is then held until\n" +
			"`kernwick sites resume`, and keeps its old files until then. The command can be repeated if it is interrupted.",
		Example: "  kernwick sites upgrade rotterdam --dir fleet",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&options.AcceptsDataLoss, "accept-data-loss", false, "continue although the voters are known to lack entries or payloads")
	command.Flags().StringVar(&options.Source, "source", "", "`gateway` whose state continues, if voters with the same log have different states")
	addFleetAction(command, "fleet `directory`, which records the histories of each site", func(api *connection, fleetOperator *siteoperator.Operator, arguments []string) error {
		if err := selectUpgradedGateways(api, fleetOperator, arguments[0]); err != nil {
			return err
		}
		fleetOperator = fleetOperator.WithClient(api.Client)
		reportProgress(api, fleetOperator, arguments[0])
		imported, err := fleetOperator.UpgradeSite(command.Context(), arguments[0], options)
		switch {
		case errors.Is(err, migration.ErrDataLoss):
			return fmt.Errorf("%w; restore the voters' disks, or confirm with --accept-data-loss", err)
		case errors.Is(err, migration.ErrAlreadyUpgraded):
			return reportEarlierUpgrade(api, arguments[0], err)
		case err != nil:
			return err
		}
		return printMigration(api, imported)
	})
	markRequired(command, "dir")
	return command
}

// gatewayProbeTimeout bounds the wait for a gateway that selectUpgradedGateways can do without.
const gatewayProbeTimeout = 2 * time.Second

// selectUpgradedGateways limits api to the gateways that run this release, if any answers. Those of other sites may not yet.
func selectUpgradedGateways(api *connection, fleetOperator *siteoperator.Operator, site string) error {
	ctx, cancel := context.WithTimeout(api.command.Context(), gatewayProbeTimeout)
	defer cancel()
	config, selected := api.config, make([]string, len(api.config.Addresses))
	var probes sync.WaitGroup
	for i, address := range config.Addresses {
		single := config
		single.Addresses = []string{address}
		probes.Go(func() {
			if probe, err := client.New(single); err == nil {
				defer probe.Close()
				if fleetOperator.WithClient(probe).HasCurrentRules(ctx, site) {
					selected[i] = address
				}
			}
		})
	}
	probes.Wait()
	if config.Addresses = slices.DeleteFunc(selected, func(address string) bool { return address == "" }); len(config.Addresses) == 0 {
		return nil
	}
	limited, err := client.New(config)
	if err == nil {
		api.Close()
		api.Client = limited
	}
	return err
}

// reportEarlierUpgrade succeeds if the site runs, so that the repetition of an interrupted command does.
func reportEarlierUpgrade(api *connection, site string, refusal error) error {
	health, err := api.GetSite(api.command.Context(), site)
	if err != nil {
		return errors.Join(refusal, err)
	} else if !health.Quorum {
		return fmt.Errorf("%w: %s", refusal, health.Advice)
	}
	return printSentence(&api.printer, health,
		fmt.Sprintf("site %s is already upgraded, and runs history %d. `kernwick sites` shows whether it is still held.", site, health.History))
}

func newSitesBackupCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "backup SITE --output FILE",
		Short: "Export a running site's ledger to a file",
		Long: "Write the site's messages, payloads, receipts, closures, members and audit log to one file, while the site runs.\n" +
			"`kernwick sites recover SITE --accept-data-loss --from FILE` begins a later history with it, also in a later release.\n\n" +
			"The file is not encrypted. It replaces an existing one only once it is complete, and never a backup of another site.",
		Example: "  kernwick sites backup rotterdam --output rotterdam.kwx",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringVarP(&path, "output", "o", "", "`file` to write")
	addFleetAction(command, "fleet `directory`, for the defaults of --api and --token", func(api *connection, fleetOperator *siteoperator.Operator, arguments []string) error {
		if site := readBackupSite(path); site != "" && site != arguments[0] {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("--output %s is a backup of site %s; name another file, or delete it first", path, site)}
		}
		reportProgress(api, fleetOperator, arguments[0])
		var summary *export.Summary
		err := replaceFileWith(path, func(output io.Writer) (err error) {
			summary, err = fleetOperator.WriteBackup(command.Context(), arguments[0], output)
			return err
		})
		if err != nil {
			return err
		}
		report := newExportReport(summary)
		return printSentence(&api.printer, report, fmt.Sprintf("wrote %s: %s, with %d bytes of payloads and %d audit events",
			path, report, report.PayloadBytes, report.AuditEventCount))
	})
	markRequired(command, "output")
	return command
}

// readBackupSite returns "" unless path is a regular file that starts like an export.
func readBackupSite(path string) string {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	for record, err := range export.ReadRecords(file) {
		if header, isHeader := record.(*export.Header); isHeader && err == nil {
			return header.Site
		}
		break
	}
	return ""
}

// replaceFileWith leaves path unchanged unless write succeeds and its output is durable. It replaces the target of a symbolic link.
func replaceFileWith(path string, write func(io.Writer) error) error {
	if path == "-" {
		// A pipeline would otherwise store the command's report as its backup.
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: errors.New("--output - is not supported: name a file, and copy it afterwards")}
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("--output %s exists and is not a regular file", path)}
	}
	if _, err := os.Lstat(path); err == nil {
		target, err := filepath.EvalSymlinks(path)
		if err != nil {
			return fmt.Errorf("--output %s: %w", path, err)
		}
		path = target
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return fmt.Errorf("--output %s: %w", path, err)
	}
	output := bufio.NewWriterSize(file, export.MaxPartBytes)
	if err = write(output); err == nil {
		err = cmp.Or(output.Flush(), file.Sync())
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return durable.SyncPath(filepath.Dir(path))
}

// restoreBackup is `sites recover --from`. It verifies the whole file before any gateway gets a byte of it.
func restoreBackup(api *connection, fleetOperator *siteoperator.Operator, site, path string, isConfirmed bool) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	summary, err := export.Summarize(bufio.NewReaderSize(file, export.MaxPartBytes))
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return fmt.Errorf("--from %s: %w", path, err)
	}
	planned, err := fleetOperator.PlanRestore(api.command.Context(), site, summary)
	if !isConfirmed {
		if report := newExportReport(summary); err == nil {
			err = printSentence(&api.printer, migrationReport{Charter: planned, Export: report}, "would begin "+describeMigration(planned, report))
		}
		unconfirmed := fmt.Errorf("restoring site %s loses every change since the backup: confirm with --accept-data-loss", site)
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: errors.Join(err, unconfirmed)}
	} else if err != nil {
		return err
	}
	reportProgress(api, fleetOperator, site)
	imported, err := fleetOperator.RestoreSite(api.command.Context(), planned, bufio.NewReaderSize(file, export.MaxPartBytes))
	if err != nil {
		return err
	}
	return printMigration(api, imported)
}
