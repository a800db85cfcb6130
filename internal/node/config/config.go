// Package config reads and writes the configuration of one node.
// docs/reference/configuration.md describes the file.
package config

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/limits"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// The names of the files in a node's directory, which are also the defaults of the keys that refer to them.
const (
	FileName            = "node.yaml"
	CredentialsFileName = "credentials.pem"
	RenewalFileName     = "certificate.pem"
	// ReceivedRenewalFileName has the roots and certificates that a node has got over its links. It writes that next to its credentials.
	ReceivedRenewalFileName = "renewed.pem"
	RostersFileName         = "rosters.bin"
	// KnownRostersFileName is a newer rosters file that a relay or gateway writes next to its credentials.
	KnownRostersFileName = "known-rosters.bin"
	DataDirectoryName    = "data"
	SocketName           = "kernwick.sock"
)

// Node is a validated configuration, with the content of the files that it
// refers to. Load makes every path absolute.
type Node struct {
	// Listen is the local UDP address. Port 0 selects a free port, which suits a leaf.
	Listen netip.AddrPort
	// DataDirectory holds all mutable state, and no credentials.
	DataDirectory string
	// Socket is the path of the Unix socket on which `kernwick node` serves the device API.
	Socket string
	// SocketDecoders lists the content types, as patterns, that a program must accept through Socket before the receipt.
	SocketDecoders []string
	// MachineIDPath, if set, is the file whose content identifies the hardware, instead of the firmware's serial number.
	MachineIDPath string
	// API is set on gateways only.
	API          API
	Credentials  identity.Credentials
	Capabilities identity.Capabilities
	Limits       limits.Ledger
	// RenewalPath is where a renewed certificate may appear, next to the credentials.
	RenewalPath string
	// ExposedSecretPaths lists the files with a private key that every user can read.
	ExposedSecretPaths []string
	// Relays has the relays of a leaf, or the gateways of other sites to which a relay falls back.
	Relays []wire.RelayAddress
	// Rosters has every site on a gateway, the node's own site on a relay, and nothing on a leaf.
	Rosters []*roster.Roster
}

// API configures a gateway's HTTP server.
type API struct {
	// Listen is the local TCP address. It is the zero value if the node serves no API.
	Listen netip.AddrPort
	// TLSCertificate and TLSKey are paths of PEM files. Both are set, and the
	// server uses HTTPS, or both are empty, and Listen is a loopback address.
	TLSCertificate string
	TLSKey         string
}
