package relayrole

import (
	"github.com/kernwick/kernwick/internal/ledger/offline"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// FindForeignRoster implements engine.RelayProvider. It is in this package so that a leaf does not link the roster's codec.
func (Provider) FindForeignRoster(config *engine.Config, logContents [][]byte) (evidence string, err error) {
	self := &config.Credentials.Certificate
	var rosters []*roster.Roster
	if self.Role == identity.Gateway {
		rosters, err = offline.ReadStoredRosters(config.FS)
		if err != nil {
			return "", err
		}
	}
	for _, content := range logContents {
		reader := codec.NewReader(content)
		if stored := roster.Read(&reader); reader.Finish() == nil {
			rosters = append(rosters, stored)
		}
	}
	for _, stored := range rosters {
		if self.Role == identity.Relay && stored.Site != self.Site {
			return "it holds the roster of site " + stored.Site, nil
		}
		if own := roster.FindSite(stored.Site, config.Rosters); own != nil && !shareMember(own, stored) {
			return "it holds another fleet's roster of site " + stored.Site, nil
		}
	}
	return "", nil
}

// shareMember reports whether the rosters have one key at the same index. All versions of a site's roster do, because removed members stay in it.
func shareMember(first, second *roster.Roster) bool {
	for index := range min(len(first.Members), len(second.Members)) {
		if key := first.Members[index].PublicKey; key != (identity.PublicKey{}) && key == second.Members[index].PublicKey {
			return true
		}
	}
	return false
}
