package api

import (
	"net/http"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A sender's messages on one subject are versions of one thing, and a device gets them in order. A copy of an old
// version must therefore omit each device that a later version targets, whether or not that one has arrived.

// maxLaterMessageCount bounds the messages of a sender that one resend examines.
const maxLaterMessageCount = 20_000

func newVersionProblem(original message.ID, format string, arguments ...any) error {
	return newProblem(http.StatusPreconditionFailed, resendParameter, original.String(), format, arguments...)
}

// excludeNewerVersions removes those devices from missed. Unless the caller has set another precondition, it makes publish
// depend on the latest version that it has examined, so that the ledger rejects the copy if a further one arrives first.
func (x *exchange) excludeNewerVersions(publish *protocol.Publish, original message.ID, missed []protocol.SiteTargets) error {
	versions, err := x.listLaterVersions(original, publish.Subject)
	if err != nil || len(versions) == 0 {
		return err
	}
	if publish.IfLatest == publish.ResendOf {
		publish.IfLatest = versions[0].ID.String()
	}
	hasTarget := func(inSite protocol.SiteTargets) bool { return !inSite.Targets.IsEmpty() }
	for _, version := range versions {
		if version.Digest == publish.Digest || !slices.ContainsFunc(missed, hasTarget) {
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
				return newVersionProblem(original, "is followed by %s on subject %q, whose targets in site %s are not known yet; "+
					"repeat the resend once that site answers", version.ID, publish.Subject, missed[i].Site)
			}
			for _, inSite := range events.Sites {
				if inSite.Site == missed[i].Site {
					missed[i].Targets = missed[i].Targets.Difference(inSite.Targets)
				}
			}
		}
		if !slices.ContainsFunc(missed, hasTarget) {
			return newVersionProblem(original, "is outdated on every device that has missed it: they are targets of later messages "+
				"on subject %q, such as %s; resend that one instead", publish.Subject, version.ID)
		}
	}
	return nil
}

// listLaterVersions returns the sender's messages on subject that follow original, the newest first.
// It fails if one of them may have been purged, because its targets are then unknown.
func (x *exchange) listLaterVersions(original message.ID, subject string) (versions []protocol.Status, err error) {
	site := original.Sender.Site()
	response, err := x.callLedger(site, &protocol.Request{Operation: &protocol.StatusQuery{ID: original}}, ledgerTimeout)
	if err != nil || !response.Status.Superseded {
		return nil, err
	}
	purgedProblem := newVersionProblem(original, "is followed by a purged message that may be a newer version of subject %q; "+
		"publish the current version to the devices that need it", subject)
	var previousSequence uint64
	for before, count := uint64(0), 0; count < maxLaterMessageCount; {
		query := &protocol.ListQuery{Sender: original.Sender, Before: before, Limit: protocol.MaxListLimit}
		if response, err = x.callLedger(site, &protocol.Request{Operation: query}, ledgerTimeout); err != nil {
			return nil, err
		}
		for _, status := range response.List.Messages {
			isVersion := status.Subject == subject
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
	return nil, newVersionProblem(original, "is followed by a later version of subject %q, and by more than %d messages of its sender; "+
		"publish the current version to the devices that need it", subject, maxLaterMessageCount)
}
