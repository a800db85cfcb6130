package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// knownRosters is the state of a copy of the rosters outside the data directory. With it, a gateway
// that starts on an empty or old data directory knows the current voters before it reaches any peer.
type knownRosters struct {
	// path is empty if the node keeps no copy.
	path string
	// topology is the result of describeTopology for the rosters with which the next start would begin.
	topology               []string
	needsReview, isWriting bool
}

// describeTopology lists the histories, the voters, the gateways and the counts of removals. Other changes are frequent, and cause no write.
func describeTopology(rosters []*roster.Roster) (lines []string) {
	for _, site := range rosters {
		lines = append(lines, fmt.Sprint(site.Site, site.History(), site.Voters, site.ListRemovals().Len()))
		for index := range site.Members {
			if member := &site.Members[index]; member.Role == identity.Gateway && !member.Removed {
				lines = append(lines, fmt.Sprint(site.Site, " ", index))
			}
		}
	}
	slices.Sort(lines)
	return lines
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
	for _, site := range saved {
		if index := slices.IndexFunc(rosters, func(other *roster.Roster) bool { return other.Site == site.Site }); index < 0 {
			rosters = append(rosters, site)
		} else if site.Version > rosters[index].Version {
			rosters[index] = site
		}
	}
	d.knownRosters.topology = describeTopology(rosters)
	return rosters
}

func hasMember(rosters []*roster.Roster, certificate *identity.Certificate) bool {
	site := roster.FindSite(certificate.Site, rosters)
	return site != nil && site.GetMember(certificate.Index) != nil && site.GetMember(certificate.Index).PublicKey == certificate.PublicKey
}

// saveKnownRosters starts a write if the topology has changed. A failed write is repeated after the next change of any roster.
func (d *Daemon) saveKnownRosters() {
	state := &d.knownRosters
	if !state.needsReview || state.isWriting || state.path == "" {
		return
	}
	state.needsReview = false
	rosters := *d.rosters.Load()
	topology := describeTopology(rosters)
	if slices.Equal(topology, state.topology) {
		return
	}
	state.isWriting = true
	var err error
	d.startJob(job.Job{
		Run: func() { err = store.ReplaceOSFile(state.path, config.EncodeRosters(rosters), 0o644) },
		Finish: func(monotonic.Time) {
			state.isWriting = false
			if err == nil {
				state.topology = topology
			} else {
				d.logger.Warn("cannot save the rosters outside the data directory", "error", err)
			}
		},
	})
}

// LoadRelayFiles adds the rosters outside the data directory of a relay or gateway to engineConfig, and makes d keep them current.
func LoadRelayFiles(d *Daemon, engineConfig *engine.Config) {
	engineConfig.Rosters = d.loadKnownRosters()
	d.saveRelayFiles = func(monotonic.Time) { d.saveKnownRosters() }
}
