package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
)

const (
	apiVariable   = "KERNWICK_API"
	tokenVariable = "KERNWICK_TOKEN"
	caVariable    = "KERNWICK_CA"
)

// connection is a command's access to the API.
type connection struct {
	*client.Client
	command *cobra.Command
	printer

	// config is that of Client, as the flags give it.
	config client.Config

	addresses, token, caPath string
	timeout                  time.Duration
}

// addAPIAction gives command the flags that select a gateway, and makes it call run with a connection.
func addAPIAction(command *cobra.Command, run func(api *connection, arguments []string) error) *cobra.Command {
	api := &connection{command: command}
	flags := command.Flags()
	flags.StringVar(&api.addresses, "api", "", "gateway `URLs`, separated by commas (default $"+apiVariable+")")
	flags.StringVar(&api.token, "token", "", "API token (default $"+tokenVariable+")")
	flags.StringVar(&api.caPath, "ca", "", "PEM `file` that verifies gateways, such as the fleet's tls-ca.pem (default $"+caVariable+")")
	flags.DurationVar(&api.timeout, "timeout", client.DefaultRetryTimeout, "how long to retry each request")
	api.addFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := api.openClient(); err != nil {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
		}
		defer func() { api.Close() }() // run may replace the client.
		return explainAPIError(run(api, arguments))
	}
	return command
}

func (c *connection) openClient() (err error) {
	c.token = strings.TrimSpace(cmp.Or(c.token, os.Getenv(tokenVariable)))
	config := client.Config{Token: c.token, RetryTimeout: c.timeout}
	config.Addresses = strings.FieldsFunc(cmp.Or(c.addresses, os.Getenv(apiVariable)), func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	switch {
	case len(config.Addresses) == 0:
		return fmt.Errorf("no gateway is selected: set %s or --api, such as https://192.0.2.10:7400", apiVariable)
	case c.token == "":
		return fmt.Errorf("no token is given: set %s or --token; `kernwick init` wrote one to admin.token", tokenVariable)
	case strings.ContainsFunc(c.token, unicode.IsControl):
		return fmt.Errorf("%s or --token must be one line", tokenVariable)
	}
	if path := cmp.Or(c.caPath, os.Getenv(caVariable)); path != "" {
		if config.RootCAs, err = loadCertificatePool(path); err != nil {
			return fmt.Errorf("--ca or %s: %w", caVariable, err)
		}
	}
	c.config = config
	c.Client, err = client.New(config)
	return err
}

func loadCertificatePool(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return pool, nil
}

// explainAPIError adds the probable cause and the next command.
func explainAPIError(err error) error {
	if _, isExit := errors.AsType[cli.ExitError](err); err == nil || isExit {
		return err
	}
	if client.GetStatusCode(err) == http.StatusBadRequest {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
	}
	if advice := selectAdvice(err); advice != "" {
		return fmt.Errorf("%w\n%s", err, advice)
	}
	return err
}

func selectAdvice(err error) string {
	_, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err)
	problem, _ := errors.AsType[*client.Problem](err)
	switch status := client.GetStatusCode(err); {
	case isUntrusted:
		return "The gateway's certificate is signed by the fleet authority: set " + caVariable + " or --ca to the fleet's tls-ca.pem."
	case errors.Is(err, client.ErrOutcomeUnknown):
		return "The change may still take effect. Repeat a publish with that --idempotency-key before its sender publishes again; " +
			"after a closure or a release, see `kernwick zones list`."
	case errors.Is(err, client.ErrUnreachable):
		return "Check " + apiVariable + " or --api, and that `kernwick node` runs on the gateway. List several gateways to fail over."
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return "Check " + tokenVariable + " or --token with `kernwick tokens inspect`, or make another with `kernwick tokens create`."
	case status == http.StatusServiceUnavailable:
		return "Run `kernwick sites` to see which ledger has no quorum."
	case status == http.StatusInsufficientStorage && !slices.Contains([]string{"body", "name", "version", "id"}, problem.Parameter):
		return "Free storage with `kernwick messages expire ID`, the oldest messages first, or publish with a shorter --retention."
	case status == http.StatusUnprocessableEntity && (problem.Parameter == "to" || problem.Parameter == "require"):
		return "Run `kernwick members list --selector SELECTOR` to see what a selector matches."
	}
	return ""
}

// markRequired panics if a flag is not defined.
func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// newCommandGroup returns a command that only has subcommands, and rejects an unknown one.
func newCommandGroup(name, summary string, children ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(children...)
	return group
}

// newListingGroup returns a group that runs list if it is given no subcommand.
func newListingGroup(name, summary, listSummary string, list func(*connection, []string) error, children ...*cobra.Command) *cobra.Command {
	listCommand := addAPIAction(&cobra.Command{Use: "list", Short: listSummary, Args: cobra.NoArgs}, list)
	return addAPIAction(newCommandGroup(name, summary, append(children, listCommand)...), list)
}
