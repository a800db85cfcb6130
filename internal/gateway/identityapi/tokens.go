package identityapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// VerifyToken checks that text is a token of this fleet that has not expired. The caller must also call CheckRoot, and must not modify the result.
func (s *Service) VerifyToken(text string) (*token.Claims, error) {
	return s.verifier.Verify(text, time.Now())
}

// authenticateToken accepts a join token by its record, and any other by its signature.
func (s *Service) authenticateToken(text string) (*token.Claims, error) {
	claims, err := token.ParseUnverified(text)
	if err != nil {
		return nil, err
	}
	claims.Digest = token.ComputeDigest(text)
	if claims.IsJoinToken() {
		if !isTokenRecorded(claims, s.gateway.GetRosters()) {
			return nil, fmt.Errorf("join token %.100q is unknown to this fleet, or has expired", claims.Name)
		}
		claims.Generation = identity.MaxGeneration // It depends on no root.
		return claims, nil
	}
	trust := s.gateway.GetCredentials().GetTrust()
	for index := range slices.Backward(trust.Roots) {
		// Anyone can send an invalid token, so only a recorded one costs a check against each retired root.
		if index == int(trust.FirstAccepted)-1 && !isTokenRecorded(claims, s.gateway.GetRosters()) {
			return nil, fmt.Errorf("%w, or is from a retired root and was not recorded before", err)
		}
		if _, err = token.Verify(trust.Roots[index].PublicKey[:], text); err == nil {
			claims.Generation = identity.Generation(index)
			return claims, nil
		}
	}
	return nil, err
}

func isTokenRecorded(claims *token.Claims, rosters []*roster.Roster) bool {
	return slices.ContainsFunc(rosters, func(site *roster.Roster) bool { return site.FindToken(claims.Digest) >= 0 })
}

// CheckRoot refuses a token of a retired root, unless a ledger has recorded it. It starts to record one of a former root.
func (s *Service) CheckRoot(claims *token.Claims, rosters []*roster.Roster) error {
	trust := s.selectTrust(rosters)
	if claims.Generation >= trust.GetLatest() {
		return nil
	}
	if _, isKnown := s.recordedTokens.Load(claims.Digest); isKnown {
		return nil
	}
	switch {
	case isTokenRecorded(claims, rosters):
		s.recordedTokens.Store(claims.Digest, struct{}{})
	case claims.Generation < trust.FirstAccepted:
		return fmt.Errorf("token %q is signed by a retired root, and was not recorded before", claims.Name)
	default:
		if _, isPending := s.pendingRecords.LoadOrStore(claims.Digest, struct{}{}); !isPending {
			go s.recordFormerToken(claims)
		}
	}
	return nil
}

// recordFormerToken runs beside the request, which it must not delay. The token may have no further use, so it repeats
// the call until a roster has the record, or the token has ended.
func (s *Service) recordFormerToken(claims *token.Claims) {
	defer s.pendingRecords.Delete(claims.Digest)
	for hasWarned := false; ; {
		rosters := s.gateway.GetRosters()
		isRevoked := slices.ContainsFunc(rosters, func(site *roster.Roster) bool { return site.IsTokenRevoked(claims.ID) })
		if isRevoked || claims.CheckExpiry(time.Now()) != nil || isTokenRecorded(claims, rosters) || claims.Generation < s.selectTrust(rosters).FirstAccepted {
			return
		}
		request := &protocol.Request{Operation: buildRecordOperation(claims), Caller: claims.Name, TokenID: claims.ID}
		if _, err := s.callLedger(context.Background(), s.selectHomeSite(claims), request); err != nil && !hasWarned {
			hasWarned = true
			s.logger.Warn("cannot record a token of the former root yet, so it could end with that root", "token", claims.Name, "error", err)
		}
		select {
		case <-s.stopped:
			return
		case <-time.After(recordRetryInterval):
		}
	}
}

// selectHomeSite returns the site whose ledger records a token.
func (s *Service) selectHomeSite(claims *token.Claims) string {
	if len(claims.Sites) > 0 && !claims.AllowsSite(s.getOwnSiteName()) && s.findRoster(claims.Sites[0]) != nil {
		return claims.Sites[0]
	}
	return s.getOwnSiteName()
}

func buildRecordOperation(claims *token.Claims) *protocol.RecordToken {
	operation := &protocol.RecordToken{Token: buildRecord(claims)}
	if !claims.IsJoinToken() {
		operation.Generation = new(claims.Generation)
	}
	return operation
}

func buildRecord(claims *token.Claims) roster.Token {
	record := roster.Token{
		ID: claims.ID, Name: claims.Name, Digest: claims.Digest, NotAfter: claims.NotAfter, Sites: claims.Sites, Class: claims.Class, MaxUseCount: claims.Uses,
	}
	for _, action := range claims.Actions {
		record.Actions = append(record.Actions, string(action))
	}
	return record
}

func (s *Service) recordOwnToken(x Exchange) error {
	claims := x.GetClaims()
	for _, site := range claims.Sites {
		if err := x.AuthorizeSite(site); err != nil {
			return err
		}
	}
	if err := s.commitRecord(x, s.selectHomeSite(claims), claims); err != nil {
		return err
	}
	return x.WriteJSON(http.StatusOK, struct{}{})
}

// commitRecord also waits for the record to reach this gateway.
func (s *Service) commitRecord(x Exchange, site string, claims *token.Claims) error {
	isRecorded := func() bool { return isTokenRecorded(claims, s.gateway.GetRosters()) }
	if isRecorded() {
		return nil
	}
	_, err := x.CallLedger(site, buildRecordOperation(claims))
	if err == nil {
		waitUntil(x.GetRequest().Context(), surveyTimeout, isRecorded)
	}
	return err
}

func (s *Service) listTokens(x Exchange) error {
	caller, rosters := x.GetClaims(), s.gateway.GetRosters()
	list, isListed, isRevoked := client.TokenList{Tokens: []client.Token{}}, map[roster.TokenDigest]bool{}, collectRevokedIDs(rosters)
	for _, site := range rosters {
		for i := range site.Tokens {
			record := &site.Tokens[i]
			isCovered := len(caller.Sites) == 0 || len(record.Sites) > 0 && !slices.ContainsFunc(record.Sites, func(name string) bool { return !caller.AllowsSite(name) })
			if isCovered && !isListed[record.Digest] {
				isListed[record.Digest] = true
				list.Tokens = append(list.Tokens, describeToken(record, site, isRevoked[record.ID]))
			}
		}
	}
	slices.SortFunc(list.Tokens, func(a, b client.Token) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return x.WriteJSON(http.StatusOK, list)
}

func collectRevokedIDs(rosters []*roster.Roster) map[string]bool {
	isRevoked := map[string]bool{}
	for _, site := range rosters {
		for _, revoked := range slices.Concat(site.RevokedTokens, site.LostRevocations) {
			isRevoked[revoked.ID] = true
		}
	}
	return isRevoked
}

func describeToken(record *roster.Token, site *roster.Roster, isRevoked bool) client.Token {
	described := client.Token{
		ID: record.ID, Name: record.Name, Actions: record.Actions, Sites: record.Sites, State: "valid", Class: record.Class, MaxUses: record.MaxUseCount,
	}
	if record.NotAfter != 0 {
		described.ExpiresAt = time.Unix(record.NotAfter, 0).UTC()
	}
	for _, index := range record.Members {
		described.Members = append(described.Members, roster.GetMemberName(site.Site, site, index))
	}
	switch {
	case isRevoked:
		described.State = "revoked"
	case record.Class != "" && len(record.Members) >= record.MaxUseCount:
		described.State = "used"
	case record.NotAfter != 0 && record.NotAfter < time.Now().Unix():
		described.State = "expired"
	}
	return described
}

// FindRecord returns the record of the token with id and its site, or nil.
func FindRecord(id string, rosters []*roster.Roster) (record *roster.Token, site string) {
	for _, candidate := range rosters {
		if index := slices.IndexFunc(candidate.Tokens, func(record roster.Token) bool { return record.ID == id }); index >= 0 {
			return &candidate.Tokens[index], candidate.Site
		}
	}
	return nil, ""
}

// findFirstTokenExpiry returns when the first of the API tokens that own has recorded expires, or 0. It skips those that have expired,
// are revoked, have a successor of the same name and sites, or were made for less than tokenWarningPeriod.
func findFirstTokenExpiry(own *roster.Roster, rosters []*roster.Roster, now time.Time) (notAfter int64) {
	isRevoked := collectRevokedIDs(rosters)
	for i := range own.Tokens {
		record := &own.Tokens[i]
		isSuccessor := func(other roster.Token) bool {
			return other.Name == record.Name && other.Class == "" && slices.Equal(other.Sites, record.Sites) && !isRevoked[other.ID] &&
				(other.NotAfter == 0 || other.NotAfter > record.NotAfter)
		}
		if record.Class == "" && record.NotAfter >= now.Unix() && record.NotAfter-record.RecordedAt > int64(tokenWarningPeriod.Seconds()) &&
			!isRevoked[record.ID] && (notAfter == 0 || record.NotAfter < notAfter) &&
			!slices.ContainsFunc(rosters, func(site *roster.Roster) bool { return slices.ContainsFunc(site.Tokens, isSuccessor) }) {
			notAfter = record.NotAfter
		}
	}
	return notAfter
}
