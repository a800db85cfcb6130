// Package permit decides when a robot no longer blocks a closed zone. A permit is the time for which a robot may move
// on one lease. Permit says since when a member has got none, CommitLog says when that was, and Judge applies the
// rules to one robot. The package reads no clock. journal/decisions/permits.md has the safety argument.
package permit

// State is the state of a Permit.
type State uint8

const (
	// NeverIssued means that no start of the member has been allowed a lease, in this history or an earlier one.
	NeverIssued State = iota
	// Issued means that the site's feed allows a lease.
	Issued
	// Revoked means that it allows none: the key has no holder, or the member is suspended or parked.
	Revoked
)

// Permit follows whether the site's feed allows one member a lease. It is a value, and its zero value is NeverIssued.
//
// Invariant: each lease of the member has an age from before the commit of RevokedAt or, if State is Issued, from
// after the commit of IssuedAt. Relays enforce both, see package feed.
type Permit struct {
	State State `cbor:"1,keyasint,omitempty"`
	// RevokedAt is the last revocation, or 0 if no lease precedes IssuedAt.
	RevokedAt Mark `cbor:"2,keyasint,omitempty"`
	// IssuedAt is the last change to Issued.
	IssuedAt Mark `cbor:"3,keyasint,omitempty"`
	// The values that RevokedAt and IssuedAt had before the last revocation. A closure from between them keeps its bound.
	EarlierRevokedAt Mark `cbor:"4,keyasint,omitempty"`
	EarlierIssuedAt  Mark `cbor:"5,keyasint,omitempty"`
}

// Update returns the permit after a command that leaves the feed allowing a lease or not.
func (p Permit) Update(isAllowed bool, log *CommitLog) Permit {
	switch {
	case isAllowed && p.State != Issued:
		p.State, p.IssuedAt = Issued, log.TakeMark()
	case !isAllowed && p.State == Issued:
		p.EarlierRevokedAt, p.EarlierIssuedAt = p.RevokedAt, p.IssuedAt
		p.State, p.RevokedAt = Revoked, log.RecordCommit()
	}
	return p
}

// AssumeLostLeases returns the permit after a loss of history, in which the member may have had a lease until lostAt.
func (p Permit) AssumeLostLeases(lostAt Mark) Permit {
	p.EarlierRevokedAt, p.EarlierIssuedAt = 0, 0
	if p.RevokedAt = lostAt; p.State == NeverIssued {
		p.State = Revoked
	}
	return p
}

// FindRevocation returns a commit that precedes no lease without the change at closedAt, if the permit shows one. The
// result 0 means that there is no such lease at all. The commit of closedAt itself always bounds those leases too.
func (p Permit) FindRevocation(closedAt Mark) (revokedAt Mark, isFound bool) {
	if closedAt < p.EarlierIssuedAt {
		return p.EarlierRevokedAt, true
	}
	if p.State == Issued && closedAt >= p.IssuedAt {
		return 0, false
	}
	return p.RevokedAt, true
}
