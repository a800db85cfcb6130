package inbox

import (
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// maxClosedZoneCount is twice the number of zones that a site can declare.
const maxClosedZoneCount = 8192

// closedZones has every zone that a state has closed. Unlike the latest state, it rarely needs a write.
type closedZones struct {
	// names is sorted.
	names  []string
	record *store.Record
}

// addZones precedes the record of the state with closed, so the sync before its receipt covers both.
func (c *closedZones) addZones(log *store.Log, closed []string) {
	if !slices.ContainsFunc(closed, func(name string) bool {
		_, isKnown := slices.BinarySearch(c.names, name)
		return !isKnown
	}) {
		return
	}
	if len(c.names) > maxClosedZoneCount {
		c.names = nil
	}
	c.names = slices.Concat(c.names, closed)
	slices.Sort(c.names)
	c.names = slices.Compact(c.names)
	superseded := c.record
	c.record = log.Append(kindClosedZones, []byte(strings.Join(c.names, ",")))
	releaseRecords(log, superseded)
}

// recoverClosedZones takes each stored zone for closed, until a state shows that the ledger knows better.
func (r *recovery) recoverClosedZones(record *store.Record, body []byte) (isUsed bool, err error) {
	stored := &r.zones.everClosed
	if stored.record != nil {
		r.superseded = append(r.superseded, stored.record)
	}
	stored.names, stored.record = strings.Split(string(body), ","), record
	r.zones.lastClosed = stored.names
	return true, nil
}
