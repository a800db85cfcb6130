package ledger

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/offline"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

func TestRostersAreReadFromAStoredSnapshot(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	follower := c.nodes[(slices.Index(c.nodes, c.waitForLeader())+1)%3]
	follower.cutPower()
	// An enrollment is no roster in the log, so the follower can only have that member in the roster of a snapshot.
	c.mustCall(&protocol.Request{Operation: &protocol.Enroll{Name: "s00-new", Class: "scanner"}})
	payload := bytes.Repeat([]byte{1}, protocol.MaxInlinePayload)
	for range 800 {
		c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("class=robot", func(p *protocol.Publish) {
			p.Payload, p.Size, p.Digest = payload, protocol.MaxInlinePayload, message.ComputeDigest(payload)
		})})
	}
	c.runFor(15 * time.Second)
	follower.startReplica()
	c.runFor(5 * time.Second)
	follower.cutPower()

	dataDirectory := store.NewMemFS()
	names, err := follower.disk.List()
	ledgertest.ExpectEqual(t, "error of List", nil, err)
	for _, name := range names {
		storetest.WriteFile(t, voterrecord.SelectFiles(dataDirectory, "s00"), name, storetest.ReadFile(t, follower.disk, name))
	}
	rosters, err := offline.ReadStoredRosters(dataDirectory)
	ledgertest.ExpectEqual(t, "error of ReadStoredRosters", nil, err)
	home, _ := roster.FindMember("s00-new", rosters)
	ledgertest.ExpectEqual(t, "the enrolled member is found", true, home != nil)
	ledgertest.ExpectEqual(t, "the other site is found", true, roster.FindSite("s01", rosters) != nil)
}
