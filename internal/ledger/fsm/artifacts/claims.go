package artifacts

import (
	"iter"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/results"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Each start of a device repeats its claims, also those of messages that it has long since deleted. So a restart needs no
// new message, and a start whose disk lacks the version fetches the retained one.

func (p *publication) selectRefusers() (refusers memberset.Set) {
	for i := range p.Refusals {
		refusers.AddAll(p.Refusals[i].Members)
	}
	return refusers
}

func (p *publication) selectClaimants() memberset.Set {
	return p.Confirmed[protocol.LevelDelivered].Union(p.selectRefusers())
}

func (p *publication) dropClaims(members memberset.Set) {
	for level, confirmed := range p.Confirmed {
		if confirmed.Intersects(members) {
			p.Confirmed[level] = confirmed.Difference(members)
		}
	}
	if !p.selectRefusers().Intersects(members) {
		return
	}
	var refusals []protocol.Refusal
	for _, refusal := range p.Refusals {
		if refusal.Members = refusal.Members.Difference(members); !refusal.Members.IsEmpty() {
			refusals = append(refusals, refusal)
		}
	}
	p.Refusals = refusals
}

// addRefusal ends a confirmation too: a device refuses a confirmed message if its application got only a gap notice for it.
func (p *publication) addRefusal(members memberset.Set, detail string) {
	p.dropClaims(members)
	hasDetail := func(refusal protocol.Refusal) bool { return refusal.Detail == detail }
	if len(p.Refusals) >= receipts.MaxRefusalCount && !slices.ContainsFunc(p.Refusals, hasDetail) {
		detail = ""
	}
	if position := slices.IndexFunc(p.Refusals, hasDetail); position >= 0 {
		members = members.Union(p.Refusals[position].Members)
	}
	p.Refusals = append(withoutElements(p.Refusals, hasDetail), protocol.Refusal{Reason: protocol.ReasonVersion, Detail: detail, Members: members})
}

// WithdrawClaims follows a new start of a member, whose disk may be old or empty.
func (t *Table) WithdrawClaims(index memberset.Index) {
	if len(t.Artifacts) == 0 {
		return
	}
	member := memberset.Of(index)
	for _, a := range t.Artifacts {
		for i := range a.Publications {
			a.Publications[i].dropClaims(member)
		}
	}
}

func getLevel(fact *receipt.Fact) protocol.Level {
	if fact.Outcome == receipt.Applied {
		return protocol.LevelApplied
	}
	return protocol.LevelDelivered
}

// findFactArtifact returns nil unless fact, which is about the site's own members, concerns an artifact and names their starts.
func (r *Registry) findFactArtifact(fact *receipt.Fact) *Artifact {
	if len(r.Artifacts) == 0 || !artifact.IsSender(fact.Sender) || len(fact.Incarnations) != fact.Members.Len() {
		return nil
	}
	return r.FindArtifact(artifact.FindBySender(fact.Sender))
}

// findNewClaims yields the position of each publication of a that fact covers, with the members whose claim is new.
func (r *Registry) findNewClaims(a *Artifact, fact *receipt.Fact) iter.Seq2[int, memberset.Set] {
	return func(yield func(int, memberset.Set) bool) {
		claimants := r.members.SelectClaimants(fact, true)
		for i := range a.Publications {
			p := &a.Publications[i]
			if messages.GetFirstSerial(fact).After(p.Serial) || p.Serial.After(fact.End()) || !claimants.Intersects(p.Members) && !claimants.Intersects(p.Former) {
				continue
			}
			members := claimants.Intersection(p.Members.Union(p.Former)).Difference(p.selectRefusers())
			if fact.Outcome != receipt.Refused {
				members.RemoveAll(p.Confirmed[getLevel(fact)])
			}
			if !members.IsEmpty() && !yield(i, members) {
				return
			}
		}
	}
}

// FindNewClaims yields the sequence of each message of an artifact for which fact has new claims, and the members that make them.
func (r *Registry) FindNewClaims(fact *receipt.Fact) iter.Seq2[uint64, memberset.Set] {
	return func(yield func(uint64, memberset.Set) bool) {
		if a := r.findFactArtifact(fact); a != nil {
			for position, members := range r.findNewClaims(a, fact) {
				if !yield(a.Publications[position].Serial.Sequence, members) {
					return
				}
			}
		}
	}
}

// RecordClaims records what FindNewClaims yields.
func (r *Registry) RecordClaims(fact *receipt.Fact) {
	a := r.findFactArtifact(fact)
	if a == nil {
		return
	}
	for position, members := range r.findNewClaims(a, fact) {
		p, state := &a.Publications[position], audit.StateRefused
		if fact.Outcome == receipt.Refused {
			p.addRefusal(members, fact.Detail)
			r.latchFailures(a, nil)
		} else {
			state = getLevel(fact).String()
			a.addConfirmation(position, members, getLevel(fact))
			a.endRetries(p, members, getLevel(fact))
		}
		r.store.RecordEvent(audit.Event{
			Kind: audit.KindArtifact, State: state, Members: members, Detail: formatDetail(a.Plan.Artifact, "version %s", p.Version.Name),
		})
	}
	a.dropEmptyPublications()
}

func (a *Artifact) addConfirmation(position int, members memberset.Set, level protocol.Level) {
	for lower := range level + 1 {
		a.Publications[position].Confirmed[lower] = a.Publications[position].Confirmed[lower].Union(members)
	}
	for i := range a.Publications[:position] {
		if earlier := &a.Publications[i]; earlier.Former.Intersects(members) {
			earlier.Former = earlier.Former.Difference(members)
			earlier.dropClaims(members)
		}
	}
}

// selectFailed returns the members of p whose application has reported a failure for its message.
func (r *Registry) selectFailed(a *Artifact, p *publication) memberset.Set {
	return r.findResults(a, p).SelectFailed()
}

// findResults returns nil if the message of p has none.
func (r *Registry) findResults(a *Artifact, p *publication) *results.Record {
	site := r.store.SiteName
	return r.store.Results.Find(message.ID{Sender: a.Plan.Artifact.GetSender(site), Serial: p.Serial}, site)
}

// selectUnsuccessful returns the members that have refused their assigned version, or reported a failure for it. Unless nil, version selects that.
func (r *Registry) selectUnsuccessful(a *Artifact, version *protocol.Version) (members memberset.Set) {
	for i := range a.Publications {
		if p := &a.Publications[i]; version == nil || p.Version == *version {
			members.AddAll(p.Members.Intersection(p.selectRefusers().Union(r.selectFailed(a, p))))
		}
	}
	return members
}
