package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

// classFlagNames lists the flags that change the class that --class names.
var classFlagNames = []string{"robot", "zone-state", "zones-only", "reports-position", "max-staleness", "no-stop-guarantee"}

// settingsChange holds the flags that change the settings of a site.
type settingsChange struct {
	flags                                                     *pflag.FlagSet
	class, timeZone                                           string
	isRobot, hasZoneState, isZonesOnly, shouldRemoveGuarantee bool
	guarantee                                                 client.StopGuarantee
	history                                                   time.Duration
	positionsNeverLapse, reportsPosition                      bool
}

func newSitesSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "settings SITE...", Short: "Show or change the robot classes and class declarations of sites", Args: cobra.MinimumNArgs(1),
		Long: "Show the settings in the ledger of each site. Flags change them first; an absent flag changes nothing.\n" +
			"A new or shorter stop guarantee applies to each robot from its next start.",
		Example: "  kernwick sites settings rotterdam --class agv --robot\n" +
			"  kernwick sites settings rotterdam --class robot --zone-state --max-staleness 2s --braking-time 1s",
	}
	change := settingsChange{flags: command.Flags()}
	change.flags.StringVar(&change.class, "class", "", "the class that the other flags change")
	change.flags.BoolVar(&change.isRobot, "robot", false, "whether clearance waits for the class")
	change.flags.BoolVar(&change.hasZoneState, "zone-state", false, "whether the application of every member of the class reads zone state")
	change.flags.BoolVar(&change.isZonesOnly, "zones-only", false, "whether only zone state gates the motion of the class, and no other safety message")
	change.flags.BoolVar(&change.reportsPosition, "reports-position", false, "whether each member of the class may report its own position, which can make a zone clear")
	change.flags.DurationVar((*time.Duration)(&change.guarantee.MaxStaleness), "max-staleness", 0, "stop guarantee: the staleness at which a robot brakes by itself")
	change.flags.DurationVar((*time.Duration)(&change.guarantee.BrakingTime), "braking-time", 0, "stop guarantee: the longest time from then until it stands still")
	change.flags.BoolVar(&change.shouldRemoveGuarantee, "no-stop-guarantee", false, "withdraw the stop guarantee")
	change.flags.DurationVar(&change.history, "history", 0, "how long a status and an idempotency key outlive retention")
	change.flags.BoolVar(&change.positionsNeverLapse, "positions-never-lapse", false,
		"for a site without a position feed: keep each position without a ttl valid until it is changed; =false undoes that")
	change.flags.StringVar(&change.timeZone, "time-zone", "", "IANA `name` such as Europe/Amsterdam, for the windows of rollouts")
	command.MarkFlagsRequiredTogether("max-staleness", "braking-time")
	command.MarkFlagsMutuallyExclusive("max-staleness", "no-stop-guarantee")
	command.PreRunE = func(_ *cobra.Command, _ []string) error {
		if (change.class != "") != slices.ContainsFunc(classFlagNames, change.flags.Changed) {
			return errors.New("--class and at least one of --robot, --zone-state, --zones-only, --reports-position, --max-staleness and --no-stop-guarantee must be given together")
		}
		return nil
	}
	return addAPIAction(command, func(api *connection, sites []string) error {
		results := map[string]*client.Settings{}
		isClassDeclared := false
		for _, site := range sites {
			settings, err := api.GetSettings(command.Context(), site)
			isClassDeclared = isClassDeclared || err == nil && declaresClass(settings, change.class)
			if err == nil && (change.class != "" || change.timeZone != "" || change.flags.Changed("history") || change.flags.Changed("positions-never-lapse")) {
				settings, err = api.SetSettings(command.Context(), site, change.applyTo(*settings))
			}
			if err != nil {
				return fmt.Errorf("settings of site %s: %w", site, err)
			}
			results[site], isClassDeclared = settings, isClassDeclared || declaresClass(settings, change.class)
		}
		if change.class != "" && !isClassDeclared {
			if err := checkClassHasMembers(command.Context(), api, sites, change.class); err != nil {
				return err
			}
		}
		return printResult(&api.printer, results, func(output io.Writer) { printSettings(output, results) })
	})
}

func declaresClass(settings *client.Settings, class string) bool {
	_, isDeclared := settings.Classes[class]
	return isDeclared || slices.Contains(settings.RobotClasses, class)
}

// checkClassHasMembers follows a withdrawal that has changed nothing. If class is misspelled, the declaration still applies.
func checkClassHasMembers(ctx context.Context, api *connection, sites []string, class string) error {
	for _, site := range sites {
		list, err := api.ListMembers(ctx, "site="+site+",class="+class)
		if err != nil {
			return fmt.Errorf("members of class %q in site %s: %w", class, site, err)
		} else if len(list.Members) > 0 {
			return nil
		}
	}
	return fmt.Errorf("--class %q is unknown in %s: no settings declare it and no member has it, so no declaration was withdrawn", class, strings.Join(sites, ", "))
}

func (c *settingsChange) applyTo(settings client.Settings) client.Settings {
	settings.TimeZone = c.timeZone
	if c.flags.Changed("history") {
		settings.History = client.Duration(c.history)
	}
	if c.flags.Changed("positions-never-lapse") {
		settings.PositionsNeverLapse = c.positionsNeverLapse
	}
	if c.class == "" {
		return settings
	}
	if c.flags.Changed("robot") {
		settings.RobotClasses = slices.DeleteFunc(settings.RobotClasses, func(name string) bool { return name == c.class })
	}
	if c.isRobot {
		settings.RobotClasses = append(settings.RobotClasses, c.class)
	}
	declared := settings.Classes[c.class]
	if c.flags.Changed("zone-state") {
		declared.ZoneState = c.hasZoneState
	}
	if c.flags.Changed("zones-only") {
		declared.ZonesOnly = c.isZonesOnly
	}
	if c.flags.Changed("reports-position") {
		declared.ReportsPosition = c.reportsPosition
	}
	if c.flags.Changed("max-staleness") {
		declared.StopGuarantee = &c.guarantee
	} else if c.shouldRemoveGuarantee {
		declared.StopGuarantee = nil
	}
	if settings.Classes == nil {
		settings.Classes = map[string]client.ClassSettings{}
	}
	settings.Classes[c.class] = declared
	return settings
}

func printSettings(output io.Writer, sites map[string]*client.Settings) {
	var siteRows, classRows [][]string
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		settings := sites[site]
		siteRows = append(siteRows, []string{site, time.Duration(settings.History).String(), strconv.FormatBool(!settings.PositionsNeverLapse), settings.TimeZone})
		names := slices.AppendSeq(slices.Clone(settings.RobotClasses), maps.Keys(settings.Classes))
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			declared, guaranteeText := settings.Classes[name], ""
			if guarantee := declared.StopGuarantee; guarantee != nil {
				guaranteeText = fmt.Sprintf("%s + %s", time.Duration(guarantee.MaxStaleness), time.Duration(guarantee.BrakingTime))
			}
			classRows = append(classRows, []string{
				site, name, strconv.FormatBool(slices.Contains(settings.RobotClasses, name)), strconv.FormatBool(declared.ZoneState), guaranteeText,
				strconv.FormatBool(declared.ZonesOnly), strconv.FormatBool(declared.ReportsPosition),
			})
		}
	}
	textformat.PrintTable(output, "SITE HISTORY POSITIONS-LAPSE TIME-ZONE", siteRows)
	fmt.Fprintln(output)
	textformat.PrintTable(output, "SITE CLASS ROBOT ZONE-STATE STOP-GUARANTEE ZONES-ONLY REPORTS-POSITION", classRows)
}
