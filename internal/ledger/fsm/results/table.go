// Package results holds the failures that applications have reported for the messages of one ledger.
//
// Invariants:
//   - A member has at most one result for each message: the first that was committed. It stays until the message is purged.
//   - The members of a Record are targets of its message in its site, and those of its groups are disjoint.
//   - A stored Record and its sets are immutable, so a snapshot copies only the references.
package results

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const (
	// MaxBytes bounds the table. From half of it on, new details are omitted.
	MaxBytes = 16 << 20
	// MaxSenderBytes does the same for the part of one sender.
	MaxSenderBytes = MaxBytes / 2
	// A sender with less than smallSenderBytes may use reserveBytes beyond MaxBytes, so that full senders block no other.
	smallSenderBytes, reserveBytes = 64 << 10, MaxBytes / 4
	// overheadBytes approximates the memory of a Record or a Group without its texts and members.
	overheadBytes = 96
)

// Group has the members that have reported one result.
type Group struct {
	protocol.PeerResult
	Members memberset.Set `cbor:"4,keyasint"`
}

// Record has the results of the targets of one message in one site.
type Record struct {
	ID     message.ID `cbor:"1,keyasint"`
	Site   string     `cbor:"2,keyasint"`
	Groups []Group    `cbor:"3,keyasint"`
}

func (r *Record) countBytes() int {
	total := overheadBytes
	for i := range r.Groups {
		total += overheadBytes + len(r.Groups[i].Code) + len(r.Groups[i].Detail) + 8*len(r.Groups[i].Members)
	}
	return total
}

// SelectFailed returns the members that have a result. r may be nil.
func (r *Record) SelectFailed() (members memberset.Set) {
	if r != nil {
		for i := range r.Groups {
			members.AddAll(r.Groups[i].Members)
		}
	}
	return members
}

// FindResult returns nil if r is nil or member has no result.
func (r *Record) FindResult(member memberset.Index) *protocol.PeerResult {
	if r != nil {
		for i := range r.Groups {
			if r.Groups[i].Members.Contains(member) {
				return &r.Groups[i].PeerResult
			}
		}
	}
	return nil
}

// Table has the records of the messages that are not purged. The zero value is empty.
type Table struct {
	// records has the sites of a message in no order.
	records     map[message.ID][]*Record
	senderBytes map[message.Sender]int
	totalBytes  int
}

// Find returns nil if no target in site has a result for the message id.
func (t *Table) Find(id message.ID, site string) *Record {
	for _, record := range t.records[id] {
		if record.Site == site {
			return record
		}
	}
	return nil
}

// GetFailed returns the targets in site that have a result for the message id.
func (t *Table) GetFailed(id message.ID, site string) memberset.Set {
	return t.Find(id, site).SelectFailed()
}

// CountFailed returns the number of targets, in all sites, that have a result for the message id.
func (t *Table) CountFailed(id message.ID) (count int) {
	for _, record := range t.records[id] {
		for i := range record.Groups {
			count += record.Groups[i].Members.Len()
		}
	}
	return count
}

// CheckCapacity fails while no batch for sender may be added. One batch can exceed the bound.
func (t *Table) CheckCapacity(sender message.Sender) *protocol.Error {
	if used := t.senderBytes[sender]; t.totalBytes < MaxBytes && used < MaxSenderBytes || t.totalBytes < MaxBytes+reserveBytes && used < smallSenderBytes {
		return nil
	}
	return protocol.Errorf(protocol.NoCapacity, "sender", "results take %d bytes of %d for sender %s, and %d of %d for its site, until their messages are purged",
		t.senderBytes[sender], MaxSenderBytes, sender, t.totalBytes, MaxBytes)
}

// AddResult gives result to those of members, which are targets in site, that have none yet. It returns those.
func (t *Table) AddResult(site string, result *receipt.Result, members memberset.Set) (added memberset.Set) {
	updated := &Record{ID: result.ID, Site: site}
	if previous := t.Find(result.ID, site); previous != nil {
		members, updated.Groups = members.Difference(previous.SelectFailed()), slices.Clone(previous.Groups)
	}
	if members.IsEmpty() {
		return nil
	}
	stored := protocol.PeerResult{Code: result.Code, Detail: result.Detail}
	isStored := func(group Group) bool { return group.PeerResult == stored }
	hasRoomForDetail := t.totalBytes < MaxBytes/2 && t.senderBytes[result.ID.Sender] < MaxSenderBytes/2
	if stored.Detail != "" && !hasRoomForDetail && !slices.ContainsFunc(updated.Groups, isStored) {
		stored.Detail, stored.IsDetailOmitted = "", true
	}
	if index := slices.IndexFunc(updated.Groups, isStored); index >= 0 {
		updated.Groups[index].Members = updated.Groups[index].Members.Union(members)
	} else {
		updated.Groups = append(updated.Groups, Group{PeerResult: stored, Members: members.Clone()})
	}
	t.PutRecord(updated)
	return members
}

// PutRecord replaces the record of the same message and site.
func (t *Table) PutRecord(record *Record) {
	if t.records == nil {
		t.records, t.senderBytes = map[message.ID][]*Record{}, map[message.Sender]int{}
	}
	records := t.records[record.ID]
	if index := slices.IndexFunc(records, func(known *Record) bool { return known.Site == record.Site }); index >= 0 {
		t.addBytes(record.ID.Sender, -records[index].countBytes())
		records[index] = record
	} else {
		t.records[record.ID] = append(records, record)
	}
	t.addBytes(record.ID.Sender, record.countBytes())
}

func (t *Table) addBytes(sender message.Sender, count int) {
	t.totalBytes += count
	if t.senderBytes[sender] += count; t.senderBytes[sender] == 0 {
		delete(t.senderBytes, sender)
	}
}

// Forget follows the purge of the message id.
func (t *Table) Forget(id message.ID) {
	for _, record := range t.records[id] {
		t.addBytes(id.Sender, -record.countBytes())
	}
	delete(t.records, id)
}

// CountBytes returns what counts toward MaxBytes.
func (t *Table) CountBytes() int { return t.totalBytes }

// ListRecords returns the records by sender, serial and site.
func (t *Table) ListRecords() []*Record {
	records := slices.Concat(slices.Collect(maps.Values(t.records))...)
	slices.SortFunc(records, func(a, b *Record) int {
		return cmp.Or(cmp.Compare(a.ID.Sender, b.ID.Sender), a.ID.Serial.Compare(b.ID.Serial), cmp.Compare(a.Site, b.Site))
	})
	return records
}

// ExportResults returns the results of the targets in site for the message id.
func (t *Table) ExportResults(id message.ID, site string) (exported []export.Result) {
	if record := t.Find(id, site); record != nil {
		for _, group := range record.Groups {
			exported = append(exported, export.Result{Code: group.Code, Detail: group.Detail, IsDetailOmitted: group.IsDetailOmitted, Members: group.Members})
		}
	}
	return exported
}

// ImportResults is the inverse of ExportResults.
func (t *Table) ImportResults(id message.ID, site string, exported []export.Result) {
	record := &Record{ID: id, Site: site}
	for _, result := range exported {
		stored := protocol.PeerResult{Code: result.Code, Detail: result.Detail, IsDetailOmitted: result.IsDetailOmitted}
		record.Groups = append(record.Groups, Group{PeerResult: stored, Members: result.Members})
	}
	if len(record.Groups) > 0 {
		t.PutRecord(record)
	}
}
