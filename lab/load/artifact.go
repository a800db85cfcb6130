package load

import (
	"errors"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// ArtifactAPI is the part of API that is about scenario.ArtifactName.
type ArtifactAPI interface {
	PutVersion(route Route, version string, payload []byte, done func(error))
	AssignVersion(route Route, id, selector, version string, done func(error))
	// ListArtifactPeers fills in Peers and HasOwnPlan.
	ListArtifactPeers(route Route, site int, done func(checker.ArtifactAnswer, error))
}

// startArtifact runs on the machine of the artifact's origin.
func (d *Driver) startArtifact() {
	if d.scenario.Artifact.VersionCount == 0 || !d.HasSite(0) {
		return
	}
	d.unconvergedSiteCount = len(d.scenario.Sites)
	d.scheduleVersion(1)
	for site := range d.scenario.Sites {
		d.sampleArtifact(site, map[int]int{})
	}
}

func (d *Driver) scheduleVersion(version int) {
	if traffic := &d.scenario.Artifact; version <= traffic.VersionCount {
		d.scheduleInPhase(traffic.Start+time.Duration(version-1)*traffic.Interval, func() {
			d.records.Artifact.Assignments = append(d.records.Artifact.Assignments, checker.Interval{Start: d.Clock.Now(), End: checker.Never})
			d.releaseVersion(version)
		})
	}
}

// releaseVersion puts and assigns version, and begins again until both succeed, since a recovery can lose the first.
func (d *Driver) releaseVersion(version int) {
	route, name := d.drawRoute(0), scenario.FormatVersion(version)
	continueUnlessFailed := func(next func()) func(error) {
		return func(err error) {
			if err == nil && d.phase == phaseLoad {
				next()
			} else if d.phase == phaseLoad {
				d.scheduleInPhase(d.Clock.Now()+retryDelay, func() { d.releaseVersion(version) })
			}
		}
	}
	d.API.PutVersion(route, name, d.scenario.BuildVersion(version), continueUnlessFailed(func() {
		id, selector := d.scenario.GetAssignment(version)
		d.API.AssignVersion(route, id, selector, name, continueUnlessFailed(func() {
			d.records.Artifact.Assignments[version-1].End = d.Clock.Now()
			d.scheduleVersion(version + 1)
		}))
	}))
}

// sampleArtifact reads the devices of site until all have their last version after the last fault. held has the previous answer, by node.
func (d *Driver) sampleArtifact(site int, held map[int]int) {
	startedAt, hasFaults := d.Clock.Now(), d.unfinishedFaultCount > 0
	d.API.ListArtifactPeers(d.drawRoute(site), site, func(answer checker.ArtifactAnswer, err error) {
		if d.phase != phaseLoad {
			return
		}
		if rejection, isRejected := errors.AsType[*Rejection](err); isRejected && !rejection.IsMissing {
			d.recordError("read the status of the artifact", err)
		} else if err == nil {
			answer.Site, answer.Interval = site, checker.Interval{Start: startedAt, End: d.Clock.Now()}
			d.records.Artifact.Answers = append(d.records.Artifact.Answers, answer)
			d.auditNewVersions(answer.Peers, held)
			if !hasFaults && d.Clock.Now() >= d.scenario.Duration && d.hasConverged(&answer) {
				d.unconvergedSiteCount--
				return
			}
		}
		d.scheduleInPhase(d.Clock.Now()+artifactSampleInterval, func() { d.sampleArtifact(site, held) })
	})
}

// hasConverged leaves it to the checker whether answer omits a robot that is not removed.
func (d *Driver) hasConverged(answer *checker.ArtifactAnswer) bool {
	for _, peer := range answer.Peers {
		if !peer.IsCurrent || peer.Assigned != d.scenario.GetLastVersion(&d.scenario.Nodes[peer.Node]) {
			return false
		}
	}
	assignments := d.records.Artifact.Assignments
	return len(answer.Peers) > 0 && len(assignments) == d.scenario.Artifact.VersionCount && assignments[len(assignments)-1].End <= answer.Start
}

// auditNewVersions reads the disk of each device that is reported with another version than before.
func (d *Driver) auditNewVersions(peers []checker.ArtifactPeer, held map[int]int) {
	for _, peer := range peers {
		if held[peer.Node] == peer.Held || !d.CanAuditRunningNode {
			continue
		}
		held[peer.Node] = peer.Held
		d.Fleet.AuditDisk(peer.Node, func(audit checker.Audit, err error) {
			if err == nil && peer.Held > 0 {
				audit.Node, audit.Interval = peer.Node, checker.Interval{Start: d.Clock.Now(), End: d.Clock.Now()}
				d.records.Artifact.Audits = append(d.records.Artifact.Audits, checker.VersionAudit{Audit: audit, Version: peer.Held})
			}
		})
	}
}
