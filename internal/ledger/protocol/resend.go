package protocol

import "github.com/kernwick/kernwick/internal/model/memberset"

// ResendScope says which targets of a message count as having missed it. Each scope includes the ones before it.
type ResendScope uint8

// The scopes.
const (
	// ResendRefused has the targets that were refused and did not confirm later.
	ResendRefused ResendScope = iota
	// ResendUndelivered adds the pending targets. They may get the message and then its copy.
	ResendUndelivered
	// ResendUnapplied adds the targets whose application has not committed the message.
	ResendUnapplied
)

// ListMissedTargets returns, from initial events, the targets in scope. If keepsRequired, Required has those of them that the message requires.
func (e *Events) ListMissedTargets(scope ResendScope, keepsRequired bool) (missed []SiteTargets) {
	for _, inSite := range e.Sites {
		var targets memberset.Set
		switch scope {
		case ResendRefused:
			for _, refusal := range inSite.Refusals {
				targets.AddAll(refusal.Members.Difference(inSite.LateReceipt))
			}
		case ResendUndelivered:
			targets = inSite.Targets.Difference(inSite.Delivered).Difference(inSite.LateReceipt)
		case ResendUnapplied:
			targets = inSite.Targets.Difference(inSite.Applied)
		}
		var required memberset.Set
		if keepsRequired {
			required = inSite.Required.Intersection(targets)
		}
		missed = append(missed, SiteTargets{Site: inSite.Site, Targets: targets, Required: required})
	}
	return missed
}

// AddAnswer records the answer of a site in Replica.ListSitesToResolve.
func (p *Publish) AddAnswer(answer SiteTargets) {
	if p.ResendOf != "" {
		p.ResendAnswers = append(p.ResendAnswers, answer)
	} else {
		p.Resolved = append(p.Resolved, answer)
	}
}
