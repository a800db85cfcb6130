package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/cmd/internal/withdrawal"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/message"
)

// tokenOptions holds the flags of a new token.
type tokenOptions struct {
	fleetDirectory, class   string
	actions, sites, senders []string
	lifetime                time.Duration
	useCount                int
	isNotRobot              bool
}

func newTokensCommand() *cobra.Command {
	return newCommandGroup("tokens", "Create, list and revoke API tokens and join tokens",
		newTokensCreateCommand(), newTokensListCommand(), newTokensRecordCommand(), newTokensInspectCommand(), newTokensRevokeCommand())
}

func newTokensCreateCommand() *cobra.Command {
	var options tokenOptions
	command := &cobra.Command{
		Use:   "create NAME --action ACTION [--dir FLEET_DIRECTORY]",
		Short: "Sign an API token with the fleet authority, or create a join token",
		Long: "Sign a token with the fleet authority in --dir, and print it. If a gateway is selected and answers, the fleet\n" +
			"records its ID, scopes and expiry. No copy of the token is kept.\n\n" +
			"With --action enroll, a gateway creates a token for `kernwick join`. That needs no authority, but an admin token\n" +
			"for the site, and `kernwick authority delegate`.",
		Example: "  kernwick tokens create door-s00 --dir fleet --action zone --site s00\n" +
			"  kernwick tokens create dock --action enroll --site s00 --class robot --uses 20 --lifetime 8h",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&options.fleetDirectory, "dir", "", fleetDirectoryHelp)
	flags.StringSliceVar(&options.actions, "action", nil, "permitted `actions`: read, publish, position, zone, immobilize, artifact, admin; or only enroll")
	flags.StringSliceVar(&options.sites, "site", nil, "permitted `sites` (default all)")
	flags.StringSliceVar(&options.senders, "sender", nil, "permitted `senders`, each as SITE/NAME (default all)")
	flags.DurationVar(&options.lifetime, "lifetime", defaultTokenLifetime, "validity of the token; 0 for no expiry; 24h by default for a join token, which must expire")
	flags.StringVar(&options.class, "class", "", "class of the devices that a join token admits")
	flags.IntVar(&options.useCount, "uses", 1, "number of devices that a join token admits")
	flags.BoolVar(&options.isNotRobot, "not-robot", false, "confirm that clearance need not wait for a --class that is new to the fleet")
	markRequired(command, "action")
	createJoinToken := addAPIAction(command, options.createJoinToken).RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if !slices.Contains(options.actions, string(token.Enroll)) {
			return options.createToken(command, arguments[0])
		} else if err := setFleetDefaults(command, options.fleetDirectory); err != nil {
			return err
		}
		return createJoinToken(command, arguments)
	}
	return command
}

func (o *tokenOptions) createToken(command *cobra.Command, name string) error {
	claims, err := o.buildClaims(command, name)
	flags := command.Flags()
	if err == nil && o.fleetDirectory == "" {
		err = errors.New(`required flag "dir" is not set`)
	} else if err == nil && slices.ContainsFunc([]string{"class", "uses", "not-robot"}, flags.Changed) {
		err = errors.New("--class, --uses and --not-robot need --action enroll")
	}
	if err != nil {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
	}
	authority, err := fleet.LoadAuthority(o.fleetDirectory)
	if err != nil {
		return err
	}
	result := struct {
		Token string `json:"token"`
		token.Claims
	}{token.Issue(authority.Key, claims), claims}
	if len(result.Token) > token.MaxLength {
		return fmt.Errorf("token of %d bytes exceeds the limit of %d: list fewer sites or senders", len(result.Token), token.MaxLength)
	}
	if err := o.recordToken(command, result.Token, &claims); err != nil {
		return err
	}
	isJSON, _ := flags.GetBool("json")
	return printResult(&printer{isJSON: isJSON, getOutput: command.OutOrStdout}, result, func(output io.Writer) {
		fmt.Fprintf(command.ErrOrStderr(), "Token %s has the ID %s.\n", claims.Name, claims.ID)
		fmt.Fprintln(output, result.Token)
	})
}

func (o *tokenOptions) buildClaims(command *cobra.Command, name string) (token.Claims, error) {
	claims := token.Claims{ID: rand.Text(), Name: name, Sites: o.sites}
	err := message.ValidateName("NAME", name)
	for _, flag := range []string{"action", "site", "sender"} {
		// An empty list would widen the token to everything.
		if values, _ := command.Flags().GetStringSlice(flag); len(values) == 0 && command.Flags().Changed(flag) {
			err = fmt.Errorf("--%s is empty: give a value or omit the flag", flag)
		}
	}
	for _, site := range o.sites {
		err = cmp.Or(err, message.ValidateName("--site", site))
	}
	for _, text := range o.actions {
		action, parseErr := token.ParseAction(text)
		claims.Actions, err = append(claims.Actions, action), cmp.Or(err, parseErr)
	}
	for _, text := range o.senders {
		sender, parseErr := message.ParseSender(text)
		claims.Senders, err = append(claims.Senders, sender), cmp.Or(err, parseErr)
	}
	if o.lifetime < 0 {
		err = fmt.Errorf("--lifetime %s must not be negative", o.lifetime)
	} else if o.lifetime > 0 {
		claims.NotAfter = time.Now().Add(o.lifetime).Unix()
	}
	return claims, err
}

func newTokensInspectCommand() *cobra.Command {
	var output printer
	command := &cobra.Command{
		Use: "inspect [TOKEN]", Short: "Show the ID, expiry and scopes of a token (default $" + tokenVariable + "), without verifying it", Args: cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			claims, err := token.ParseUnverified(strings.TrimSpace(cmp.Or(strings.Join(arguments, ""), os.Getenv(tokenVariable))))
			if err != nil {
				return err
			}
			return printResult(&output, claims, func(output io.Writer) {
				expiry := "never"
				if claims.NotAfter != 0 {
					expiry = time.Unix(claims.NotAfter, 0).UTC().Format(time.RFC3339)
				}
				textformat.PrintTable(output, "NAME ID EXPIRES ACTIONS SITES SENDERS",
					[][]string{{claims.Name, claims.ID, expiry, formatScope(claims.Actions), formatScope(claims.Sites), formatScope(claims.Senders)}})
			})
		},
	}
	output.addFlag(command)
	return command
}

func formatScope[T ~string](values []T) string {
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = string(value)
	}
	return cmp.Or(strings.Join(texts, ","), "all")
}

func newTokensRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke ID|TOKEN", Short: "Make every gateway reject a token", Args: cobra.ExactArgs(1),
		Long: "Make every gateway reject a token. The revocation spreads by gossip, so a gateway that is cut off\naccepts the token until it reconnects. The command names each gateway that has not stored it, and exits with 3.",
	}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		claims, expiresAt := &token.Claims{ID: strings.TrimSpace(arguments[0])}, time.Time{}
		// No ID has a dot, so a damaged token is an error instead of the revocation of an unused ID.
		if strings.Contains(claims.ID, ".") {
			var err error
			if claims, err = token.ParseUnverified(claims.ID); err != nil {
				return err
			} else if claims.NotAfter > time.Now().Unix() {
				expiresAt = time.Unix(claims.NotAfter, 0)
			}
		} else if !token.IsValidID(claims.ID) {
			return fmt.Errorf("%q is neither a token nor a token's ID, which has %s", claims.ID, token.IDFormat)
		} else if list, err := api.ListTokens(command.Context()); err == nil && !slices.ContainsFunc(list.Tokens, func(listed client.Token) bool { return listed.ID == claims.ID }) {
			fmt.Fprintf(command.ErrOrStderr(), "Note: no recorded token has the ID %s. If it is mistyped, the token stays valid; "+
				"compare it with `kernwick tokens list` or `kernwick tokens inspect`.\n", claims.ID)
		}
		err := withdrawal.RevokeToken(command.Context(), api.Client, claims.ID, expiresAt)
		if _, isUnconfirmed := errors.AsType[*client.UnconfirmedRevocationError](err); isUnconfirmed {
			return cli.ExitError{Code: exitCodePending, Err: err}
		} else if err != nil {
			return err
		}
		return printSentence(&api.printer, map[string]string{"id": claims.ID}, "revoked the token with ID "+claims.ID)
	})
}
