package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// ArtifactLog is what the client did and saw of scenario.ArtifactName. A version is its number, and 0 is none.
type ArtifactLog struct {
	// Assignments has each version in order, from the first request until the acknowledgement of its assignment.
	Assignments []Interval
	// Answers is ordered by End.
	Answers []ArtifactAnswer
	Audits  []VersionAudit
}

// ArtifactAnswer is one status of the devices of Site.
type ArtifactAnswer struct {
	Interval
	Site int
	// HasOwnPlan means that the site's ledger had the assignments from which each Assigned follows.
	HasOwnPlan bool
	Peers      []ArtifactPeer
}

// ArtifactPeer is the state of one device in an ArtifactAnswer.
type ArtifactPeer struct {
	Node, Assigned, Held int
	IsCurrent            bool
}

// VersionAudit is the disk of a device just after an answer has reported it with Version.
type VersionAudit struct {
	Audit
	Version int
}

// peerAnswer is an answer about one device.
type peerAnswer struct {
	*ArtifactAnswer
	ArtifactPeer
}

// artifactIndex arranges an ArtifactLog by device.
type artifactIndex struct {
	// digests is by version, and answers by node.
	digests []string
	answers map[int][]peerAnswer
}

func newArtifactIndex(s *scenario.Scenario, log *ArtifactLog) artifactIndex {
	index := artifactIndex{digests: []string{""}, answers: map[int][]peerAnswer{}}
	for version := 1; version <= len(log.Assignments); version++ {
		index.digests = append(index.digests, message.ComputeDigest(s.BuildVersion(version)).String())
	}
	for i := range log.Answers {
		for _, peer := range log.Answers[i].Peers {
			index.answers[peer.Node] = append(index.answers[peer.Node], peerAnswer{&log.Answers[i], peer})
		}
	}
	return index
}

// hasLostHistory reports whether a recovery may have taken back an assignment, or made a site send its version again.
func (c *Checker) hasLostHistory() bool { return len(c.timeline.Recoveries) > 0 }

// checkVersionHandoff checks a line of the artifact's sender. A gap notice stands for withdrawn versions.
func (d *DeviceCheck) checkVersionHandoff(handoff Handoff) {
	c := d.checker
	if handoff.IsGap {
		return
	}
	version := slices.Index(c.artifact.digests, handoff.SHA256)
	switch {
	case version < 1:
		d.reportViolation(RuleWrongBytes, "the application got %s with sha256 %s, which is no version of the artifact", handoff.ID, handoff.SHA256)
		return
	case !c.scenario.IsVersionFor(version, d.node):
		d.reportViolation(RuleNotATarget, "the application got version %d, which was never assigned to it", version)
	case c.hasLostHistory():
	case len(d.versionSequences) > 0 && version <= slices.Max(slices.Collect(maps.Keys(d.versionSequences))):
		d.reportViolation(RuleSupersededVersion, "the application got version %d again, or after a later one", version)
	default:
		d.checkSupersession(version)
	}
	if _, isRepeated := d.versionSequences[version]; !isRepeated {
		d.versionSequences[version] = handoff.LastSequence
	}
}

// checkSupersession reports a version that the device can only have got after its site had superseded it: the
// device could receive nothing from before the version's first request until healthy relays had its successor.
func (d *DeviceCheck) checkSupersession(version int) {
	c := d.checker
	answers := c.artifact.answers[d.node.Index]
	index := slices.IndexFunc(answers, func(answer peerAnswer) bool { return answer.HasOwnPlan && answer.Assigned > version })
	if index < 0 {
		return
	}
	for _, fault := range c.health.nodeFaults[d.node.Index] {
		isUnreachable := fault.Action.KillsNode() || fault.Action == scenario.ActionIsolate
		if isUnreachable && fault.AppliedAt < c.timeline.Artifact.Assignments[version-1].Start && fault.UndoneAt != Never &&
			answers[index].End+maxFeedDelay < fault.UndoneAt && d.hasHealthyRelays(Interval{answers[index].Start - maxFeedDelay, answers[index].End + maxFeedDelay}) {
			d.reportViolation(RuleSupersededVersion, "the application got version %d after %v, although its site had assigned version %d by %v",
				version, fault.UndoneAt, answers[index].Assigned, answers[index].End)
			return
		}
	}
}

func (d *DeviceCheck) hasHealthyRelays(window Interval) bool {
	site := d.node.SiteIndex
	return !d.checker.health.partitions[site].overlaps(window) && !slices.ContainsFunc(d.checker.scenario.ListSiteNodes(site), func(node scenario.Node) bool {
		return node.Class.IsRelay && !d.checker.health.isHealthy(node.Index, site, window)
	})
}

// finishArtifact compares the answers about the device with its whole log.
func (d *DeviceCheck) finishArtifact() {
	c := d.checker
	if c.scenario.Artifact.VersionCount == 0 || !d.node.IsRobot() {
		return
	}
	answers, reported := c.artifact.answers[d.node.Index], map[int]bool{}
	for _, answer := range answers {
		if answer.IsCurrent && answer.Held != answer.Assigned || answer.Held >= len(c.artifact.digests) {
			d.reportViolation(RuleFalseVersion, "the answer at %v is %+v", answer.End, answer.ArtifactPeer)
		} else if _, wasHanded := d.versionSequences[answer.Held]; answer.Held > 0 && !wasHanded && !reported[answer.Held] && !d.mayNotHaveRead(answer.Held) {
			reported[answer.Held] = true
			d.reportViolation(RuleFalseVersion, "it was reported with version %d at %v, which the application never got", answer.Held, answer.End)
		}
	}
	for _, audit := range c.timeline.Artifact.Audits {
		if audit.Node == d.node.Index && audit.Version < len(c.artifact.digests) && !d.isVersionOnDisk(&audit) &&
			!c.health.wasDiskReplaced(audit.Node, Interval{c.timeline.Artifact.Assignments[audit.Version-1].Start, audit.End}) {
			d.reportViolation(RuleFalseVersion, "it was reported with version %d, which its disk lacked at %v", audit.Version, audit.Start)
		}
	}
	d.checkConvergence(answers)
}

// mayNotHaveRead reports whether a fault can have kept a stored version from the application for good.
func (d *DeviceCheck) mayNotHaveRead(version int) bool {
	timeline := d.checker.timeline
	return d.wasDiskReplacedSince(timeline.Artifact.Assignments[version-1].Start) ||
		d.checker.health.hasFault(d.node.Index, Interval{timeline.End - CatchUpTime, Never}, func(scenario.Action) bool { return true })
}

func (d *DeviceCheck) isVersionOnDisk(audit *VersionAudit) bool {
	sequence, wasHanded := d.versionSequences[audit.Version]
	return slices.Contains(slices.Collect(maps.Values(audit.Readable)), d.checker.artifact.digests[audit.Version]) ||
		wasHanded && (d.checker.hasLostHistory() || audit.Committed[scenario.ArtifactName.GetSender(d.node.Site)] >= sequence)
}

// checkConvergence relies on the client, which reads a site until all of its devices have their last version, or until the drain ends.
func (d *DeviceCheck) checkConvergence(answers []peerAnswer) {
	c, log, site := d.checker, &d.checker.timeline.Artifact, d.node.SiteIndex
	expected, latest := c.scenario.GetLastVersion(d.node), ArtifactPeer{}
	if len(answers) > 0 {
		latest = answers[len(answers)-1].ArtifactPeer
	}
	end := c.timeline.End - CatchUpTime
	window := Interval{end - MaxConvergenceTime, end}
	traffic := c.scenario.Artifact
	isDue := traffic.Start+time.Duration(traffic.VersionCount-1)*traffic.Interval <= window.Start &&
		(len(log.Assignments) < traffic.VersionCount || log.Assignments[traffic.VersionCount-1].Start <= window.Start)
	// After a recovery, a site may be ahead of its origin until the next change.
	mayHaveLostLast := slices.ContainsFunc(c.timeline.Recoveries, func(recovery Recovery) bool {
		return len(log.Assignments) < traffic.VersionCount || recovery.Resume.End >= log.Assignments[max(traffic.VersionCount-2, 0)].Start
	})
	if (!latest.IsCurrent || latest.Held != expected) && isDue && !mayHaveLostLast && c.health.isHealthy(d.node.Index, 0, window) &&
		!c.health.outages[site].overlaps(window) && d.hasHealthyGateway(window) {
		d.reportViolation(RuleNeverCurrent, "its last state is %+v, expected current with version %d", latest, expected)
	}
}

func (d *DeviceCheck) hasHealthyGateway(window Interval) bool {
	return slices.ContainsFunc(d.checker.scenario.ListSiteNodes(d.node.SiteIndex), func(node scenario.Node) bool {
		return node.IsGateway() && d.checker.health.isHealthy(node.Index, 0, window)
	})
}
