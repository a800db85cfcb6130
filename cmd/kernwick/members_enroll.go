package main

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/devicecli"
	"github.com/kernwick/kernwick/internal/base/units"
	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// enrollOptions holds the flags that describe a new member.
type enrollOptions struct {
	issuerOptions
	member fleet.Member
	// overrides holds the flags that replace a setting of the class.
	overrides       fleet.Class
	isNotRobot      bool
	labels          []string
	outputDirectory string

	publicKey, rate, buffer, address, listen, apiListen, serialNumber string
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
	flags.StringVar(&options.member.Class, "class", "", "a class of the fleet file, or a new one with --formats, --rate and --buffer")
	flags.StringSliceVar(&options.member.Zones, "zone", nil, "`zones` that the member is in; a robot without any is parked until it has a position")
	flags.BoolVar(&options.overrides.Relay, "relay", false, "permit the member to relay; needs --address (default by class)")
	flags.BoolVar(&options.isNotRobot, "not-robot", false, "confirm that clearance need not wait for a class that is new to the fleet")
	return options.bindCommand(command, "site", "class")
}

// bindCommand adds the flags that every new member has, and the action.
func (o *enrollOptions) bindCommand(command *cobra.Command, requiredFlags ...string) *cobra.Command {
	flags := command.Flags()
	flags.StringVar(&o.member.Site, "site", "", "site of the member")
	flags.StringArrayVar(&o.labels, "label", nil, "label as `KEY=VALUE`, repeatable")
	flags.StringVar(&o.publicKey, "public-key", "", "`key` that the device generated (default: generate one here)")
	flags.StringVar(&o.serialNumber, "machine", "", "`serial number` of the only machine that may use the key, as in its machine ID file")
	flags.StringVar(&o.address, "address", "", "`IP:PORT` at which other nodes reach a relay or gateway")
	flags.StringVar(&o.listen, "listen", "", "local UDP `IP:PORT` (default --address)")
	flags.StringVar(&o.apiListen, "api-listen", "", "`IP:PORT` of a gateway's API (default --listen)")
	flags.StringSliceVar(&o.member.APIHosts, "api-host", nil, "further DNS `names` for a gateway's TLS certificate")
	flags.IntSliceVar(&o.overrides.Formats, "formats", nil, "wire formats: 1 or 1,2 (default by class)")
	flags.StringVar(&o.rate, "rate", "", "receive rate, such as 10Mbit (default by class)")
	flags.StringVar(&o.buffer, "buffer", "", "receive buffer, such as 64KiB (default by class)")
	flags.IntVar(&o.overrides.MTU, "mtu", 0, "MTU of the link (default by class)")
	flags.StringSliceVar(&o.overrides.ContentTypes, "content-type", nil, "media `types` that the application accepts (default by class)")
	flags.StringSliceVar(&o.overrides.SocketDecoders, "socket-decoder", nil, "media `types` that a program must accept before the receipt (default by class)")
	flags.StringVar(&o.outputDirectory, "output-directory", "", "`directory` of the new node (default FLEET_DIRECTORY/nodes/NAME)")
	o.addFlags(command)
	markRequired(command, requiredFlags...)
	return addAPIAction(command, func(api *connection, arguments []string) error {
		o.member.Name = arguments[0]
		publicKey, keyErr := o.selectKey()
		if err := cmp.Or(keyErr, o.parseMemberFlags()); err != nil {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
		}
		return o.enrollMember(api, publicKey)
	})
}

// selectKey returns the key of the device, or zero if it has none of its own.
func (o *enrollOptions) selectKey() (publicKey identity.PublicKey, err error) {
	if o.publicKey == "" {
		return publicKey, nil
	}
	decoded, err := base64.StdEncoding.DecodeString(o.publicKey)
	if err != nil || len(decoded) != len(publicKey) {
		return publicKey, fmt.Errorf("--public-key %q is not what `kernwick members keygen` printed", o.publicKey)
	}
	return identity.PublicKey(decoded), nil
}

func (o *enrollOptions) parseMemberFlags() (err error) {
	node := &o.member.Node
	node.Labels, err = parseAssignments("--label", o.labels)
	return cmp.Or(err, message.ValidateName("--site", o.member.Site), parseAddressFlag("--address", o.address, &node.Address),
		parseAddressFlag("--listen", o.listen, &node.Listen), parseAddressFlag("--api-listen", o.apiListen, &node.API),
		parseUnitFlag("--rate", o.rate, &o.overrides.Rate, units.ParseBitRate), parseUnitFlag("--buffer", o.buffer, &o.overrides.Buffer, units.ParseBytes))
}

func parseUnitFlag[T units.BitRate | units.Bytes](name, text string, value *T, parse func(string) (T, error)) (err error) {
	if text == "" {
		return nil
	}
	if *value, err = parse(text); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	} else if *value == 0 {
		return fmt.Errorf("%s %s must be positive", name, text)
	}
	return nil
}

func parseAddressFlag(name, text string, address *netip.AddrPort) (err error) {
	if text != "" {
		*address, err = config.ParseAddress(name, text)
	}
	return err
}

// applyClass gives the member the settings of its class in the fleet directory, except those that a flag replaces.
func (o *enrollOptions) applyClass(command *cobra.Command, rosters []*roster.Roster) error {
	stored, err := fleet.LoadClasses(o.fleetDirectory, o.member.Site, rosters)
	if err != nil {
		return err
	}
	node := &o.member.Node
	node.Class = stored.Classes.MatchName(node.Class)
	if err := stored.CheckKnown(node.Class); err != nil {
		return err
	}
	base, isKnown := stored.Classes[node.Class]
	if !isKnown && (o.rate == "" || o.buffer == "" || o.overrides.Formats == nil) {
		err = fmt.Errorf("--class %q is not one of %v, so it needs --formats, --rate and --buffer", node.Class, stored.Classes.ListNames())
	} else if !isKnown {
		fmt.Fprintf(command.ErrOrStderr(), "Note: %s has no class %s, so only the flags set its capabilities and decoders.\n", fleet.ClassesFileName, node.Class)
	}
	base.Relay = base.Relay && !command.Flags().Changed("relay")
	if node.Class == fleet.GatewayClass {
		node.API = cmp.Or(node.API, node.Listen, node.Address)
	}
	class := o.overrides.InheritFrom(&base, yamlfile.Position{})
	if err := cmp.Or(err, class.ConfigureNode(node, yamlfile.Position{}), node.Validate(), fleet.CheckAddressFamilies([]fleet.Node{*node}, rosters)); err != nil {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
	}
	return nil
}

// checkAddressUnused accepts the address of a member that is down, whose machine the new one may replace.
func (o *enrollOptions) checkAddressUnused(api *connection) error {
	list, err := api.ListMembers(api.command.Context(), "site="+o.member.Site)
	if err != nil {
		return nil //nolint:nilerr // The token may only enroll, and the enrollment reports any other cause.
	}
	for _, member := range list.Members {
		if member.Address == o.member.Address.String() && member.Name != o.member.Name && member.Connection == client.Connected {
			return fmt.Errorf("--address %s is that of %s, which is running: choose another, or stop that node first", member.Address, member.Name)
		}
	}
	return nil
}

func (o *enrollOptions) enrollMember(api *connection, publicKey identity.PublicKey) error {
	nodeDirectory := cmp.Or(o.outputDirectory, fleet.GetNodeDirectory(o.fleetDirectory, o.member.Name))
	// Everything that can fail locally is checked first, because the roster change cannot be undone.
	issuer, err := o.openIssuer(api)
	if err == nil {
		err = o.applyClass(api.command, issuer.Rosters)
	}
	if err == nil && o.member.Role == identity.Gateway {
		issuer.Limits, err = o.loadLimits(issuer.Rosters)
	} else if err == nil && !o.isNotRobot {
		err = o.checkRobotClass(o.member.Class, o.member.Site, issuer.Rosters)
	}
	if err == nil {
		err = fleet.CollectLabelSpellings(issuer.Rosters).AddNew(o.member.Labels)
	}
	if err == nil && o.member.Address.IsValid() {
		err = o.checkAddressUnused(api)
	}
	if err != nil {
		return err
	}
	if err := prepareNodeDirectory(nodeDirectory); err != nil {
		return err
	}
	keyPath, isKeyNew := filepath.Join(nodeDirectory, devicecli.PendingKeyFileName), false
	if o.publicKey == "" {
		if o.member.PrivateKey, isKeyNew, err = devicecli.LoadOrCreateKey(keyPath); err != nil {
			return err
		}
		publicKey = config.ComputePublicKey(o.member.PrivateKey)
	}
	enrollment := describeEnrollment(new(o.member.Describe(publicKey)))
	enrollment.Machine = o.serialNumber
	member, err := api.enrollWhenNameIsFree(o.member.Site, enrollment)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return fmt.Errorf("%s may be enrolled, so keep %s and repeat the command: %w", o.member.Name, nodeDirectory, err)
	} else if err != nil {
		if isKeyNew {
			_ = os.Remove(keyPath) // A key that remains is used by the next attempt.
		}
		_ = os.Remove(nodeDirectory) // It is removed only if it is empty.
		return err
	}
	if member.MachineID != "" {
		if err := recordBindings(o.fleetDirectory, member.Site, *member); err != nil {
			return err
		}
	}
	warnOfUnpositionedRobots(api.command, issuer.Rosters, o.member)
	o.member.Index = memberset.Index(member.Index)
	if issuer.Rosters, err = api.fetchRostersWith(o.member); err == nil {
		err = issuer.WriteNode(nodeDirectory, &o.member)
	}
	if err != nil {
		return fmt.Errorf("%s is enrolled but its configuration is not written, so repeat the command: %w", member.Name, err)
	}
	if err := os.RemoveAll(keyPath); err != nil {
		return err
	}
	text := fmt.Sprintf("enrolled %s in site %s. Copy %s to the device", member.Name, member.Site, nodeDirectory)
	if o.publicKey != "" {
		text += ", append the device's key file to its " + config.CredentialsFileName + ","
	}
	return printSentence(&api.printer, member, text+" and run: kernwick node --config "+filepath.Join(nodeDirectory, config.FileName))
}

// enrollWhenNameIsFree repeats an enrollment that fails only because gossip has not yet brought a removal to site.
func (c *connection) enrollWhenNameIsFree(site string, enrollment client.Enrollment) (*client.Member, error) {
	for deadline := time.Now().Add(removalSpreadTimeout); ; time.Sleep(rosterPollInterval) {
		member, err := c.EnrollMember(c.command.Context(), site, enrollment)
		problem, _ := errors.AsType[*client.Problem](err)
		if problem == nil || problem.Status != http.StatusConflict || problem.Parameter != "name" || time.Now().After(deadline) {
			return member, err
		}
		if list, listErr := c.ListMembers(c.command.Context(), "name="+enrollment.Name); listErr != nil || len(list.Members) > 0 {
			return nil, err
		}
	}
}
