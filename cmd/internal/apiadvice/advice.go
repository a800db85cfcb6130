// Package apiadvice turns an error of the HTTP API into the exit code and the next step of a command.
package apiadvice

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
)

// The environment variables that select a gateway.
const (
	APIVariable   = "KERNWICK_API"
	TokenVariable = "KERNWICK_TOKEN"
	CAVariable    = "KERNWICK_CA"
)

// ExplainError adds the probable cause and the next command.
func ExplainError(command *cobra.Command, err error) error {
	if _, isExit := errors.AsType[cli.ExitError](err); err == nil || isExit {
		return err
	}
	if client.GetStatusCode(err) == http.StatusBadRequest {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
	}
	if advice := selectAdvice(command, err); advice != "" {
		return fmt.Errorf("%w\n%s", err, advice)
	}
	return err
}

// selectRepetitionAdvice says how to learn or settle the unknown outcome of command.
func selectRepetitionAdvice(command *cobra.Command) string {
	switch group := command.Parent().Name(); {
	case command.Flags().Lookup("idempotency-key") != nil:
		return "Repeat the command with that --idempotency-key before its sender publishes again."
	case group == "zones":
		return "See `kernwick zones list`."
	case group == "sites" || group == "gateways":
		return "See `kernwick sites`, and repeat the command if it has not."
	}
	return "Check whether it has, and otherwise repeat the command."
}

func selectAdvice(command *cobra.Command, err error) string {
	_, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err)
	problem, _ := errors.AsType[*client.Problem](err)
	switch status := client.GetStatusCode(err); {
	case isUntrusted:
		return "The gateway's certificate is signed by the fleet authority: set " + CAVariable + " or --ca to the fleet's tls-ca.pem."
	case errors.Is(err, client.ErrOutcomeUnknown):
		return "The change may still take effect. " + selectRepetitionAdvice(command)
	case errors.Is(err, client.ErrUnreachable):
		return "Check " + APIVariable + " or --api, and that `kernwick node` runs on the gateway. List several gateways to fail over."
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return "Check " + TokenVariable + " or --token with `kernwick tokens inspect`, or make another with `kernwick tokens create`."
	case status == http.StatusServiceUnavailable:
		return "Run `kernwick sites` to see which ledger has no quorum."
	case status == http.StatusInsufficientStorage && !slices.Contains([]string{"body", "name", "version", "id"}, problem.Parameter):
		return "Free storage with `kernwick messages expire ID`, the oldest messages first, or publish with a shorter --retention."
	case status == http.StatusUnprocessableEntity && (problem.Parameter == "to" || problem.Parameter == "require"):
		return "Run `kernwick members list --selector SELECTOR` to see what a selector matches."
	}
	return ""
}
