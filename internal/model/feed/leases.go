package feed

import (
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A lease is a peer age that a relay reports to a device. The site's own feed says who may get one. A relay learns
// an age only together with every record that was committed before it, so each lease that a LeaseChange forbids
// has an age from before that commit, however long the record is delayed. And a relay gives a robot only
// ages from after the commit of its present terms, so a lease that follows a block proves every change during the block.
// See journal/decisions/key-lock.md and permits.md.

// LeaseBlocks is a set of independent reasons for which no start gets a lease. They apply to a site or to one
// member, and are apart from the holder so that a block can end without a new wait for the key.
type LeaseBlocks uint8

const (
	// Held means that the site's ledger is held or halted.
	Held LeaseBlocks = 1 << iota
	// Suspended means that the ledger has not heard the robot for longer than its last lease was valid.
	Suspended
	// Parked means that the robot must stand still although it is heard: it is parked or immobilized, or lacks a closure.
	Parked
	// Unapproved means that the robot has joined with a token, and that no administrator has approved it.
	Unapproved

	allLeaseBlocks = Held | Suspended | Parked | Unapproved
)

// LeaseTerms says which start of one member may get a lease. The zero value permits none.
type LeaseTerms struct {
	// Holder is the start that holds the member's key, or 0.
	Holder receipt.Incarnation
	Blocks LeaseBlocks
	// AdmitsUnnamedStart extends Holder's lease to a link that has not named its start. Wire format v1 does that only
	// with a claim, and only robots always have one. It is never set for a member that can block a zone.
	AdmitsUnnamedStart bool
	// IsZonesOnly means that a lease proves only the messages about the site's zones, and no other safety message.
	IsZonesOnly bool
}

// LeaseChange replaces the terms of Member. If IsSiteWide, it replaces the site's blocks with Terms.Blocks instead.
type LeaseChange struct {
	IsSiteWide bool
	Member     memberset.Index
	Terms      LeaseTerms
}

// LeaseTable is the result of all LeaseChange records through a position. It is a part of the Base, so neither
// a purge nor a reset loses one. The zero value permits no lease.
type LeaseTable struct {
	// through can exceed the head of a copy that is still loading.
	through    Position
	siteBlocks LeaseBlocks
	members    []LeaseTerms
}

// GetSiteBlocks returns the blocks that apply to every member.
func (t *LeaseTable) GetSiteBlocks() LeaseBlocks { return t.siteBlocks }

// GetTerms returns the terms of member, without the site's blocks.
func (t *LeaseTable) GetTerms(member memberset.Index) LeaseTerms {
	if int(member) < len(t.members) {
		return t.members[member]
	}
	return LeaseTerms{}
}

// PermitsLease reports whether start of member may get a lease. start is 0 if the device has not named it.
func (t *LeaseTable) PermitsLease(member memberset.Index, start receipt.Incarnation) bool {
	terms := t.GetTerms(member)
	isHolder := start == terms.Holder || start == 0 && terms.AdmitsUnnamedStart
	return terms.Holder != 0 && isHolder && t.siteBlocks|terms.Blocks == 0
}

// applyChange ignores a change that the table already includes.
func (t *LeaseTable) applyChange(position Position, change *LeaseChange) {
	if position <= t.through {
		return
	}
	t.through = position
	if change.IsSiteWide {
		t.siteBlocks = change.Terms.Blocks
		return
	}
	if missingCount := int(change.Member) + 1 - len(t.members); missingCount > 0 {
		t.members = append(t.members, make([]LeaseTerms, missingCount)...)
	}
	t.members[change.Member] = change.Terms
}

func (t LeaseTable) clone() LeaseTable {
	t.members = slices.Clone(t.members)
	return t
}

func (t *LeaseTable) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(codec.AppendUint(buffer, t.through), byte(t.siteBlocks)), len(t.members))
	for _, terms := range t.members {
		buffer = terms.appendTo(buffer)
	}
	return buffer
}

func readLeaseTable(reader *codec.Reader) LeaseTable {
	table := LeaseTable{through: Position(reader.Uint()), siteBlocks: readLeaseBlocks(reader)}
	for count := reader.Bounded(uint64(memberset.MaxIndex) + 1); count > 0 && reader.Err() == nil; count-- {
		table.members = append(table.members, readLeaseTerms(reader))
	}
	return table
}

func (t LeaseTerms) appendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint(buffer, t.Holder), byte(t.Blocks))
	return codec.AppendBool(codec.AppendBool(buffer, t.AdmitsUnnamedStart), t.IsZonesOnly)
}

func readLeaseTerms(reader *codec.Reader) LeaseTerms {
	return LeaseTerms{
		Holder: receipt.Incarnation(reader.Uint32()), Blocks: readLeaseBlocks(reader), AdmitsUnnamedStart: reader.Bool(), IsZonesOnly: reader.Bool(),
	}
}

func readLeaseBlocks(reader *codec.Reader) LeaseBlocks {
	return LeaseBlocks(reader.Bounded(uint64(allLeaseBlocks)))
}

func (c *LeaseChange) appendTo(buffer []byte) []byte {
	return c.Terms.appendTo(codec.AppendUint(codec.AppendBool(buffer, c.IsSiteWide), uint64(c.Member)))
}

func readLeaseChange(reader *codec.Reader) *LeaseChange {
	return &LeaseChange{
		IsSiteWide: reader.Bool(), Member: memberset.Index(reader.Bounded(uint64(memberset.MaxIndex))), Terms: readLeaseTerms(reader),
	}
}
