package fsm

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// buildIssuers returns the operations that delegate to site under the first root, add a second root, and retire the first.
func buildIssuers(site string) (delegation, rotation, retirement *protocol.SetIssuer) {
	firstKey, secondKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	encodeIssuer := func(trust identity.Trust) *protocol.SetIssuer {
		issuer := roster.Issuer{Trust: trust, Delegations: []identity.Delegation{{Site: site, Generation: trust.GetLatest()}}}
		return &protocol.SetIssuer{Encoded: issuer.Append(nil)}
	}
	first := identity.NewTrust(firstKey.Public().(ed25519.PublicKey))
	rotated := first.AddRoot(firstKey, identity.GetSigningKey(secondKey))
	return encodeIssuer(first), encodeIssuer(rotated), encodeIssuer(rotated.RetireFormerRoots(secondKey))
}

func formatTokenID(number int) string { return fmt.Sprintf("%026d", number) }

func TestLedgerRecordsNoTokenOfARetiredRoot(t *testing.T) {
	f := newFixture(t)
	_, rotation, retirement := buildIssuers(f.SiteName)
	buildRecord := func(digest byte, generation identity.Generation) *protocol.RecordToken {
		return &protocol.RecordToken{Token: roster.Token{Name: "door", Digest: roster.TokenDigest{digest}}, Generation: &generation}
	}
	f.expectResult(rotation, "")
	f.expectResult(buildRecord(1, 0), "")
	f.expectResult(retirement, "")
	f.expectResult(buildRecord(1, 0), "")
	f.expectResult(buildRecord(2, 0), "retired root 0")
	f.expectResult(buildRecord(3, 1), "")
}

func TestOnlyTheFirstSiteCommitsANewRoot(t *testing.T) {
	f := newFixture(t)
	_, rotation, _ := buildIssuers(f.SiteName)
	f.importRoster(&roster.Roster{Site: "0-added", Version: roster.GenesisVersion})
	f.expectResult(&protocol.SetIssuer{Encoded: rotation.Encoded, HasNewRoot: true}, "site 0-added must commit")
	f.expectResult(rotation, "")
}

func TestFullRosterStillWithdrawsTrust(t *testing.T) {
	f := newFixture(t)
	const recordCount = 100
	for number := range recordCount {
		f.expectResult(&protocol.RecordToken{Token: roster.Token{ID: formatTokenID(number), Name: "door", Digest: roster.TokenDigest{byte(number)}}}, "")
	}
	full := f.Own.GetRoster().CloneNextVersion()
	for batchLength := 4096; batchLength > 0; {
		larger := *full
		larger.Members = slices.Concat(full.Members, slices.Repeat([]roster.Member{{Removed: true, Class: strings.Repeat("c", 60)}}, batchLength))
		if protocol.CheckRosterSize(&larger) == nil {
			full = &larger
		} else {
			batchLength /= 2
		}
	}
	f.installRoster(full)
	_, rotation, retirement := buildIssuers(f.SiteName)
	f.expectResult(rotation, "")
	f.expectResult(retirement, "")
	f.expectResult(&protocol.RevokeToken{ID: "unrecorded"}, "")

	// Revocations of unrecorded tokens take all the room that they can.
	full = f.Own.GetRoster().CloneNextVersion()
	for number := 0; protocol.CheckWithdrawalSize(full, true) == nil; number++ {
		full.RevokedTokens = append(full.RevokedTokens, roster.RevokedToken{ID: fmt.Sprintf("%0127d", number)})
	}
	full.RevokedTokens = full.RevokedTokens[:len(full.RevokedTokens)-1]
	f.installRoster(full)
	f.expectResult(&protocol.RevokeToken{ID: strings.Repeat("u", roster.MaxTokenIDLength)}, "would have")
	for number := range recordCount {
		f.expectResult(&protocol.RevokeToken{ID: formatTokenID(number), NotAfter: 1 << 62}, "")
	}
}

func TestFullTableOfRevocationsHasRoomForEachRecordedToken(t *testing.T) {
	f := newJoinFixture(t)
	full := f.Own.GetRoster().CloneNextVersion()
	for number := range roster.MaxRevokedTokenCount - 1 {
		full.RevokedTokens = append(full.RevokedTokens, roster.RevokedToken{ID: formatTokenID(number)})
	}
	f.installRoster(full)
	f.expectResult(&protocol.RevokeToken{ID: "unrecorded"}, "exceeds the limit")
	f.expectResult(&protocol.RecordToken{Token: roster.Token{ID: "second", Name: "door", Digest: roster.TokenDigest{2}}}, "exceeds the limit")
	f.expectResult(&protocol.RevokeToken{ID: full.Tokens[0].ID}, "")
}

func TestRetirementAndJoinOfALostHistoryHold(t *testing.T) {
	newBackedUpSite := func() *fixture {
		f := newFixture(t)
		delegation, _, _ := buildIssuers(f.SiteName)
		f.expectResult(delegation, "")
		f.expectResult(&protocol.RecordToken{Token: roster.Token{ID: "ID", Name: "dock", Digest: roster.TokenDigest{1}, Class: "robot", MaxUseCount: 1}}, "")
		return f
	}
	lost := newBackedUpSite()
	_, rotation, retirement := buildIssuers(lost.SiteName)
	for _, operation := range []protocol.Operation{newJoin("r1", 1), rotation, retirement} {
		lost.expectResult(operation, "")
	}
	for name, isInCharter := range map[string]bool{"a voter of the restore knows them": true, "a gateway returns after the restore": false} {
		t.Run(name, func(t *testing.T) {
			f, removals := newBackedUpSite(), lost.Own.GetRoster().ListRemovals()
			founded := charter.Charter{
				History: history.Identity{Number: 2, ID: 1}, Kind: charter.Restore, Roster: f.Own.GetRoster(), Voters: []charter.Voter{{Member: roster.Voter{Site: f.SiteName}}},
			}
			if isInCharter {
				founded.Removals = roster.Removals{}.Union(removals)
			}
			f.ApplyCharter(founded, history.Position{})
			f.ApplyCommand(&Command{Epoch: f.Epoch + 1})
			if !isInCharter {
				f.expectResult(&protocol.RestoreRemovals{Removals: f.Own.GetRoster().SelectRevived(removals)}, "")
			}
			ledgertest.ExpectEqual(t, "first accepted root", identity.Generation(1), f.Own.GetRoster().Issuer.Trust.FirstAccepted)
			ledgertest.ExpectEqual(t, "undone changes", 0, f.Own.GetRoster().SelectRevived(removals).Len())
			f.expectResult(newJoin("r2", 2), "used up")
		})
	}
}

func TestJoinedMemberNeedsAnApprovalOnceItsClassIsARobotClass(t *testing.T) {
	f := newJoinFixture(t)
	f.expectResult(&protocol.RecordToken{Token: roster.Token{ID: "lifts", Name: "dock", Digest: roster.TokenDigest{2}, Class: "forklift", MaxUseCount: 1}}, "")
	f.expectResult(&protocol.Join{Token: roster.TokenDigest{2}, Name: "f1", Class: "forklift", PublicKey: identity.PublicKey{0xee}}, "")
	index, _ := f.Own.Index.FindLatest("f1")
	f.applyLockEvent(index, keylock.Event{Kind: keylock.RegisterFirst, Start: ledgertest.FirstStart}, 0)
	isUnapproved := func() bool { return f.Own.Feed.Base.Leases.GetTerms(index).Blocks&feed.Unapproved != 0 }
	ledgertest.ExpectEqual(t, "unapproved before the change", false, isUnapproved())
	settings := *f.GetSettings()
	settings.RobotClasses = slices.Concat([]string{"forklift"}, settings.RobotClasses)
	f.expectResult(&protocol.SetSettings{Settings: settings}, "")
	ledgertest.ExpectEqual(t, "unapproved as a robot", true, isUnapproved())
	f.expectResult(&protocol.Unpark{Name: "f1", IsApproval: true}, "")
	ledgertest.ExpectEqual(t, "unapproved after the approval", false, isUnapproved())
}
