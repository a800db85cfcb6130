package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/devicecli"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	fleetDirectoryHelp = "fleet `directory` that holds " + fleet.AuthorityFileName
)

// issuerOptions holds the flags of the commands that sign certificates for a running fleet.
type issuerOptions struct {
	fleetDirectory, limitsPath string
	lifetime                   time.Duration
	isLifetimeSet              func() bool
	// isRotation permits a root that no site has committed.
	isRotation bool
}

func (o *issuerOptions) addFlags(command *cobra.Command) {
	o.addSigningFlags(command)
	command.Flags().StringVar(&o.limitsPath, "limits-from", "", "node.yaml `file` whose limits a new gateway takes (default: a gateway's in --dir)")
}

func (o *issuerOptions) addSigningFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.fleetDirectory, "dir", "", fleetDirectoryHelp)
	command.Flags().DurationVar(&o.lifetime, "lifetime", 0, "validity of the certificate (default certificate_lifetime of the fleet file)")
	o.isLifetimeSet = func() bool { return command.Flags().Changed("lifetime") }
	markRequired(command, "dir")
}

// loadIssuer returns an issuer with the result of loadRosters.
func (o *issuerOptions) loadIssuer(loadRosters func() ([]*roster.Roster, error)) (*fleet.Issuer, error) {
	if o.isLifetimeSet() && o.lifetime <= 0 {
		return nil, cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("--lifetime %s must be positive", o.lifetime)}
	}
	authority, err := fleet.LoadAuthority(o.fleetDirectory)
	if err != nil {
		return nil, err
	}
	issuer := &fleet.Issuer{Authority: authority, NotAfterBySite: map[string]time.Time{}}
	if issuer.Rosters, err = loadRosters(); err != nil {
		return nil, err
	}
	for _, site := range issuer.Rosters {
		if issuer.NotAfterBySite[site.Site], err = o.computeNotAfter(site.Site); err != nil {
			return nil, err
		}
	}
	issuer.NotAfter, err = o.computeNotAfter("")
	return issuer, err
}

func (o *issuerOptions) computeNotAfter(site string) (time.Time, error) {
	if o.isLifetimeSet() {
		return time.Now().Add(o.lifetime), nil
	}
	lifetime, err := fleet.LoadCertificateLifetime(o.fleetDirectory, site)
	return time.Now().Add(lifetime), err
}

// openIssuer loads the authority, checks that it is the fleet's, and fetches the current rosters.
func (o *issuerOptions) openIssuer(api *connection) (*fleet.Issuer, error) {
	issuer, err := o.loadIssuer(api.fetchRosters)
	if err != nil {
		return nil, err
	}
	// The gateway has just accepted the token, so the token's signer is one of its roots.
	trust := issuer.Authority.GetTrust()
	isSigner := func(root identity.Root) bool {
		_, err := token.Verify(root.PublicKey[:], api.token)
		return err == nil
	}
	for _, site := range issuer.Rosters {
		if site.Issuer == nil {
			continue
		}
		if later, err := trust.SelectLater(&site.Issuer.Trust); err != nil {
			return nil, fmt.Errorf("--dir %s holds another authority than the gateway's: %w", o.fleetDirectory, err)
		} else if later.GetLatest() > trust.GetLatest() {
			return nil, fmt.Errorf("--dir %s holds root %d, and the fleet has root %d: use the %s that `kernwick authority rotate` wrote",
				o.fleetDirectory, trust.GetLatest(), later.GetLatest(), fleet.AuthorityFileName)
		}
	}
	if !slices.ContainsFunc(trust.Roots, isSigner) {
		return nil, fmt.Errorf("--dir %s holds the authority of another fleet than the gateway's", o.fleetDirectory)
	}
	if trust.IsRotating() && !o.isRotation && !issuer.Authority.IsLatestRootCommitted(issuer.Rosters) {
		return nil, fmt.Errorf("--dir %s holds root %d, which no site has committed: repeat `kernwick authority rotate`", o.fleetDirectory, trust.GetLatest())
	}
	return issuer, nil
}

// loadLimits never falls back to the defaults: the limits name the classes that
// must confirm a closure, so a leader with other limits could clear a zone wrongly.
func (o *issuerOptions) loadLimits(rosters []*roster.Roster) (protocol.Limits, error) {
	if o.limitsPath != "" {
		node, err := config.Load(o.limitsPath)
		if err != nil {
			return protocol.Limits{}, fmt.Errorf("--limits-from: %w", err)
		} else if certificate := &node.Credentials.Certificate; certificate.Role != identity.Gateway {
			return protocol.Limits{}, fmt.Errorf("--limits-from %s configures %s, which is not a gateway", o.limitsPath, certificate.Name)
		}
		return node.Limits, nil
	}
	for _, site := range rosters {
		for _, member := range site.Members {
			if member.Role != identity.Gateway || member.Removed {
				continue
			}
			if node, err := config.Load(fleet.GetConfigPath(o.fleetDirectory, member.Name)); err == nil {
				return node.Limits, nil
			}
		}
	}
	return protocol.Limits{}, fmt.Errorf("--dir %s has no current gateway's configuration to take the limits from: name one with --limits-from", o.fleetDirectory)
}

func (c *connection) fetchRosters() ([]*roster.Roster, error) {
	data, err := c.GetRosters(c.command.Context())
	if err != nil {
		return nil, err
	}
	return config.DecodeRosters(data)
}

// fetchRostersWith waits until gossip has brought the enrollment of members to the gateway.
func (c *connection) fetchRostersWith(members ...fleet.Member) ([]*roster.Roster, error) {
	missingIndex := 0
	for deadline := time.Now().Add(c.timeout); time.Now().Before(deadline); time.Sleep(rosterPollInterval) {
		rosters, err := c.fetchRosters()
		if err != nil {
			return nil, err
		}
		missingIndex = slices.IndexFunc(members, func(member fleet.Member) bool {
			site := roster.FindSite(member.Site, rosters)
			return site == nil || site.GetMember(member.Index) == nil
		})
		if missingIndex < 0 {
			return rosters, nil
		}
	}
	return nil, fmt.Errorf("the new roster of site %s did not reach the gateway within %s", members[missingIndex].Site, c.timeout)
}

// discardInterruptedNode deletes the credentials of an enrollment that has left its pending key or incomplete files,
// unless they hold another key.
func discardInterruptedNode(directory string) error {
	path := filepath.Join(directory, config.CredentialsFileName)
	pendingData, _ := os.ReadFile(filepath.Join(directory, devicecli.PendingKeyFileName))
	pendingKey, isPending := config.DecodePrivateKey(pendingData)
	_, markerErr := os.Stat(filepath.Join(directory, fleet.IncompleteMarkerFileName))
	data, err := os.ReadFile(path)
	if key, hasKey := config.DecodePrivateKey(data); (isPending || markerErr == nil) && err == nil && (!hasKey || key == pendingKey) {
		return os.Remove(path)
	}
	return nil
}

// prepareNodeDirectory creates directory, unless it already holds a node.
func prepareNodeDirectory(directory string) error {
	if err := discardInterruptedNode(directory); err != nil {
		return err
	}
	if _, err := os.Lstat(filepath.Join(directory, config.CredentialsFileName)); !errors.Is(err, os.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s already holds a node, which is never overwritten: remove it or choose another directory", directory))
	}
	return store.CreateDirectory(directory, 0o700)
}

func describeEnrollment(member *roster.Member) client.Enrollment {
	enrollment := client.Enrollment{
		Name: member.Name, Class: member.Class, Role: member.Role.String(), PublicKey: member.PublicKey[:],
		Labels: member.Labels, Zones: member.InitialZones, BytesPerSecond: member.BytesPerSecond,
	}
	if member.Address.IsValid() {
		enrollment.Address = member.Address.String()
	}
	return enrollment
}
