package ledger

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/model/roster"
)

// The first two releases compute different nonces for one call. See journal/bug-batch10-4-first-release-nonces.md.

// firstNonceFields is nonceFields for the first release.
type firstNonceFields struct {
	Caller string `cbor:"2,keyasint,omitempty"`
}

// SetNonces identifies r as the call callID to the ledger of siteName. rosters are the gateway's, and may be outdated.
func (r *Request) SetNonces(callID, siteName string, rosters []*roster.Roster) {
	switch r.Operation.(type) {
	case *Publish, *SetPositions, *Expire, *Immobilize, *SetLabels, *Enroll, *Remove, *DeclareZones, *SetVoters, *AddSite, *RevokeToken:
	default:
		r.Nonce = ComputeNonce(callID, r)
		return
	}
	operation := encodeHashedOperation(r)
	r.Nonce = hashCall(callID, encodeCBOR(&nonceFields{Caller: r.Caller}), operation)
	r.AlternateNonce = hashCall(callID, encodeCBOR(&firstNonceFields{Caller: r.Caller}), operation)
	if site := roster.FindSite(siteName, rosters); site != nil && site.Settings.IsZero() { // Its voters compare only Nonce.
		r.Nonce, r.AlternateNonce = r.AlternateNonce, r.Nonce
	}
}

type nonceAlias struct {
	_                     struct{} `cbor:",toarray"`
	AlternateNonce, Nonce uint64
}

// nonceAliasTable has the last maxNonceCount aliases, the oldest first.
type nonceAliasTable struct {
	queue []nonceAlias
	// nonces is by AlternateNonce.
	nonces map[uint64]uint64
}

// nonceAliasTables keeps the frequent operations from evicting the aliases of any other.
type nonceAliasTables struct{ publishes, positions, others nonceAliasTable }

func (t *nonceAliasTables) selectTable(operation Operation) *nonceAliasTable {
	switch operation.(type) {
	case *Publish:
		return &t.publishes
	case *SetPositions:
		return &t.positions
	}
	return &t.others
}

// findNonce returns 0 if alternateNonce has no alias. A cancellation shares its nonces with a call of any operation.
func (t *nonceAliasTables) findNonce(alternateNonce uint64) uint64 {
	return cmp.Or(t.publishes.nonces[alternateNonce], t.positions.nonces[alternateNonce], t.others.nonces[alternateNonce])
}

func (t *nonceAliasTable) addAliases(aliases []nonceAlias) {
	for _, alias := range aliases {
		t.addAlias(alias)
	}
}

func (t *nonceAliasTable) addAlias(alias nonceAlias) {
	if _, isKnown := t.nonces[alias.AlternateNonce]; isKnown || alias.AlternateNonce == 0 {
		return
	}
	if t.nonces == nil {
		t.nonces = map[uint64]uint64{}
	}
	if len(t.queue) == maxNonceCount {
		delete(t.nonces, t.queue[0].AlternateNonce)
		t.queue = t.queue[1:]
	}
	t.queue, t.nonces[alias.AlternateNonce] = append(t.queue, alias), alias.Nonce
}

// resolveNonce returns c, or a copy with the nonce under which the ledger has an earlier copy of its request.
func (s *state) resolveNonce(c *command) *command {
	if c.Request == nil || !s.hasRevisedRules() {
		return c
	}
	request, otherNonce := c.Request, c.Request.AlternateNonce
	if otherNonce == 0 {
		otherNonce = s.nonceAliases.findNonce(request.Nonce)
	}
	if otherNonce == 0 {
		return c
	}
	if s.rankNonce(request, otherNonce) > s.rankNonce(request, request.Nonce) {
		resolved := *c
		resolved.Request = new(*request)
		resolved.Request.Nonce, resolved.Request.AlternateNonce = otherNonce, request.Nonce
		c = &resolved
	}
	if request.AlternateNonce != 0 {
		s.nonceAliases.selectTable(request.Operation).addAlias(nonceAlias{AlternateNonce: c.Request.AlternateNonce, Nonce: c.Request.Nonce})
	}
	return c
}

// rankNonce is 2 if request has a message under nonce, 1 if it has a result, and otherwise 0.
// The message ranks higher, because a later cancellation may have its result under the other nonce.
func (s *state) rankNonce(request *Request, nonce uint64) int {
	if publish := request.AsPublish(); publish != nil && publish.IdempotencyKey == "" && s.findKey(computeKey(&Request{Nonce: nonce, Operation: publish})) != nil {
		return 2
	}
	if _, isKnown := s.nonces.findResult(nonce); isKnown {
		return 1
	}
	return 0
}

// mayBeReplay is true if the publish in request has a message under a nonce that resolveNonce considers, and almost never otherwise.
func (s *state) mayBeReplay(request *Request) bool {
	if s.mayHaveKey(computeKey(request)) {
		return true
	}
	otherNonce := cmp.Or(request.AlternateNonce, s.nonceAliases.findNonce(request.Nonce))
	return otherNonce != 0 && s.hasRevisedRules() && request.AsPublish().IdempotencyKey == "" &&
		s.mayHaveKey(computeKey(&Request{Nonce: otherNonce, Operation: request.Operation}))
}
