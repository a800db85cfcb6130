package cluster

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
)

const (
	// maxListedNameCount bounds the node names in an error.
	maxListedNameCount = 5
)

// waitUntilReady returns once every local node has been ready, or at the first crash.
func (c *Cluster) waitUntilReady(ctx context.Context) error {
	for {
		if crashes := c.ListCrashes(); len(crashes) > 0 {
			return errors.New(crashes[0])
		}
		var waiting []string
		for index := range c.Nodes {
			if c.IsLocal(index) && !c.state.Statuses[index].IsReady.Load() {
				waiting = append(waiting, c.Nodes[index].Name)
			}
		}
		if len(waiting) == 0 {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w, and %d nodes are not ready, among them %s; their logs are in %s", context.Cause(ctx),
				len(waiting), strings.Join(waiting[:min(len(waiting), maxListedNameCount)], ", "), c.Directory.getNodesPath())
		}
	}
}

// waitForGateways returns once each local gateway answers for the ledger of its site.
func (c *Cluster) waitForGateways(ctx context.Context) error {
	rootCAs, err := c.LoadRootCAs()
	if err != nil {
		return err
	}
	return runInParallel(len(c.Nodes), runtime.GOMAXPROCS(0), func(index int) error {
		node := &c.Nodes[index]
		if node.API == "" || !c.IsLocal(index) {
			return nil
		}
		api, err := client.New(client.Config{Addresses: []string{node.API}, Token: c.Token, RootCAs: rootCAs})
		if err != nil {
			return err
		}
		defer api.Close()
		for {
			site, err := api.GetSite(ctx, node.Site)
			if err == nil && site.Quorum {
				return nil
			}
			select {
			case <-time.After(pollInterval):
			case <-ctx.Done():
				return errors.Join(fmt.Errorf("%w, and gateway %s reports no quorum", context.Cause(ctx), node.Name), err)
			}
		}
	})
}

// ListAPIAddresses returns the base URLs of the gateways of site.
func (m *Manifest) ListAPIAddresses(site string) []string {
	var addresses []string
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.API != "" && node.Site == site {
			addresses = append(addresses, node.API)
		}
	}
	return addresses
}

// LoadRootCAs returns the pool that verifies the gateways, or nil if all of them serve plain HTTP.
func (m *Manifest) LoadRootCAs() (*x509.CertPool, error) {
	if m.TLSAuthority == "" {
		return nil, nil
	}
	certificate, err := os.ReadFile(m.TLSAuthority)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("tls_ca %s holds no certificate", m.TLSAuthority)
	}
	return pool, nil
}

// NewClient returns an API client that uses the gateways of site.
func (m *Manifest) NewClient(site string) (*client.Client, error) {
	rootCAs, err := m.LoadRootCAs()
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Addresses: m.ListAPIAddresses(site), Token: m.Token, RootCAs: rootCAs})
}
