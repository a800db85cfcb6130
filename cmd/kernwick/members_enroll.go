package main

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/internal/config"
	"github.com/kernwick/kernwick/internal/fleet"
	"github.com/kernwick/kernwick/internal/identity"
	"github.com/kernwick/kernwick/internal/memberset"
	"github.com/kernwick/kernwick/internal/units"
	"github.com/kernwick/kernwick/internal/yamlfile"
)

// enrollOptions holds the flags that describe a new member.
type enrollOptions struct {
	issuerOptions
	member          fleet.Member
	capabilities    config.Capabilities
	isRelay         bool
	isNotRobot      bool
	labels          []string
	outputDirectory string

	publicKey, rate, buffer, address, listen, apiListen string
}

func newMembersEnrollCommand() *cobra.Command {
	var options enrollOptions
	command := &cobra.Command{
		Use:   "enroll NAME --site SITE --class CLASS --dir FLEET_DIRECTORY",
		Short: "Add a member to a running fleet, and write its configuration",
		Long: "Add a member to a running fleet, sign its certificate with the fleet authority, and write\nits configuration directory.\n\n" +
			"To keep the private key on the device, run `kernwick members keygen` there, pass the printed\nkey as --public-key, " +
			"and append the device's key file to credentials.pem on the device.",
		Args:    cobra.ExactArgs(1),
		PreRunE: rejectEmptyFlags,
	}
	flags := command.Flags()
	flags.StringVar(&options.member.Class, "class", "", "class: robot, scanner, gateway, or another with --rate and --buffer")
	flags.StringSliceVar(&options.member.Zones, "zone", nil, "`zones` that the member is in; a robot without any blocks every clearance")
	flags.BoolVar(&options.isRelay, "relay", false, "permit the member to relay; needs --address")
	flags.BoolVar(&options.isNotRobot, "not-robot", false, "confirm that clearance need not wait for a class that is new to the fleet")
	return options.bindCommand(command, "site", "class")
}

// bindCommand adds the flags that every new member has, and the action.
func (o *enrollOptions) bindCommand(command *cobra.Command, requiredFlags ...string) *cobra.Command {
	flags := command.Flags()
	flags.StringVar(&o.member.Site, "site", "", "site of the member")
	flags.StringArrayVar(&o.labels, "label", nil, "label as `KEY=VALUE`, repeatable")
	flags.StringVar(&o.publicKey, "public-key", "", "`key` that the device generated (default: generate one here)")
	flags.StringVar(&o.address, "address", "", "`IP:PORT` at which other nodes reach a relay or gateway")
	flags.StringVar(&o.listen, "listen", "", "local UDP `IP:PORT` (default --address)")
	flags.StringVar(&o.apiListen, "api-listen", "", "`IP:PORT` of a gateway's API (default --listen)")
	flags.StringSliceVar(&o.member.APIHosts, "api-host", nil, "further DNS `names` for a gateway's TLS certificate")
	flags.IntSliceVar(&o.capabilities.Formats, "formats", nil, "wire formats: 1 or 1,2 (default by class)")
	flags.StringVar(&o.rate, "rate", "", "receive rate, such as 10Mbit (default by class)")
	flags.StringVar(&o.buffer, "buffer", "", "receive buffer, such as 64KiB (default by class)")
	flags.IntVar(&o.capabilities.MTU, "mtu", 0, "MTU of the link (default 1500)")
	flags.StringSliceVar(&o.capabilities.ContentTypes, "content-type", nil, "media `types` that the application accepts (default all)")
	flags.StringVar(&o.outputDirectory, "output-directory", "", "`directory` of the new node (default FLEET_DIRECTORY/nodes/NAME)")
	o.addFlags(command)
	markRequired(command, requiredFlags...)
	return addAPIAction(command, func(api *connection, arguments []string) error {
		o.member.Name = arguments[0]
		publicKey, keyErr := o.selectKey()
		if err := cmp.Or(keyErr, o.completeMember()); err != nil {
			return exitError{code: exitCodeUsage, err: err}
		}
		return o.enrollMember(api, publicKey)
	})
}

// selectKey generates the member's private key unless the device has its own.
func (o *enrollOptions) selectKey() (publicKey identity.PublicKey, err error) {
	if o.publicKey == "" {
		o.member.PrivateKey = generatePrivateKey()
		return config.ComputePublicKey(o.member.PrivateKey), nil
	}
	decoded, err := base64.StdEncoding.DecodeString(o.publicKey)
	if err != nil || len(decoded) != len(publicKey) {
		return publicKey, fmt.Errorf("--public-key %q is not what `kernwick members keygen` printed", o.publicKey)
	}
	return identity.PublicKey(decoded), nil
}

func generatePrivateKey() (key identity.PrivateKey) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

func (o *enrollOptions) completeMember() (err error) {
	node := &o.member.Node
	if node.Labels, err = parseAssignments("--label", o.labels); err != nil {
		return err
	}
	err = cmp.Or(o.parseCapabilities(), parseAddressFlag("--address", o.address, &node.Address),
		parseAddressFlag("--listen", o.listen, &node.Listen), parseAddressFlag("--api-listen", o.apiListen, &node.API))
	if node.Class == fleet.GatewayClass {
		node.Role, node.API = identity.Gateway, cmp.Or(node.API, node.Listen, node.Address)
	} else if o.isRelay {
		node.Role = identity.Relay
	}
	return cmp.Or(err, node.Validate())
}

func parseAddressFlag(name, text string, address *netip.AddrPort) (err error) {
	if text != "" {
		*address, err = config.ParseAddress(name, text)
	}
	return err
}

func (o *enrollOptions) parseCapabilities() (err error) {
	defaults, isBuiltin := fleet.GetBuiltinCapabilities(o.member.Class)
	if !isBuiltin && (o.rate == "" || o.buffer == "" || o.capabilities.Formats == nil) {
		return fmt.Errorf("--class %q is not robot, scanner or gateway, so it needs --formats, --rate and --buffer", o.member.Class)
	}
	if o.capabilities.Formats == nil {
		o.capabilities.Formats = defaults.Formats
	}
	if o.capabilities.Rate, err = units.ParseBitRate(cmp.Or(o.rate, defaults.Rate.String())); err != nil {
		return fmt.Errorf("--rate: %w", err)
	}
	if o.capabilities.Buffer, err = units.ParseBytes(cmp.Or(o.buffer, defaults.Buffer.String())); err != nil {
		return fmt.Errorf("--buffer: %w", err)
	}
	o.member.Capabilities, err = o.capabilities.Convert(yamlfile.Position{})
	return err
}

func (o *enrollOptions) enrollMember(api *connection, publicKey identity.PublicKey) error {
	nodeDirectory := cmp.Or(o.outputDirectory, fleet.GetNodeDirectory(o.fleetDirectory, o.member.Name))
	// Everything that can fail locally is checked first, because the roster change cannot be undone.
	issuer, err := o.openIssuer(api)
	if err == nil && o.member.Role == identity.Gateway {
		issuer.Limits, err = o.loadLimits(issuer.Rosters)
	} else if err == nil && !o.isNotRobot {
		err = o.checkNewClass(o.member.Class, issuer.Rosters)
	}
	if err != nil {
		return err
	}
	if err := prepareNodeDirectory(nodeDirectory); err != nil {
		return err
	}
	member, err := api.EnrollMember(api.command.Context(), o.member.Site, describeEnrollment(new(o.member.Describe(publicKey))))
	if err != nil {
		_ = os.Remove(nodeDirectory) // It is removed only if it is empty.
		return err
	}
	o.member.Index = memberset.Index(member.Index)
	if issuer.Rosters, err = api.fetchRostersWith(&o.member); err == nil {
		err = issuer.WriteNode(nodeDirectory, &o.member)
	}
	if err != nil {
		return fmt.Errorf("%s is enrolled but has no configuration; run `kernwick members remove %[1]s` and enroll it again: %w", member.Name, err)
	}
	text := fmt.Sprintf("enrolled %s in site %s. Copy %s to the device", member.Name, member.Site, nodeDirectory)
	if o.publicKey != "" {
		text += ", append the device's key file to its " + config.CredentialsFileName + ","
	}
	return printSentence(&api.printer, member, text+" and run: kernwick node --config "+filepath.Join(nodeDirectory, config.FileName))
}

func newMembersKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use: "keygen KEY_FILE", Short: "On a device: write a private key, and print its public key for enroll", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			privateKey := generatePrivateKey()
			if err := fleet.CreateKeyFile(arguments[0], config.EncodePrivateKey(privateKey)); err != nil {
				return fmt.Errorf("create the key file: %w", err)
			}
			publicKey := config.ComputePublicKey(privateKey)
			_, err := fmt.Fprintln(command.OutOrStdout(), base64.StdEncoding.EncodeToString(publicKey[:]))
			return err
		},
	}
}
