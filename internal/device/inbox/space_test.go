package inbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

const remoteMaps, localMaps message.Sender = "hq/maps", "s0/maps"

// beyondDiskSizes has payload sizes that exceed a smallDisk by more, and by less, than its write buffer.
var beyondDiskSizes = map[string]uint32{"partial": 6 << 20, "complete in memory": 3 << 20}

// smallDisk is an inbox with 3 MiB besides its reserve, and a relay that repeats its offers after each Attach.
type smallDisk struct {
	*fixture
	offers      []*wire.Offer
	attachCount int
	// sentBytes has the progress of each transfer.
	sentBytes map[uint64]uint32
}

func openSmallDisk(t *testing.T) *smallDisk {
	files := store.NewMemFS()
	files.SetCapacity(4 << 20)
	files.GetReserve().Allocate(minReserveBytes)
	d := &smallDisk{fixture: openInbox(t, files, func(config *Config) { config.SegmentBytes = maxSegmentBytes }), attachCount: 1, sentBytes: map[uint64]uint32{}}
	source := storetest.NewRandom(1)
	files.SetHook(func(operation store.Operation, _ string) {
		if operation != store.OperationWrite {
			d.checkRecovery(files.Crash(source))
		}
	})
	return d
}

// checkRecovery requires that each claimed message is readable or committed after a power loss.
func (d *smallDisk) checkRecovery(files *store.MemFS) {
	recovered := openInbox(d.t, files)
	resolved := map[message.Sender]uint64{}
	for _, id := range recovered.attaches[0].Resolved {
		resolved[id.Sender] = id.Serial.Sequence
	}
	recovered.readEntries()
	for _, claim := range d.claims {
		if claim.Last > resolved[claim.Sender] {
			d.t.Fatalf("a power loss leaves %s at %d after the claim %+v", claim.Sender, resolved[claim.Sender], claim)
		}
	}
}

func (d *smallDisk) addOffer(sender message.Sender, sequence uint64, size uint32, priority message.Priority) {
	offer := newOffer(sender, sequence-1, sequence, size)
	offer.Header.Priority, d.offers = priority, append(d.offers, offer)
	d.sendOffers(offer)
}

// serveFor sends 64 KiB of each transfer in each 50 ms.
func (d *smallDisk) serveFor(duration time.Duration) {
	const interval, stepBytes = 50 * time.Millisecond, 64 << 10
	for range duration / interval {
		if d.attachCount < len(d.attaches) {
			d.attachCount = len(d.attaches)
			d.sendOffers(d.offers...)
		}
		for _, want := range d.wants {
			for _, offer := range d.offers {
				if offer.Header.ID != want.ID || len(want.Ranges) == 0 {
					continue
				}
				if start := max(d.sentBytes[want.Transfer], want.Ranges[0].Start); start < offer.Header.Size {
					d.sentBytes[want.Transfer] = min(start+stepBytes, offer.Header.Size)
					d.inbox.HandleChunk(d.Now, want.Transfer, uint64(start), generatePayload(offer.Header)[start:d.sentBytes[want.Transfer]])
				}
			}
		}
		d.RunFor(interval)
	}
}

// commitEntries commits what the application can read, and returns the number of entries.
func (d *smallDisk) commitEntries() (count int) {
	for next, isPresent := d.inbox.Next(); isPresent; next, isPresent = d.inbox.Next() {
		d.describeEntry(next)
		d.inbox.Commit(d.Now, Cursor{next.ID().Sender: handleThrough(next.ID().Serial.Sequence)}, nil, nil)
		count++
	}
	return count
}

func (d *smallDisk) expectCommits(expected int, duration time.Duration) {
	d.t.Helper()
	count := 0
	for range duration / time.Second {
		d.serveFor(time.Second)
		count += d.commitEntries()
	}
	if count != expected {
		d.t.Fatalf("%d entries within %v, expected %d; the files take %d bytes", count, duration, expected, d.fs.Size())
	}
}

func (d *smallDisk) isDelivered(sender message.Sender, sequence uint64) bool {
	for _, claim := range d.claims {
		if claim.Sender == sender && claim.Outcome == receipt.Delivered && claim.Last >= sequence {
			return true
		}
	}
	return false
}

func TestCommitFreesADiskThatAPartialPayloadHasFilled(t *testing.T) {
	t.Parallel()
	d := openSmallDisk(t)
	d.addOffer(remoteMaps, 1, 2<<20, message.Bulk)
	d.addOffer(remoteMaps, 2, 2<<20, message.Bulk)
	if d.serveFor(4 * time.Second); !d.inbox.IsStorageFailed() {
		t.Fatal("the disk is not reported as full")
	}
	if d.expectCommits(2, 6*time.Second); d.inbox.IsStorageFailed() {
		t.Error("the disk is still reported as full")
	}
}

func TestPayloadsThatFitOnlyOneAtATimeAllArrive(t *testing.T) {
	t.Parallel()
	d := openSmallDisk(t)
	d.addOffer(remoteMaps, 1, 5<<19, message.Bulk)
	d.addOffer(localMaps, 1, 5<<19, message.Bulk)
	d.expectCommits(2, fullDiskTimeout+12*time.Second)
}

func TestPayloadBeyondTheDiskDelaysNoOtherSender(t *testing.T) {
	t.Parallel()
	for name, size := range beyondDiskSizes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := openSmallDisk(t)
			d.addOffer(remoteMaps, 1, size, message.Bulk)
			d.serveFor(4 * time.Second)
			d.addOffer(localMaps, 1, 100, message.Normal)
			d.addOffer(localMaps, 2, 1<<20, message.Normal)
			if d.expectCommits(2, fullDiskTimeout+5*time.Second); !d.inbox.IsStorageFailed() {
				t.Error("the payload that does not fit is not reported")
			}
			d.fs.SetCapacity(16 << 20)
			if d.expectCommits(1, 7*time.Second); d.inbox.IsStorageFailed() {
				t.Error("the enlarged disk is reported as full")
			}
		})
	}
}

func TestSafetyMessagesAreStoredBesideABacklogThatFillsTheDisk(t *testing.T) {
	t.Parallel()
	const patchCount = 130
	d := openSmallDisk(t)
	for sequence := range uint64(patchCount) {
		d.addOffer(remoteMaps, sequence+1, 30_000, message.Normal)
	}
	if d.serveFor(2 * fullDiskTimeout); !d.inbox.IsStorageFailed() || d.isDelivered(remoteMaps, patchCount) {
		t.Fatal("the backlog has not filled the disk")
	}
	for index, size := range []uint32{100, 50_000, 100} {
		d.addOffer(closures, uint64(index+1), size, message.Safety)
		if d.serveFor(50 * time.Millisecond); !d.isDelivered(closures, uint64(index+1)) {
			t.Fatalf("safety message %d of %d bytes is not delivered at once", index+1, size)
		}
	}
	d.expectCommits(patchCount+3, 5*time.Second)
}

func TestSafetyPayloadBeyondTheDiskDelaysNoClosure(t *testing.T) {
	t.Parallel()
	d := openSmallDisk(t)
	d.addOffer(remoteMaps, 1, 8<<20, message.Safety)
	for sequence := range uint64(15) {
		d.serveFor(time.Second)
		d.addOffer(closures, sequence+1, 100, message.Safety)
		if d.serveFor(50 * time.Millisecond); !d.isDelivered(closures, sequence+1) {
			t.Fatalf("closure %d is not delivered at once", sequence+1)
		}
	}
	d.addOffer(localMaps, 1, 1<<20, message.Normal)
	d.expectCommits(16, 3*time.Second)
	d.fs.SetCapacity(20 << 20)
	d.expectCommits(1, 9*time.Second)
}

func TestSafetyPayloadsThatExhaustTheReserveAreDiscarded(t *testing.T) {
	t.Parallel()
	const senderCount = 10
	d := openSmallDisk(t)
	d.fs.SetCapacity(1 << 20) // Only the reserve, whose first half takes four of the payloads.
	for index := range senderCount {
		d.addOffer(message.Sender(fmt.Sprint("s0/sensor", index)), 1, uint32(120_000+index), message.Safety)
	}
	d.serveFor(time.Second)
	d.addOffer(closures, 1, 100, message.Safety)
	if d.serveFor(fullDiskTimeout); !d.isDelivered(closures, 1) {
		t.Fatalf("the closure is not delivered within %v while the application commits nothing", fullDiskTimeout)
	}
	d.expectCommits(senderCount+1, 20*time.Second)
}

func TestRefetchBeyondTheDiskDelaysNoOtherMessage(t *testing.T) {
	t.Parallel()
	for name, size := range beyondDiskSizes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := openSmallDisk(t)
			d.inbox.Commit(d.Now, Cursor{remoteMaps: handleThrough(1)}, nil, nil)
			d.RunFor(commitDelay)
			d.addOffer(remoteMaps, 1, size, message.Bulk)
			d.serveFor(4 * time.Second)
			d.addOffer(localMaps, 1, 1<<20, message.Normal)
			if d.serveFor(fullDiskTimeout + 5*time.Second); !d.isDelivered(localMaps, 1) || d.isDelivered(remoteMaps, 1) {
				t.Fatalf("claims %+v, expected only %s as delivered", d.claims, localMaps)
			}
			d.fs.SetCapacity(16 << 20)
			if d.serveFor(7 * time.Second); !d.isDelivered(remoteMaps, 1) {
				t.Error("the refetch has not ended on the enlarged disk")
			}
		})
	}
}

func TestStalledTransferDelaysNoOtherSenderOnceTheDiskIsFree(t *testing.T) {
	t.Parallel()
	d := openSmallDisk(t)
	d.addOffer(remoteMaps, 1, 5<<19, message.Bulk)
	d.addOffer(localMaps, 1, 5<<19, message.Bulk)
	for d.inbox.transfers.space.admitted == nil {
		d.serveFor(50 * time.Millisecond)
	}
	stalledID := d.inbox.transfers.space.admitted.arrival.header.ID
	d.offers = slices.DeleteFunc(d.offers, func(offer *wire.Offer) bool { return offer.Header.ID == stalledID })
	d.fs.SetCapacity(64 << 20)
	d.expectCommits(1, 4*time.Second)
}

func TestMessagesThatWaitForAPayloadGiveUpTheirSpaceForIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		size      uint32
		count     uint64
		isRefetch bool
	}{"large": {300_000, 12, false}, "small": {30_000, 110, false}, "refetch": {300_000, 12, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := openSmallDisk(t)
			if test.isRefetch {
				d.inbox.Commit(d.Now, Cursor{remoteMaps: handleThrough(test.count)}, nil, nil)
				d.RunFor(commitDelay)
			}
			d.addOffer(remoteMaps, 1, 400_000, message.Bulk)
			stalled := d.offers[0]
			d.offers = nil
			for sequence := uint64(2); sequence <= test.count; sequence++ {
				d.addOffer(remoteMaps, sequence, test.size, message.Bulk)
			}
			if d.serveFor(3 * time.Second); !d.inbox.IsStorageFailed() {
				t.Fatal("the later messages have not filled the disk")
			}
			d.offers = slices.Insert(d.offers, 0, stalled)
			for range 30 {
				d.serveFor(time.Second)
				d.commitEntries()
			}
			if !d.isDelivered(remoteMaps, test.count) {
				t.Errorf("the last message is not delivered; the files take %d bytes", d.fs.Size())
			}
		})
	}
}

func TestPayloadBeyondAQuotaIsNotFetchedRepeatedly(t *testing.T) {
	t.Parallel()
	checkTransferCount := func(overstatedBytes int64) error {
		files := store.NewMemFS()
		files.SetCapacity(16 << 20)
		files.GetReserve().Allocate(minReserveBytes)
		files.SetCapacity(minReserveBytes + 2<<20)
		files.OverstateFreeSpace(overstatedBytes)
		d := &smallDisk{fixture: openInbox(t, files), attachCount: 1, sentBytes: map[uint64]uint32{}}
		d.addOffer(remoteMaps, 1, 6<<20, message.Bulk)
		if d.serveFor(30 * time.Second); len(d.sentBytes) > 2 {
			return fmt.Errorf("%d transfers in 30 s, expected at most 2", len(d.sentBytes))
		}
		return nil
	}
	if err := checkTransferCount(0); err != nil {
		t.Fatalf("without a quota: %v", err)
	}
	knownbug.ExpectFailure(t, "tdisks-06", checkTransferCount(1<<30))
}
