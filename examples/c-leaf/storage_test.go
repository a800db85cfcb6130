package cleaf

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// getFaultPath returns the path of a control file of testdata/faults.c.
func (f *fixture) getFaultPath(name string) string {
	return filepath.Join(f.outputDirectory, "..", name)
}

func (f *fixture) expectPending(publication published) {
	f.t.Helper()
	if peer := f.GetPeer(publication.id); peer.State != protocol.PeerPending {
		f.t.Fatalf("message %s is %s, expected pending", publication.ID, peer.State)
	}
}

func testBlockedSync(f *fixture) {
	device := f.startLeaf(f.getRelay())
	f.WaitUntil("the leaf is fresh", device.isFresh)
	fleettest.RequireSuccess(f.t, os.WriteFile(f.getFaultPath("block"), nil, 0o600))
	closure := f.publishClosure()
	f.WaitUntil("the blocked leaf is stale", func() bool {
		_, err := os.Stat(f.getFaultPath("blocked"))
		return err == nil && !device.isFresh()
	})
	f.expectPending(closure)
	fleettest.RequireSuccess(f.t, os.Remove(f.getFaultPath("blocked")))
	f.expectDelivered(closure)
	f.WaitUntil("the leaf is fresh again", device.isFresh)
	device.kill()
	f.WaitUntil("the killed leaf is stale", func() bool { return !device.isFresh() })
}

// A message takes four syncs: its file, the output directory, its claims, and their directory.
func testFailedSync(f *fixture) {
	device := f.startLeaf(f.getRelay())
	for successCount := range 4 {
		f.WaitUntil("the leaf is fresh", device.isFresh)
		fleettest.RequireSuccess(f.t, os.WriteFile(f.getFaultPath("fail"), make([]byte, successCount), 0o600))
		closure := f.publishClosure()
		device.expectExit("fsync")
		f.expectPending(closure)
		lines := device.output.GetLines("file")
		device = f.startLeaf(f.getRelay())
		f.expectDelivered(closure)
		f.WaitUntil("the leaf is fresh", device.isFresh)
		suffix := fmt.Sprintf("~%020d.bin", closure.id.Serial.Sequence)
		if !slices.ContainsFunc(append(lines, device.output.GetLines("file")...), func(line string) bool { return strings.HasSuffix(line, suffix) }) {
			f.t.Errorf("no start announced the file after %d successful syncs", successCount)
		}
	}
}

func testAbandonedPayload(f *fixture) {
	device := f.startLeaf(f.getRelay())
	f.WaitUntil("the leaf is fresh", device.isFresh)
	device.kill()
	path := filepath.Join(f.outputDirectory, ".kernwick", "spool-25")
	fleettest.RequireSuccess(f.t, os.WriteFile(path, []byte("partial payload"), 0o600))
	f.WaitUntil("the restarted leaf is fresh", f.startLeaf(f.getRelay()).isFresh)
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		f.t.Errorf("the error for %s is %v, expected that it does not exist", path, err)
	}
}

func testForeignDirectory(f *fixture) {
	device := f.startLeaf(f.getRelay())
	f.expectDelivered(f.publishClosure())
	device.kill()
	other := *f
	other.Fleet = fleettest.StartRobot(f.t)
	other.startLeaf(other.getRelay()).expectExit("belongs to another device or fleet")
}

func testLostDirectory(f *fixture) {
	closure := f.publishClosure()
	for _, loseDirectory := range []func() error{
		func() error { return os.RemoveAll(f.outputDirectory) },
		func() error { return os.RemoveAll(filepath.Join(f.outputDirectory, ".kernwick")) },
		func() error { return os.Rename(f.outputDirectory, f.outputDirectory+".moved") },
	} {
		device := f.startLeaf(f.getRelay())
		f.WaitUntil("the leaf is fresh", device.isFresh)
		f.expectDelivered(closure)
		fleettest.RequireSuccess(f.t, loseDirectory())
		device.expectExit("was deleted, moved or replaced")
	}
}

func testManySenders(f *fixture) {
	const senderCount = 200
	for range 2 {
		var ids []message.ID
		for index := range senderCount {
			ids = append(ids, f.Publish(protocol.Publish{Sender: message.Sender(fmt.Sprintf("s00/door-%d", index)), Priority: message.Safety}, []byte("closure")))
		}
		device := f.startLeaf(f.getRelay())
		for _, id := range ids {
			if peer := f.WaitUntilResolved(id); peer.State != protocol.PeerDelivered {
				f.t.Fatalf("message %s is %s", id, peer.State)
			}
		}
		f.WaitUntil("the leaf is fresh", device.isFresh)
		if fileCount := len(device.output.GetLines("file")); fileCount != senderCount {
			f.t.Errorf("the leaf wrote %d files, expected %d", fileCount, senderCount)
		}
		for index := range senderCount {
			device.acknowledgeEntry(device.waitForFileName(index))
		}
		for _, id := range ids {
			f.WaitUntilApplied(id)
		}
		device.kill()
	}
	// Only the repeated claims tell the relay about the senders that the Attach omits.
	device := f.startLeaf(f.getRelay())
	f.WaitUntil("the leaf is fresh", device.isFresh)
	if lines := device.output.GetLines("file"); len(lines) > 0 {
		f.t.Errorf("the leaf wrote %q again", lines)
	}
}

func testCombinedClaimsFile(f *fixture) {
	claimed, next := f.publishClosure(), f.publishClosure()
	claim := receipt.Claim{Sender: claimed.id.Sender, Epoch: claimed.id.Serial.Epoch, First: 1, Last: 1, Outcome: receipt.Delivered}
	content := claim.Append(nil)
	digest := sha256.Sum256(content)
	fleettest.RequireSuccess(f.t, os.MkdirAll(filepath.Join(f.outputDirectory, ".kernwick"), 0o700))
	fleettest.RequireSuccess(f.t, os.WriteFile(filepath.Join(f.outputDirectory, ".kernwick", "claims"), append(content, digest[:]...), 0o600))
	f.startLeaf(f.getRelay())
	f.expectDelivered(next)
	paths, err := filepath.Glob(filepath.Join(f.outputDirectory, "*.bin"))
	if peer := f.WaitUntilResolved(claimed.id); err != nil || len(paths) != 1 || peer.State != protocol.PeerDelivered {
		f.t.Errorf("files = %q and the claimed message is %s, expected one file and delivered (%v)", paths, peer.State, err)
	}
}

func testApplied(f *fixture) {
	first, refused, closure, last := f.publish(client.Publication{}, 10), f.publish(client.Publication{MinFormat: 2}, 10), f.publishClosure(), f.publish(client.Publication{}, 10)
	device := f.startLeaf(f.getRelay())
	f.expectDelivered(first, closure, last)
	if f.GetPeer(first.id).Applied {
		f.t.Fatal("a message is applied without an acknowledgement")
	}
	for _, invalid := range []string{"", "done", "../..~x~1~1", string(make([]byte, 1000)), fmt.Sprintf("s00~test~%d~5", first.id.Serial.Epoch)} {
		device.acknowledgeEntry(invalid)
	}
	device.acknowledgeEntry(device.waitForFileName(2) + "\r")
	f.WaitUntilApplied(first.id)
	f.WaitUntilApplied(closure.id)

	device.kill()
	f.WaitUntil("the leaf is fresh", f.startLeaf(f.getRelay()).isFresh)
	f.waitUntilClear(closure, client.LevelApplied)
	if f.GetPeer(refused.id).Applied || f.GetPeer(last.id).Applied {
		f.t.Error("a refused or later message is applied")
	}
}

func testUnacknowledgedFile(f *fixture) {
	handled, unread := f.publishClosure(), f.publishClosure()
	device := f.startLeaf(f.getRelay())
	f.expectDelivered(handled, unread)
	device.acknowledgeEntry(device.waitForFileName(0))
	f.WaitUntilApplied(handled.id)
	expected := []string{"file " + device.waitForFileName(1)}
	device.kill()
	device = f.startLeaf(f.getRelay())
	f.WaitUntil("the leaf is fresh", device.isFresh)
	if lines := device.output.GetLines("file"); !slices.Equal(lines, expected) {
		f.t.Errorf("the next start announced %q, expected %q", lines, expected)
	}
}

func testManyClaims(f *fixture) {
	const laterCount = 40
	closure := f.publishClosure()
	for index := range laterCount {
		f.publish(client.Publication{MinFormat: 2 - index%2}, 10)
	}
	device := f.startLeaf(f.getRelay())
	device.acknowledgeEntry(device.waitForFileName(laterCount))
	f.WaitUntilApplied(closure.id)
	device.kill()
	f.WaitUntil("the leaf is fresh", f.startLeaf(f.getRelay()).isFresh)
	f.waitUntilClear(closure, client.LevelApplied)
}

func testOverflowDuringTransfer(f *fixture) {
	patch := f.publish(client.Publication{Priority: "bulk"}, 4*patchBytes)
	for range 30 {
		f.publish(client.Publication{Priority: "bulk"}, 1)
	}
	closure := protocol.Publish{Sender: "s00/door", Priority: message.Safety}
	device := f.startLeaf(f.getRelay())
	f.WaitUntil("the table is full", func() bool {
		_, err := os.Stat(filepath.Join(f.outputDirectory, ".kernwick", "spool-8"))
		return err == nil
	})
	// The second closure arrives during the transfer of the first, and finds no slot.
	f.Publish(closure, make([]byte, 200<<10))
	f.WaitUntilResolved(f.Publish(closure, nil))
	if lines := device.output.GetLines("file"); slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "s00~test~") }) {
		f.t.Error("the closure waited for the patch of another sender")
	}
	f.expectDelivered(patch)
}
