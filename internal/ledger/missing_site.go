package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A ledger that has lost the addition of the second site has no other site to ask. While a member knows of one, the own
// site verifies its messages instead, with an answer that reveals a further site. They are delivered, and then fail.

// isSiteMissing believes a configured fallback only if the ledger may have lost history, so that a mistyped one cannot fail the messages of an intact ledger.
func (r *Replica) isSiteMissing(now monotonic.Time) bool {
	if len(r.state.sites) != 1 || r.config.HasSiteWitness == nil {
		return false
	}
	return r.config.HasSiteWitness(r.state.History.LossEpoch == 0 && !r.isResumptionRecent(now))
}

// withMissingSite returns request, or a copy with an answer of the own site that reveals a second one.
func (r *Replica) withMissingSite(now monotonic.Time, request *Request) *Request {
	if !r.isSiteMissing(now) || request.AsPublish().ResendOf != "" {
		return request
	}
	marked, publish := *request, *request.AsPublish()
	publish.Resolved = []SiteTargets{{Site: r.config.Site, RosterVersion: r.state.own.getRoster().Version, SiteCount: 2}}
	marked.Operation = &publish
	return &marked
}

// mayRequireInMissingSite reports whether request is from withMissingSite, and can have a required target in that site.
func (s *siteTable) mayRequireInMissingSite(request *Publish, selectors selection) bool {
	if len(s.sites) > 1 || findAnswer(request.Resolved, s.own) == nil {
		return false
	}
	remote := s.newRemoteSelection(selectors, nil)
	return remote.mayRequireInNewSite()
}

// A message can also precede the first witness. It then fails when its known targets meet the threshold.

// assumesSingleSite requires a request whose selectors are valid. No further target can change a count.
func (s *siteTable) assumesSingleSite(request *Publish) bool {
	if len(s.sites) > 1 || request.ResendOf != "" || request.Threshold.Count > 0 || zonestate.IsReserved(request.Sender) {
		return false
	}
	selectors, _ := s.parseSelection(request.To, request.Require)
	remote := s.newRemoteSelection(selectors, nil)
	return remote.mayRequireInNewSite()
}

// recordMissingSite keeps each undecided message with assumesSingleSite from completing.
func (s *siteTable) recordMissingSite() {
	if len(s.sites) == 1 && s.own != nil {
		s.MissingSiteNumber, s.own.missingSiteNumber = s.LastNumber, s.LastNumber
	}
}

// lacksSite reports whether recordMissingSite applies to the message with number.
func (t *terms) lacksSite(number uint64, completedAt wallTime) bool {
	return t.assumesSingleSite && completedAt == 0 && number <= t.firstSite.missingSiteNumber
}

func failCompletionIf(lacksSite bool, outcome Outcome) Outcome {
	if lacksSite && outcome == OutcomeComplete {
		return OutcomeFailed
	}
	return outcome
}

// singleSiteFlag stores assumesSingleSite above the bits of thresholdCount.
const singleSiteFlag = 1 << 32

func (t *terms) encodeThreshold() uint64 {
	if t.assumesSingleSite {
		return uint64(t.thresholdCount) | singleSiteFlag
	}
	return uint64(t.thresholdCount)
}

func (t *terms) decodeThreshold(encoded uint64) {
	t.thresholdCount, t.assumesSingleSite = int32(encoded), encoded/singleSiteFlag == 1
}
