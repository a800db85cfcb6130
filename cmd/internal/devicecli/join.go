package devicecli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// joinOptions holds the flags of join.
type joinOptions struct {
	token, name, directory, caPath string
	timeout                        time.Duration
	isJSON                         bool
}

func newJoinCommand() *cobra.Command {
	var options joinOptions
	command := &cobra.Command{
		Use:   "join URL --token TOKEN --name NAME --dir DIRECTORY",
		Short: "On a device: become a member with a join token",
		Long: "Generate a private key, enroll it through the gateway at URL, and write " + config.FileName + " and " + config.CredentialsFileName + ".\n" +
			"The key never leaves the device. URL may list several gateways, separated by commas.\n\n" +
			"After an unknown outcome, repeat the command with the same directory. That counts as one use of the token.",
		Example: "  kernwick join https://192.0.2.10:7400 --token $TOKEN --name r17 --dir /var/lib/kernwick",
		Args:    cobra.ExactArgs(1),
		RunE:    options.joinFleet,
	}
	flags := command.Flags()
	flags.StringVar(&options.token, "token", "", "result of `kernwick tokens create --action enroll` (default $KERNWICK_TOKEN)")
	flags.StringVar(&options.name, "name", "", "name of the new member")
	flags.StringVar(&options.directory, "dir", "", "`directory` of the new node")
	flags.StringVar(&options.caPath, "ca", "", "PEM `file` that verifies gateways (default: the certificates in the token)")
	flags.DurationVar(&options.timeout, "timeout", defaultJoinTimeout, "how long to retry")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	return command
}

func (o *joinOptions) joinFleet(command *cobra.Command, arguments []string) error {
	// A token is longer than a line of an e-mail, and has no white space of its own.
	token := strings.Join(strings.Fields(cmp.Or(o.token, os.Getenv("KERNWICK_TOKEN"))), "")
	caller, err := newJoinCaller(arguments[0], token, o.caPath)
	if err = cmp.Or(err, message.ValidateName("--name", o.name)); err == nil && o.directory == "" {
		err = errors.New("--dir is required")
	}
	if err != nil {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
	}
	defer caller.client.CloseIdleConnections()
	if _, err := os.Lstat(filepath.Join(o.directory, config.CredentialsFileName)); !errors.Is(err, os.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s already holds a node, which is never overwritten: remove it or choose another directory", o.directory))
	}
	if err := store.CreateDirectory(o.directory, 0o700); err != nil {
		return err
	}
	// The key stays after any failure, since an attempt that was not answered may have enrolled it.
	keyPath := filepath.Join(o.directory, PendingKeyFileName)
	privateKey, _, err := LoadOrCreateKey(keyPath)
	if err != nil {
		return err
	}
	answer, err := caller.requestFiles(command.Context(), o.timeout, o.name, config.ComputePublicKey(privateKey))
	if refusal, isRefusal := errors.AsType[*joinRefusal](err); isRefusal && refusal.Parameter == "public_key" {
		return fmt.Errorf("%w\nRepeat the earlier name and token, or delete %s to join with a new key", err, keyPath)
	} else if err != nil {
		return err
	}
	credentials := append([]byte(answer.Credentials), config.EncodePrivateKey(privateKey)...)
	certificate, err := o.verifyCredentials(credentials, &caller.claims)
	if err != nil {
		return fmt.Errorf("the gateway's answer is refused: %w", err)
	}
	// The credentials come last, because they mark the directory as complete.
	err = store.ReplaceOSFile(filepath.Join(o.directory, config.FileName), []byte(answer.Config), 0o644)
	if err == nil {
		err = store.ReplaceOSFile(filepath.Join(o.directory, config.CredentialsFileName), credentials, 0o600)
	}
	if err != nil {
		return fmt.Errorf("%s is enrolled but its files are not written, so repeat the command: %w", o.name, err)
	}
	return cmp.Or(os.Remove(keyPath), o.printResult(command, certificate, answer.IsParked))
}

// verifyCredentials checks that the fleet which the token pins has certified this device's name and key.
func (o *joinOptions) verifyCredentials(content []byte, claims *joinClaims) (*identity.Certificate, error) {
	credentials, err := config.DecodeCredentials(content)
	if err != nil {
		return nil, err
	}
	certificate := &credentials.Certificate
	if !bytes.Equal(credentials.Authority, claims.Fleet) {
		return nil, fmt.Errorf("it is from fleet %x, and the token from fleet %x", credentials.Authority, claims.Fleet)
	} else if certificate.Name != o.name || certificate.Site != claims.Sites[0] {
		return nil, fmt.Errorf("its certificate is for %q of site %q", certificate.Name, certificate.Site)
	}
	return certificate, credentials.GetTrust().VerifyCertificate(certificate, credentials.Delegations)
}

func (o *joinOptions) printResult(command *cobra.Command, certificate *identity.Certificate, isParked bool) error {
	output, configPath := command.OutOrStdout(), filepath.Join(o.directory, config.FileName)
	if o.isJSON {
		return json.NewEncoder(output).Encode(map[string]any{
			"name": certificate.Name, "site": certificate.Site, "config": configPath, "parked": isParked, "expires_at": identity.FormatExpiry(certificate.NotAfter),
		})
	}
	fmt.Fprintf(output, "%s has joined site %s. Run: %s node --config %s\n", certificate.Name, certificate.Site, command.Root().Name(), configPath)
	if isParked {
		fmt.Fprintf(output, "It is parked until an administrator runs `kernwick members approve %s`, and it has a position.\n", certificate.Name)
	}
	return nil
}
