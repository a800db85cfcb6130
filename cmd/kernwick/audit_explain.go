package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/auditreport"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/model/message"
)

func newAuditExplainCommand() *cobra.Command {
	var at, since timeFlag
	command := &cobra.Command{
		Use: "explain SITE/ZONE|ID", Short: "Show who had a closure when its zone was declared clear", Args: cobra.ExactArgs(1),
		Long: "For a zone, list its closures, releases and clear periods and, for the last such period, each robot that was in it.\nWith --at, list the robots that were in it at that time.\n\n" +
			"For a message, list its clearance decisions and, for the first that was clear, each robot in the zone\n" +
			"with the time of its receipt, or why it did not block. The exit code is 3 if events may be missing.",
	}
	command.Flags().Var(&at, "at", "explain the last decision at or before this time, as RFC 3339 or an age such as 2h")
	command.Flags().Var(&since, "since", "for a zone, the start of the period (default 24h before --at)")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		if strings.Contains(arguments[0], "/") {
			return api.explainZone(arguments[0], time.Time(since), time.Time(at))
		}
		if _, err := message.ParseID(arguments[0]); err != nil {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("ID %q must be the ID of a message; for a closure of `zones close`, pass SITE/ZONE", arguments[0])}
		}
		events, err := api.fetchAuditEvents(client.AuditFilter{Message: arguments[0]})
		if err != nil {
			return err
		} else if len(events) == 0 {
			return fmt.Errorf("the audit log has no gaps, and no message %s", arguments[0])
		}
		result := auditreport.ExplainMessage(events, time.Time(at))
		if err := printResult(&api.printer, result, result.PrintText); err != nil || len(result.Gaps) == 0 {
			return err
		}
		return errAuditIncomplete
	})
}

func (c *connection) fetchAuditEvents(filter client.AuditFilter) (events []*client.AuditEvent, err error) {
	for event, err := range c.ExportAudit(c.command.Context(), filter) {
		if err != nil {
			return nil, err
		}
		if event.Kind == client.AuditHistoryChange {
			auditreport.PrintHistoryChange(c.command.ErrOrStderr(), event)
		} else {
			events = append(events, event)
		}
	}
	return events, nil
}

func (c *connection) explainZone(path string, since, at time.Time) error {
	site, zone, err := parseZonePath(path)
	if err != nil {
		return err
	}
	declared, err := c.GetSite(c.command.Context(), site)
	if err != nil {
		return err
	} else if !slices.Contains(declared.Zones, zone) {
		return fmt.Errorf("zone %q is not among the zones of site %s", zone, site)
	}
	events, err := c.fetchAuditEvents(client.AuditFilter{
		Site: site, Since: cmp.Or(since, cmp.Or(at, time.Now()).Add(-defaultZoneHistory)), Until: at,
		Kinds: []string{client.AuditZoneClose, client.AuditZoneRelease, client.AuditZoneClear, client.AuditZoneClearEnd, client.AuditHistoryLost, client.AuditEpoch},
	})
	if err != nil {
		return err
	}
	result := auditreport.ExplainZone(events, zone, at)
	if err := c.followOccupancy(declared, result); err != nil {
		return err
	}
	if !at.IsZero() {
		result.OmitDepartedRobots()
		if result.Outage, err = c.findOutage(site, at); err != nil {
			return err
		}
	}
	if err := printResult(&c.printer, result, result.PrintText); err != nil || len(result.Gaps) == 0 {
		return err
	}
	return errAuditIncomplete
}

// followOccupancy adds the moves during the selected clear period. result already has their gaps.
func (c *connection) followOccupancy(site *client.Site, result *auditreport.ZoneExplanation) (err error) {
	var isRobot map[string]bool
	if site.Quorum {
		isRobot, err = c.fetchRobotNames(site.Name)
	}
	occupancy := result.FollowOccupancy(isRobot)
	if err != nil || occupancy == nil {
		return err
	}
	filter := client.AuditFilter{
		Site: site.Name, Since: result.Selected.Time, Until: result.At,
		Kinds: []string{client.AuditZoneClear, client.AuditZoneClearEnd, client.AuditPosition, client.AuditRemove},
	}
	for event, err := range c.ExportAudit(c.command.Context(), filter) {
		if err != nil || !occupancy.AddEvent(event) {
			return err
		}
	}
	return nil
}

func (c *connection) fetchRobotNames(site string) (map[string]bool, error) {
	settings, err := c.GetSettings(c.command.Context(), site)
	if err != nil {
		return nil, err
	}
	list, err := c.ListMembersWithRemoved(c.command.Context(), "site="+site)
	if err != nil {
		return nil, err
	}
	isRobot := map[string]bool{}
	for _, member := range list.Members {
		isRobot[member.Name] = isRobot[member.Name] || slices.Contains(settings.RobotClasses, member.Class)
	}
	return isRobot, nil
}

// findOutage reads only the events of the first command after at.
func (c *connection) findOutage(site string, at time.Time) (*auditreport.Outage, error) {
	var firstTime time.Time
	for event, err := range c.ExportAudit(c.command.Context(), client.AuditFilter{Site: site, Since: at.Add(time.Millisecond)}) {
		if err != nil {
			return nil, err
		} else if event.Position == "" {
			continue // A gap.
		}
		if firstTime = cmp.Or(firstTime, event.Time); !event.Time.Equal(firstTime) {
			break
		} else if outage := auditreport.FindOutage(event, at); outage != nil {
			return outage, nil
		}
	}
	return nil, nil
}
