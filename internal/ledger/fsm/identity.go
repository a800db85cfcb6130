package fsm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The site's issuer, its certificates and its tokens. journal/decisions/identity.md has the reasons.

func (s *State) applyIdentityChange(change protocol.IdentityChange, c *Command) Result {
	switch change := change.(type) {
	case *protocol.SetIssuer:
		return s.applySetIssuer(change, c)
	case *protocol.RecordToken:
		return s.applyRecordToken(change, c)
	case *protocol.Join:
		return s.applyJoin(change, c)
	case *protocol.InstallCertificates:
		return Result{Err: s.installCertificates(change.Certificates)}
	case *protocol.ReportCertificates:
		s.RecordCertificateUses(change.Uses)
		return Result{}
	default:
		return Result{Err: NewUnsupportedError()}
	}
}

func (s *State) applySetIssuer(change *protocol.SetIssuer, c *Command) Result {
	issuer, _ := change.DecodeIssuer() // It was validated.
	next := s.Own.GetRoster().CloneNextVersion()
	if first := s.Sites[0].Name; change.HasNewRoot && first != s.SiteName {
		return Result{Err: protocol.Errorf(protocol.Conflict, "issuer", "site %s must commit a new root first; repeat `kernwick authority rotate`", first)}
	}
	if previous := next.Issuer; previous != nil {
		if _, err := previous.Trust.SelectLater(&issuer.Trust); err != nil {
			return Result{Err: protocol.NewError(protocol.Conflict, "issuer", err)}
		} else if issuer.Trust.GetVersion() < previous.Trust.GetVersion() {
			return Result{Err: protocol.Errorf(protocol.Conflict, "issuer", "site %s has later roots than this issuer; use the current fleet directory", s.SiteName)}
		}
		for _, issued := range previous.Certificates {
			if s.isPendingRenewal(issued, issuer) {
				issuer.Certificates = append(issuer.Certificates, issued)
			}
		}
	}
	slices.SortStableFunc(issuer.Certificates, compareCertificateIndexes)
	next.Issuer = issuer
	return s.recordChange(c, s.installWithdrawal(next, true), audit.Event{Kind: audit.KindAuthority, Detail: describeIssuer(issuer)})
}

func describeIssuer(issuer *roster.Issuer) string {
	return fmt.Sprintf("issuer %x, accepted roots %d to %d", issuer.Delegations[0].PublicKey[:8], issuer.Trust.FirstAccepted, issuer.Trust.GetLatest())
}

func compareCertificateIndexes(a, b roster.IssuedCertificate) int {
	return cmp.Compare(a.Index, b.Index)
}

// isPendingRenewal reports whether issued is from the latest root of issuer, for a current leaf that has presented only earlier ones.
func (s *State) isPendingRenewal(issued roster.IssuedCertificate, issuer *roster.Issuer) bool {
	member := s.Own.GetRoster().GetMember(issued.Index)
	if member == nil || member.Removed || member.Role != identity.Leaf || issued.Validity.Generation != issuer.Trust.GetLatest() {
		return false
	}
	use := s.Members.States[issued.Index].Certificate
	return use == nil || issued.Validity.IsLaterThan(use.Validity)
}

func (s *State) installCertificates(offered []roster.IssuedCertificate) *protocol.Error {
	own := s.Own.GetRoster()
	if own.Issuer == nil {
		return s.newNoIssuerError()
	}
	var added []roster.IssuedCertificate
	var renewed memberset.Set
	for _, issued := range offered {
		known := own.Issuer.ListCertificates(issued.Index)
		if s.isPendingRenewal(issued, own.Issuer) && !renewed.Contains(issued.Index) && (len(known) == 0 || issued.Validity.IsLaterThan(known[0].Validity)) {
			added = append(added, issued)
			renewed.Add(issued.Index)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(own.Issuer.Certificates), func(issued roster.IssuedCertificate) bool {
		member := own.GetMember(issued.Index)
		isRelay := member != nil && member.Role != identity.Leaf
		return renewed.Contains(issued.Index) || !isRelay && !s.isPendingRenewal(issued, own.Issuer)
	})
	if len(added) == 0 && len(kept) == len(own.Issuer.Certificates) {
		return nil
	}
	next, issuer := own.CloneNextVersion(), *own.Issuer
	issuer.Certificates, next.Issuer = slices.Concat(kept, added), &issuer
	slices.SortStableFunc(issuer.Certificates, compareCertificateIndexes)
	err := s.growRoster(next)
	if err == nil && len(added) > 0 {
		s.RecordEvent(audit.Event{Kind: audit.KindCertificate, Members: renewed, Detail: "valid until " + identity.FormatExpiry(added[0].Validity.NotAfter)})
	}
	return err
}

func (s *State) newNoIssuerError() *protocol.Error {
	return protocol.Errorf(protocol.Conflict, "site", "site %[1]s has no issuer; run `kernwick authority delegate %[1]s`", s.SiteName)
}

func (s *State) isRecordExpired(token *roster.Token) bool {
	return s.IsTokenExpired(roster.RevokedToken{NotAfter: token.NotAfter})
}

func (s *State) applyRecordToken(change *protocol.RecordToken, c *Command) Result {
	own, token := s.Own.GetRoster(), change.Token
	if own.FindToken(token.Digest) >= 0 {
		return Result{}
	}
	// A gateway that has missed the retirement may still send this.
	if change.Generation != nil && *change.Generation < roster.FindFirstAccepted(s.ListRosters()) {
		return Result{Err: protocol.Errorf(protocol.Conflict, "name", "token %q is signed by the retired root %d, and was not recorded before", token.Name, *change.Generation)}
	}
	next := own.CloneNextVersion()
	// An API token of a retired root ends with its record, so a leader's wrong wall clock must not drop that from a table with room.
	isFull := len(own.Tokens) >= roster.MaxTokenCount
	next.Tokens = slices.DeleteFunc(slices.Clone(own.Tokens), func(known roster.Token) bool {
		return (isFull || known.Class != "") && s.isRecordExpired(&known) || isFull && s.CheckToken(known.ID) != nil
	})
	if len(next.Tokens) >= roster.MaxTokenCount {
		return Result{Err: protocol.Errorf(protocol.NoCapacity, "name", "token %q exceeds the limit of %d valid tokens of site %s; revoke some",
			token.Name, roster.MaxTokenCount, s.SiteName)}
	}
	token.RecordedAt, token.Members = max(s.Stamp.Wall.ToTime().Unix(), 0), nil
	next.Tokens = append(next.Tokens, token)
	if err := s.makeRoomForRevocations(next, token.ID, true); err != nil {
		return Result{Err: err}
	}
	detail := fmt.Sprintf("%s %s: %s", token.ID, token.Name, strings.Join(token.Actions, ","))
	if token.Class != "" {
		detail += fmt.Sprintf(", class %s, %d uses", token.Class, token.MaxUseCount)
	}
	return s.recordChange(c, s.growRoster(next), audit.Event{Kind: audit.KindToken, Detail: detail})
}

// revokeToken can use the reserve for a token that the site has recorded.
func (s *State) revokeToken(token roster.RevokedToken) *protocol.Error {
	if s.Own.GetRoster().IsTokenRevoked(token.ID) {
		return nil
	}
	next := s.Own.GetRoster().CloneNextVersion()
	keepsReserve := !slices.ContainsFunc(next.Tokens, func(record roster.Token) bool { return record.ID == token.ID })
	next.RevokedTokens = append(next.RevokedTokens, token)
	if err := s.makeRoomForRevocations(next, token.ID, keepsReserve); err != nil {
		return err
	}
	return s.installWithdrawal(next, keepsReserve)
}

// makeRoomForRevocations keeps every revocation while it can, since a gateway with a slow wall clock would accept an expired token.
// Only a full table drops those that have expired, other than that of id.
func (s *State) makeRoomForRevocations(next *roster.Roster, id string, keepsReserve bool) *protocol.Error {
	isFull := func() bool {
		reservedCount, _ := next.ComputeRevocationReserve()
		if !keepsReserve {
			reservedCount = 0
		}
		return len(next.RevokedTokens)+reservedCount > roster.MaxRevokedTokenCount
	}
	if isFull() {
		next.RevokedTokens = slices.DeleteFunc(next.RevokedTokens, func(token roster.RevokedToken) bool { return token.ID != id && s.IsTokenExpired(token) })
	}
	if isFull() {
		return protocol.Errorf(protocol.NoCapacity, "id", "token %q exceeds the limit of %d revoked and recorded tokens of site %s; use a gateway of another site",
			id, roster.MaxRevokedTokenCount, s.SiteName)
	}
	return nil
}

// installWithdrawal is growRoster for a change that withdraws trust, which has room beyond a full roster.
func (s *State) installWithdrawal(next *roster.Roster, keepsReserve bool) *protocol.Error {
	if err := protocol.CheckWithdrawalSize(next, keepsReserve); err != nil {
		return err
	}
	s.installRoster(next)
	return nil
}

// findJoinToken returns the index of the valid token of join in the own roster.
func (s *State) findJoinToken(join *protocol.Join) (int, *protocol.Error) {
	own := s.Own.GetRoster()
	index := own.FindToken(join.Token)
	switch {
	case own.Issuer == nil:
		return 0, s.newNoIssuerError()
	case index < 0 || own.Tokens[index].Class != join.Class:
		return 0, protocol.Errorf(protocol.Conflict, "token", "site %s has no such join token for class %s", s.SiteName, join.Class)
	case s.isRecordExpired(&own.Tokens[index]) || s.CheckToken(own.Tokens[index].ID) != nil:
		return 0, protocol.Errorf(protocol.Conflict, "token", "join token %q has expired or is revoked", own.Tokens[index].Name)
	}
	return index, nil
}

// applyJoin counts a use and adds the member in one roster version. The key identifies a repetition, whatever its call ID.
func (s *State) applyJoin(join *protocol.Join, c *Command) Result {
	tokenIndex, err := s.findJoinToken(join)
	if err != nil {
		return Result{Err: err}
	}
	own := s.Own.GetRoster()
	token := own.Tokens[tokenIndex]
	if known := slices.IndexFunc(own.Members, func(member roster.Member) bool { return member.PublicKey == join.PublicKey }); known >= 0 {
		if member := &own.Members[known]; member.Removed || member.Name != join.Name || !slices.Contains(token.Members, memberset.Index(known)) {
			return Result{Err: protocol.Errorf(protocol.Conflict, "public_key",
				"public_key is that of member %q of site %s, which is removed, or has joined under another name or token", member.Name, s.SiteName)}
		}
		s.RequestCertificate(memberset.Index(known))
		return Result{}
	}
	if len(token.Members) >= token.MaxUseCount {
		return Result{Err: protocol.Errorf(protocol.Conflict, "token", "join token %q is used up: it has admitted %d of %d devices",
			token.Name, len(token.Members), token.MaxUseCount)}
	}
	enrollment, index := join.ToEnroll(), memberset.Index(len(own.Members))
	if _, err := s.SelectNewMembers(&protocol.EnrollBatch{Members: []protocol.Enroll{*enrollment}}); err != nil {
		return Result{Err: err}
	}
	next := own.CloneNextVersion()
	token.Members, next.Tokens = append(slices.Clone(token.Members), index), slices.Clone(own.Tokens)
	next.Tokens[tokenIndex] = token
	next.Members = append(next.Members, enrollment.ToMember())
	next.Members[index].AwaitsApproval = true
	if err := s.addMembers(next, []*protocol.Enroll{enrollment}, c.Request); err != nil {
		return Result{Err: err}
	}
	s.RequestCertificate(index)
	s.ParkUntilApproval(index, token.Name)
	return s.recordMemberChange(c, nil, join.Name, audit.Event{Kind: audit.KindEnroll, State: "joined", Detail: join.Class})
}

// applyApproval changes nothing for a member that awaits no approval.
func (s *State) applyApproval(name string, c *Command) Result {
	index, err := s.FindLiveMember(name)
	if own := s.Own.GetRoster(); err == nil && own.Members[index].AwaitsApproval {
		next := own.CloneNextVersion()
		next.Members[index].AwaitsApproval = false
		s.installRoster(next)
	}
	return s.recordMemberChange(c, err, name, audit.Event{Kind: audit.KindPark, State: "approved"})
}
