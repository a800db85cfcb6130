package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/apiadvice"
	"github.com/kernwick/kernwick/cmd/internal/cli"
)

const (
	apiVariable   = apiadvice.APIVariable
	tokenVariable = apiadvice.TokenVariable
	caVariable    = apiadvice.CAVariable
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
	flags.DurationVar(&api.timeout, "timeout", client.DefaultRetryTimeout, "how long to retry each request; if given, also while every gateway refuses connections")
	api.addFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := api.openClient(); err != nil {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
		}
		defer func() { api.Close() }() // run may replace the client.
		if flags.Changed("timeout") {
			api.waitForListener()
		}
		return apiadvice.ExplainError(command, run(api, arguments))
	}
	return command
}

// listenerProbeInterval is the timeout of a request of waitForListener, and the pause after it.
const listenerProbeInterval = 100 * time.Millisecond

// waitForListener returns after c.timeout, or once not every gateway refuses connections. The client gives up on those at once.
func (c *connection) waitForListener() {
	for deadline := time.Now().Add(c.timeout); time.Now().Before(deadline); time.Sleep(listenerProbeInterval) {
		ctx, cancel := context.WithTimeout(c.command.Context(), listenerProbeInterval)
		_, err := c.GetSettings(ctx, "-") // No site has that name, so a gateway answers without a ledger.
		if cancel(); !errors.Is(err, client.ErrUnreachable) || !errors.Is(err, syscall.ECONNREFUSED) {
			return
		}
	}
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
