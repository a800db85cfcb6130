package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// knownRosters is the state of a copy of the rosters outside the data directory. With it, a gateway that starts on an
// empty or old data directory knows the current voters, and whom it must refuse, before it reaches any peer.
type knownRosters struct {
	// path is empty if the node keeps no copy.
	path string
	// saved has the rosters with which the next start would begin.
	saved                  []*roster.Roster
	needsReview, isWriting bool
	// retryAt is 0 unless the last write has failed.
	retryAt monotonic.Time
}

// isSaved reports whether a start from state.saved would have the essential parts of each of rosters.
func (state *knownRosters) isSaved(rosters []*roster.Roster) bool {
	return !slices.ContainsFunc(rosters, func(site *roster.Roster) bool {
		saved := roster.FindSite(site.Site, state.saved)
		return saved == nil || saved.Version != site.Version && !bytes.Equal(encodeEssentialParts(saved), encodeEssentialParts(site))
	})
}

// encodeEssentialParts has what a restore must not undo: the history, the voters, the gateways, the removals, the bindings,
// the tokens with their uses, and the issuer. Other changes, such as the renewals of leaves, are frequent and cause no write.
func encodeEssentialParts(site *roster.Roster) []byte {
	encoded := roster.AppendTokens(fmt.Append(nil, site.History(), site.Voters, site.RevokedTokens), site.Tokens)
	for index := range site.Members {
		if member := &site.Members[index]; member.Role == identity.Gateway || member.Removed || member.MachineID != 0 {
			encoded = codec.AppendUint(codec.AppendBool(codec.AppendUint(encoded, index), member.Removed), member.MachineID)
		}
	}
	if site.Issuer != nil {
		encoded = site.BuildIssuerWithoutRenewals().Append(encoded)
	}
	return encoded
}

// loadKnownRosters returns the newer of the configured and the saved roster of each site.
func (d *Daemon) loadKnownRosters() []*roster.Roster {
	rosters, self := slices.Clone(d.config.Rosters), d.Certificate()
	if self.Role == identity.Leaf || d.config.RenewalPath == "" {
		return rosters
	}
	d.knownRosters.path = filepath.Join(filepath.Dir(d.config.RenewalPath), config.KnownRostersFileName)
	var saved []*roster.Roster
	err := d.readGuard.RunRead(func() (err error) {
		saved, err = config.ReadRosters(d.knownRosters.path)
		return err
	})
	if err == nil && !hasMember(saved, self) {
		err = fmt.Errorf("%s has no member %s with this node's key", d.knownRosters.path, self.Name)
	}
	if err != nil {
		saved = nil
		if !errors.Is(err, fs.ErrNotExist) {
			d.logger.Warn("ignoring the saved rosters", "error", err)
		}
	}
	rosters = roster.SelectNewest(rosters, saved)
	d.knownRosters.saved = slices.Clone(rosters)
	return rosters
}

func hasMember(rosters []*roster.Roster, certificate *identity.Certificate) bool {
	site := roster.FindSite(certificate.Site, rosters)
	return site != nil && site.GetMember(certificate.Index) != nil && site.GetMember(certificate.Index).PublicKey == certificate.PublicKey
}

// saveKnownRosters starts a write if an essential part has changed, or a failed write is due again.
func (d *Daemon) saveKnownRosters(now monotonic.Time) {
	state := &d.knownRosters
	if !state.needsReview || state.isWriting || state.path == "" || now < state.retryAt {
		return
	}
	state.needsReview = false
	rosters := *d.rosters.Load()
	if state.isSaved(rosters) {
		return
	}
	state.isWriting = true
	var err error
	d.startJob(job.Job{
		Run: func() { err = store.ReplaceOSFile(state.path, config.EncodeRosters(rosters), 0o644) },
		Finish: func(now monotonic.Time) {
			if state.isWriting = false; err == nil {
				state.saved, state.retryAt = rosters, 0
				return
			}
			if state.retryAt == 0 {
				d.logger.Warn("cannot save the rosters outside the data directory", "error", err)
			}
			state.needsReview, state.retryAt = true, now.Add(knownRostersRetryInterval)
		},
	})
}

// LoadRelayFiles adds the rosters outside the data directory of a relay or gateway to engineConfig, and makes d keep them current.
// It also enables the discard of a backlog, which a device thus does not link.
func LoadRelayFiles(d *Daemon, engineConfig *engine.Config) {
	engineConfig.Rosters = d.loadKnownRosters()
	d.saveRelayFiles = d.saveKnownRosters
	d.enableBacklogDiscard()
	if d.knownRosters.path != "" {
		engineConfig.ListStoredRosters = func() []*roster.Roster { return d.knownRosters.saved }
	}
}
