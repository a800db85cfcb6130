package ledger

import "slices"

// TokenParameter is the Error.Parameter of a request whose token is revoked.
const TokenParameter = "Authorization"

// checkToken covers a gateway whose rosters are outdated. The code is Unavailable, because an earlier attempt of a mutation may have committed.
func (s *siteTable) checkToken(id string) *Error {
	if id == "" || !slices.ContainsFunc(s.sites, func(known *site) bool { return known.getRoster().IsTokenRevoked(id) }) {
		return nil
	}
	return errorf(Unavailable, TokenParameter, "the token with ID %s is revoked", id)
}
