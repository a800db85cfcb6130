package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/ledgerfiles"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/storage/payload"
)

func isDataFile(name string) bool {
	return strings.HasSuffix(name, ".log") || ledgerfiles.IsLedgerFile(name)
}

// checkUnmarkedDirectory searches a directory without an owner for proof that
// it is foreign. relay.Session checks its inbox, which needs the feeds.
func checkUnmarkedDirectory(config *Config, names []string) error {
	evidence, err := findForeignEvidence(config, names)
	if err != nil {
		return fmt.Errorf("check a data directory without the file %s: %w", OwnerFileName, err)
	} else if evidence != "" {
		return newForeignDirectoryError(config.getOwner(), evidence)
	}
	return nil
}

// findForeignEvidence returns "" if there is none.
func findForeignEvidence(config *Config, names []string) (string, error) {
	self := &config.Credentials.Certificate
	switch {
	case self.Role != identity.Gateway && slices.ContainsFunc(names, ledgerfiles.IsLedgerFile):
		return "it holds the ledger of a gateway", nil
	case self.Role == identity.Leaf && slices.ContainsFunc(names, payload.IsStoreFile):
		return "it holds the payloads of a relay", nil
	}
	contents, err := namedlog.ReadContents(config.FS)
	if err != nil {
		return "", err
	}
	if self.Role != identity.Leaf {
		return config.RelayProvider.FindForeignRoster(config, contents)
	}
	for _, content := range contents {
		if reader := codec.NewReader(content); wire.Type(reader.Byte()) == wire.TypeRelayList {
			if name := findForeignRelay(wire.ReadRelayList(&reader).Relays, config.Relays); name != "" {
				return "it holds the relay list of the site of " + name, nil
			}
		}
	}
	return "", nil
}

// findForeignRelay returns a relay of the stored list's own site that configuredRelays has as a
// fallback, and thus in another site. It returns "" if the two lists' own sites share a relay.
func findForeignRelay(storedRelays, configuredRelays []wire.RelayAddress) (name string) {
	for _, relay := range configuredRelays {
		if slices.ContainsFunc(storedRelays, func(other wire.RelayAddress) bool { return other.Name == relay.Name && other.Weight > 0 }) {
			if relay.Weight > 0 {
				return ""
			}
			name = relay.Name
		}
	}
	return name
}
