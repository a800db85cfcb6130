package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/cmd/internal/zonetext"
)

// zoneReport is a zone and its site.
type zoneReport struct {
	Site string `json:"site"`
	client.ZoneState
}

// zoneListReport is the zones of the sites that answered.
type zoneListReport struct {
	Zones []zoneReport `json:"zones"`
}

func newZonesListCommand() *cobra.Command {
	level := client.LevelDelivered
	command := &cobra.Command{Use: "list [SITE...]", Short: "List the zones of some or all sites, with their holders and blocking robots"}
	command.Flags().Var((*levelFlag)(&level), "level", "receipt that counts: delivered or applied")
	return addAPIAction(command, func(api *connection, sites []string) error {
		if len(sites) == 0 {
			list, err := api.ListSites(command.Context())
			if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Status == http.StatusForbidden {
				return fmt.Errorf("%w; a token that cannot list the sites must name them: kernwick zones list SITE", err)
			} else if err != nil {
				return err
			}
			return api.printZones(list.Sites, level)
		}
		var named []client.Site
		for _, name := range sites {
			named = append(named, client.Site{Name: name, Quorum: true})
		}
		return api.printZones(named, level)
	})
}

// printZones prints the zones of the sites that answer, and returns the errors of the others.
func (c *connection) printZones(sites []client.Site, level client.Level) error {
	states, errs := make([]*client.ZoneStates, len(sites)), make([]error, len(sites))
	var group sync.WaitGroup
	for i, site := range sites {
		if !site.Quorum {
			errs[i] = fmt.Errorf("the zones of site %s are unknown, because its ledger does not answer", site.Name)
			continue
		}
		group.Go(func() { states[i], errs[i] = c.ListZones(c.command.Context(), site.Name, level) })
	}
	group.Wait()
	report := zoneListReport{Zones: []zoneReport{}}
	for i, site := range sites {
		if errs[i] != nil {
			continue
		}
		for _, zone := range states[i].Zones {
			report.Zones = append(report.Zones, zoneReport{Site: site.Name, ZoneState: zone})
		}
	}
	return errors.Join(append(errs, printResult(&c.printer, report, report.printText))...)
}

func (r zoneListReport) printText(output io.Writer) {
	var zoneRows, holderRows [][]string
	for _, zone := range r.Zones {
		path := zone.Site + "/" + zone.Zone
		zoneRows = append(zoneRows, []string{path, zonetext.DescribeState(&zone.ZoneState), strconv.Itoa(zone.Total), zonetext.SummarizeBlockers(zone.Blocking)})
		for _, holder := range zone.Holders {
			holderRows = append(holderRows, []string{path, holder.Name, holder.ClosureID, holder.Caller, textformat.FormatAge(holder.ClosedAt), holder.Reason})
		}
	}
	textformat.PrintTable(output, "ZONE STATE ROBOTS BLOCKING", zoneRows)
	if len(holderRows) > 0 {
		fmt.Fprintln(output)
		textformat.PrintTable(output, "ZONE HOLDER CLOSURE-ID CALLER CLOSED REASON", holderRows)
	}
}
