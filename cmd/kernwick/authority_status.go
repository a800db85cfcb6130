package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/cmd/internal/withdrawal"
)

// maxPrintedDependentCount bounds the table. The JSON has all.
const maxPrintedDependentCount = 100

// dependentAdvice has the next step for each client.Dependent.Cause.
var dependentAdvice = map[string]string{
	"renewal_pending": "wait; if it stays, connect it and read its log",
	"not_seen":        "start it, or remove it",
	"cannot_renew":    "upgrade it, enroll it again, or remove it",
}

func newAuthorityStatusCommand() *cobra.Command {
	var fleetDirectory string
	command := &cobra.Command{Use: "status", Short: "Show the roots, the sites' issuers, and who depends on a former root", Args: cobra.NoArgs}
	addFleetDirectoryFlag(command, &fleetDirectory, "fleet `directory` with the defaults of --api, --token and --ca")
	return addAPIAction(command, func(api *connection, _ []string) error {
		status, err := api.GetAuthority(command.Context())
		if err != nil {
			return err
		}
		return printResult(&api.printer, status, func(output io.Writer) { printAuthority(output, status) })
	})
}

func printAuthority(output io.Writer, status *client.Authority) {
	var roots, sites, dependents [][]string
	for _, root := range status.Roots {
		roots = append(roots, []string{strconv.Itoa(root.Generation), fmt.Sprintf("%.16s", root.PublicKey), root.State})
	}
	for _, site := range status.Sites {
		sites = append(sites, []string{
			site.Site, fmt.Sprintf("%.16s", site.Issuer), strconv.Itoa(site.Generation), strconv.Itoa(len(site.KeyHolders)), strconv.Itoa(site.MemberCount),
			strconv.Itoa(len(site.Dependents)), strconv.Itoa(site.ManualRenewalCount), formatDate(site.FirstExpiresAt), site.Problem,
		})
		for _, dependent := range site.Dependents {
			dependents = append(dependents, []string{site.Site + "/" + dependent.Name, dependent.Role, dependent.Cause, dependentAdvice[dependent.Cause]})
		}
	}
	textformat.PrintTable(output, "ROOT KEY STATE", roots)
	fmt.Fprintln(output)
	textformat.PrintTable(output, "SITE ISSUER ROOT KEY_HOLDERS MEMBERS DEPENDENTS MANUAL_RENEWALS FIRST_EXPIRY PROBLEM", sites)
	if len(dependents) > 0 {
		fmt.Fprintln(output)
		textformat.PrintTable(output, "DEPENDENT ROLE CAUSE DO", dependents[:min(len(dependents), maxPrintedDependentCount)])
	}
	if len(dependents) > maxPrintedDependentCount {
		fmt.Fprintf(output, "and %d more, which --json lists\n", len(dependents)-maxPrintedDependentCount)
	}
	if unconfirmed := withdrawal.ListUnconfirmedGateways(status); len(unconfirmed) > 0 {
		fmt.Fprintf(output, "\nThese gateways have not confirmed the retirement: %s\n", strings.Join(unconfirmed, ", "))
	}
	isRotating := slices.ContainsFunc(status.Roots, func(root client.Root) bool { return root.State == "former" })
	if isRotating && len(dependents) == 0 && !slices.ContainsFunc(status.Sites, func(site client.SiteAuthority) bool { return site.Problem != "" }) {
		fmt.Fprintln(output, "\nNo member of these sites depends on the former root. Run `kernwick authority retire`.")
	}
}

// formatDate returns nothing for the zero time.
func formatDate(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.RFC3339)
}
