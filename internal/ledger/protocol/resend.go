package protocol

import (
	"strings"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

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

// ResendTerms has the parameters of a resend, and what the gateway has derived from the present state of the original.
type ResendTerms struct {
	Scope         ResendScope `cbor:"1,keyasint,omitempty"`
	KeepsRequired bool        `cbor:"2,keyasint,omitempty"`
	// IsIfLatestStated means that Publish.IfLatest is the client's. Otherwise the gateway has derived it.
	IsIfLatestStated bool `cbor:"3,keyasint,omitempty"`
	// ExaminedSequence, unless 0, is that of the last message in the series of the subject whose targets the gateway has excluded.
	ExaminedSequence uint64 `cbor:"4,keyasint,omitempty"`
	// Confirmed has, as Targets, the members that have confirmed the original. It is set with KeepsRequired.
	Confirmed []SiteTargets `cbor:"5,keyasint,omitempty"`
	// IsStated is false if a gateway of 0.4.0 has sent the resend. Its terms are then unknown.
	IsStated bool `cbor:"6,keyasint,omitempty"`
}

// GetConfirmed returns the members of site that have confirmed the original.
func (t *ResendTerms) GetConfirmed(site string) memberset.Set {
	for _, inSite := range t.Confirmed {
		if inSite.Site == site {
			return inSite.Targets
		}
	}
	return nil
}

// IsSameSeries reports whether messages of one sender on these subjects are versions of one thing. The subjects must
// be equal, or have the form NAME@VERSION with the same NAME.
func IsSameSeries(subject, other string) bool {
	name, version, _ := strings.Cut(subject, "@")
	otherName, otherVersion, _ := strings.Cut(other, "@")
	return subject == other || name == otherName && name != "" && version != "" && otherVersion != ""
}

// ListConfirmedTargets returns ResendTerms.Confirmed from initial events.
func (e *Events) ListConfirmedTargets() (confirmed []SiteTargets) {
	for _, inSite := range e.Sites {
		confirmed = append(confirmed, SiteTargets{Site: inSite.Site, Targets: inSite.Delivered.Union(inSite.LateReceipt)})
	}
	return confirmed
}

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
