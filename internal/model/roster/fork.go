package roster

import (
	"encoding/binary"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// A ledger that has lost history assigns versions and indexes again, so two rosters
// of one site need not descend from each other. See journal/bug-review-1-forked-rosters.md.

// GetFingerprint returns 32 bits of the member's key, which tell two members with one index apart.
func (m *Member) GetFingerprint() uint32 { return binary.LittleEndian.Uint32(m.PublicKey[:]) }

// HasMember reports whether r has the key of member at index.
func (r *Roster) HasMember(index memberset.Index, member *Member) bool {
	return int(index) < len(r.Members) && r.Members[index].PublicKey == member.PublicKey
}

// SelectReplaced returns the named members of r whose index other lacks, or assigns to another key.
func (r *Roster) SelectReplaced(other *Roster) (replaced memberset.Set) {
	for i := range r.Members {
		if member := &r.Members[i]; member.Name != "" && !other.HasMember(memberset.Index(i), member) {
			replaced.Add(memberset.Index(i))
		}
	}
	return replaced
}

// IsRemovedIn reports whether lost has removed the member of r with index. A voter of r is
// exempt unless lost is newer, because a recovery may have continued with that voter alone.
func (r *Roster) IsRemovedIn(lost *Roster, index memberset.Index) bool {
	return lost.HasMember(index, &r.Members[index]) && lost.Members[index].Removed &&
		(lost.Version > r.Version || !slices.Contains(r.Voters, Voter{Site: r.Site, Index: index}))
}

// MergeLost returns the next version of r with the removals, revocations, zones and further indexes of lost.
// Each index of r keeps its member. If lost is an earlier version of r, isChanged is false.
func (r *Roster) MergeLost(lost *Roster) (merged *Roster, isChanged bool) {
	merged = r.CloneNextVersion()
	merged.FormerStopTime, isChanged = max(r.FormerStopTime, lost.FormerStopTime), lost.FormerStopTime > r.FormerStopTime
	liveNames := map[string]bool{}
	for i := range merged.Members {
		if member := &merged.Members[i]; !member.Removed && r.IsRemovedIn(lost, memberset.Index(i)) {
			member.Removed, isChanged = true, true
		} else if !member.Removed {
			liveNames[member.Name] = true
		}
	}
	for _, member := range lost.Members[min(len(r.Members), len(lost.Members)):] {
		if liveNames[member.Name] {
			member = Member{Removed: true} // The last member with a name owns it.
		}
		merged.Members = append(merged.Members, member)
	}
	merged.Zones = appendMissing(merged.Zones, lost.Zones, MaxZoneCount, func(zone string) string { return zone })
	merged.RevokedTokens = appendMissing(merged.RevokedTokens, lost.RevokedTokens, MaxRevokedTokenCount,
		func(token RevokedToken) string { return token.ID })
	return merged, isChanged || len(merged.Members) > len(r.Members) || len(merged.Zones) > len(r.Zones) || len(merged.RevokedTokens) > len(r.RevokedTokens)
}

// appendMissing appends the candidates whose key list lacks, up to a length of limit.
func appendMissing[T any](list, candidates []T, limit int, getKey func(T) string) []T {
	isListed := make(map[string]bool, len(list))
	for _, element := range list {
		isListed[getKey(element)] = true
	}
	for _, candidate := range candidates {
		if !isListed[getKey(candidate)] && len(list) < limit {
			list = append(list, candidate)
		}
	}
	return list
}

// IsEqual reports whether both rosters have the same encoding.
func (r *Roster) IsEqual(other *Roster) bool {
	return r == other || r.Version == other.Version && slices.Equal(r.Append(nil), other.Append(nil))
}

// Supersedes reports whether other equals r, or has an earlier version, no edit that r lacks, and nothing that MergeLost would add.
func (r *Roster) Supersedes(other *Roster) bool {
	if r.Version <= other.Version {
		return r.IsEqual(other)
	}
	_, isChanged := r.MergeLost(other)
	return !isChanged && !r.LacksEditsOf(other)
}
