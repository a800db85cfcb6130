package api

import (
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A sender's messages on one subject, or on subjects NAME@VERSION with one NAME, are versions of one thing, and a device gets them in order. A copy of an old
// version must therefore omit each device that a later version targets, whether or not that one has arrived.

// maxLaterMessageCount bounds the messages of a sender that one resend examines.
const maxLaterMessageCount = 20_000

// hasSameContent reports whether a device can tell version from publish only by its ID.
func hasSameContent(version *protocol.Status, publish *protocol.Publish) bool {
	return version.Digest == publish.Digest && version.Subject == publish.Subject && version.ContentType == publish.ContentType &&
		slices.Equal(version.Attributes, publish.Attributes)
}

// excludeNewerVersions removes those devices from missed. It makes publish depend on the latest version
// that it has examined, so that the ledger rejects the copy if a further one arrives first.
func (x *exchange) excludeNewerVersions(publish *protocol.Publish, status *protocol.Status, missed []protocol.SiteTargets) error {
	original := status.ID
	publish.Resend.ExaminedSequence = original.Serial.Sequence
	versions, err := x.listLaterVersions(status, publish.Subject)
	if err != nil || len(versions) == 0 {
		return err
	}
	publish.Resend.ExaminedSequence = versions[0].ID.Serial.Sequence
	if index := slices.IndexFunc(versions, func(version protocol.Status) bool { return version.Subject == publish.Subject }); index >= 0 && !publish.Resend.IsIfLatestStated {
		publish.IfLatest = versions[index].ID.String()
	}
	hasTarget := func(inSite protocol.SiteTargets) bool { return !inSite.Targets.IsEmpty() }
	for _, version := range versions {
		if hasSameContent(&version, publish) || !slices.ContainsFunc(missed, hasTarget) {
			continue
		}
		// The status precedes the events, so a site that it does not list as open has its final targets in them.
		openSites := slices.Concat(version.Unresolved.Names, version.Unresolved.Unverified)
		events, err := x.fetchEvents(version.ID)
		if err != nil {
			return err
		}
		for i := range missed {
			if hasTarget(missed[i]) && slices.Contains(openSites, missed[i].Site) {
				return newResendProblem(original, "is followed by %s on subject %q, whose targets in site %s are not known yet; "+
					"repeat the resend once that site answers", version.ID, publish.Subject, missed[i].Site)
			}
			for _, inSite := range events.Sites {
				if inSite.Site == missed[i].Site {
					missed[i].Targets = missed[i].Targets.Difference(inSite.Targets)
				}
			}
		}
		if !slices.ContainsFunc(missed, hasTarget) {
			return newResendProblem(original, "is outdated on every device that has missed it: they are targets of later messages "+
				"on subject %q, such as %s; resend that one instead", publish.Subject, version.ID)
		}
	}
	return nil
}

// listLaterVersions returns the sender's messages in the series of subject that follow the one with status, the newest first.
// It fails if one of them may have been purged, because its targets are then unknown.
func (x *exchange) listLaterVersions(status *protocol.Status, subject string) (versions []protocol.Status, err error) {
	if !status.Superseded && !strings.Contains(subject, "@") {
		return nil, nil
	}
	original, site := status.ID, status.ID.Sender.Site()
	purgedProblem := newResendProblem(original, "is followed by a purged message that may be a newer version of subject %q; "+
		"publish the current version to the devices that need it", subject)
	var previousSequence uint64
	for before, count := uint64(0), 0; count < maxLaterMessageCount; {
		query := &protocol.ListQuery{Sender: original.Sender, Before: before, Limit: protocol.MaxListLimit}
		response, err := x.callLedger(site, &protocol.Request{Operation: query}, ledgerTimeout)
		if err != nil {
			return nil, err
		}
		for _, status := range response.List.Messages {
			isVersion := protocol.IsSameSeries(status.Subject, subject)
			// Before the newest version, a gap shows in its flag. After it, a gap shows in the sequences.
			if len(versions) == 0 && isVersion && status.Superseded || len(versions) > 0 && status.ID.Serial.Sequence+1 != previousSequence {
				return nil, purgedProblem
			}
			if status.ID == original {
				return versions, nil
			}
			if previousSequence = status.ID.Serial.Sequence; isVersion {
				versions = append(versions, status)
			}
		}
		if before, count = response.List.Next, count+len(response.List.Messages); before == 0 {
			return nil, purgedProblem
		}
	}
	if len(versions) == 0 && !status.Superseded {
		return nil, nil // The ledger refuses the copy if an earlier page has a version.
	}
	return nil, newResendProblem(original, "is followed by a later version of subject %q, and by more than %d messages of its sender; "+
		"publish the current version to the devices that need it", subject, maxLaterMessageCount)
}
