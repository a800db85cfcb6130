package config

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

const (
	capabilitiesText = "capabilities: {formats: [1], rate: 1Mbit, buffer: 64KiB}\n"
	leafText         = capabilitiesText + "relays: [{name: g, address: 127.0.0.1:7400}]\n"
	gatewayText      = capabilitiesText + "listen: 127.0.0.1:7400\n"
)

func buildCredentials(role identity.Role) *identity.Credentials {
	key := identity.PrivateKey{1, 2, 3}
	return &identity.Credentials{
		Certificate: identity.Certificate{Name: "n", Site: "s00", Role: role, PublicKey: ComputePublicKey(key)},
		PrivateKey:  key, Authority: make([]byte, ed25519.PublicKeySize),
	}
}

func writeNode(t testing.TB, role identity.Role, text string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	for _, err := range []error{
		os.WriteFile(filepath.Join(directory, FileName), []byte(text), 0o600),
		os.WriteFile(filepath.Join(directory, CredentialsFileName), EncodeCredentials(buildCredentials(role)), 0o600),
		WriteRosters(filepath.Join(directory, RostersFileName), []*roster.Roster{{Site: "s00", Version: 1}}),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestMinimalFileTakesDefaults(t *testing.T) {
	directory := writeNode(t, identity.Leaf, leafText)
	node, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	if node.DataDirectory != filepath.Join(directory, "data") || node.Socket != filepath.Join(directory, "kernwick.sock") ||
		node.Capabilities.DatagramBytes != 1452 || node.Relays[0].Weight != 1 {
		t.Errorf("node = %+v", node)
	}
}

func TestReleasedFileWithAFallbackCommentKeepsItsRelays(t *testing.T) {
	text := strings.Replace(leafText, "}]", "}, {name: remote, address: 127.0.0.1:7401, weight: 0}]", 1) +
		"\n# Keep this line: the fleet issued n with the fallback remote of another site.\n"
	node, err := Load(writeNode(t, identity.Leaf, text))
	if err != nil || len(node.Relays) != 2 || node.Relays[1].Name != "remote" || node.Relays[1].Weight != 0 {
		t.Errorf("Load gives %+v and %v, expected the fallback remote as the second relay", node, err)
	}
}

func TestErrorsNameTheLineAndTheValue(t *testing.T) {
	for _, test := range []struct {
		role           identity.Role
		text, expected string
	}{
		{identity.Leaf, leafText + "data_dir: x", `line 3: unknown key "data_dir"`},
		{identity.Leaf, leafText + "credentials: node.yaml", "line 3: credentials "},
		{identity.Leaf, leafText + "socket_decoders: [json]", `line 3: content type "json"`},
		{identity.Leaf, leafText + "api: {listen: 127.0.0.1:80}", "line 3: api is set, but n is a leaf"},
		{identity.Leaf, capabilitiesText, "relays must list at least one"},
		{identity.Leaf, capabilitiesText + "relays: [{name: g}]", "line 2: relay g needs an address"},
		{identity.Gateway, capabilitiesText, "needs listen with a fixed port"},
		{identity.Gateway, gatewayText + "api: {listen: 0.0.0.0:80}", "line 3: api listens on 0.0.0.0:80, which is not loopback"},
		{identity.Gateway, gatewayText + "limits: {max_payload: 2GiB}", "line 3: max_payload 2GiB"},
		{identity.Gateway, gatewayText + "rosters: node.yaml", "not a rosters file"},
	} {
		if _, err := Load(writeNode(t, test.role, test.text)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected %q", err, test.expected)
		}
	}
}

func TestDamagedFilesAreRejected(t *testing.T) {
	credentials := buildCredentials(identity.Leaf)
	credentials.PrivateKey[5]++
	if _, err := DecodeCredentials(EncodeCredentials(credentials)); err == nil {
		t.Error("a private key of another certificate was accepted")
	}
	data, err := os.ReadFile(filepath.Join(writeNode(t, identity.Gateway, gatewayText), RostersFileName))
	if err != nil {
		t.Fatal(err)
	}
	for length := range data {
		if _, err := DecodeRosters(data[:length]); err == nil {
			t.Errorf("a rosters file cut to %d bytes was accepted", length)
		}
	}
}

func FuzzDecodeFiles(f *testing.F) {
	f.Add(EncodeCredentials(buildCredentials(identity.Relay)))
	f.Add([]byte(rostersMagic))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = DecodeCredentials(data)
		_, _ = DecodeRosters(data)
	})
}
