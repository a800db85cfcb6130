package apitest

import (
	"context"

	"github.com/kernwick/kernwick/client"
)

// ReportPositions sends a report that the test has fixed in advance, with a new ticket.
func ReportPositions(ctx context.Context, api *client.Client, site string, report client.Positions) error {
	_, err := api.MeasurePositions(ctx, site, func(context.Context) (client.Positions, error) { return report, nil })
	return err
}

// MoveMember reports the zones of one member.
func MoveMember(ctx context.Context, api *client.Client, site, name string, zones ...string) error {
	return ReportPositions(ctx, api, site, client.Positions{Positions: map[string][]string{name: zones}})
}
