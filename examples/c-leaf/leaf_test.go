// Package cleaf tests the C leaf against a running gateway.
package cleaf

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/model/message"
)

const patchBytes = 4 << 20

// fixture is a gateway, and the leaf's program and files.
type fixture struct {
	*fleettest.Fleet
	t               *testing.T
	gateways        *client.Client
	program         string
	outputDirectory string
}

// buildLeaf compiles the leaf so that a warning, a memory error or undefined behaviour fails the test.
func buildLeaf(t *testing.T) string {
	return buildProgram(t, "testdata/faults.c -Wl,--wrap=fsync")
}

func buildProgram(t *testing.T, linkerFlags string) string {
	testtier.SkipUnlessLong(t)
	probe := exec.Command(testtier.RequireProgram(t, "cc"), "-E", "-")
	probe.Stdin = strings.NewReader("#include <openssl/evp.h>\n")
	if probe.Run() != nil {
		testtier.SkipOutsideCI(t, "the OpenSSL headers (Debian: libssl-dev) are not installed")
	}
	// Reading the sources makes them part of the key of go test's cache.
	for _, sources := range []string{"src", "testdata"} {
		fleettest.RequireSuccess(t, os.CopyFS(t.TempDir(), os.DirFS(sources)))
	}
	directory := t.TempDir()
	output, err := exec.Command(testtier.RequireProgram(t, "make"), "BUILD_DIRECTORY="+directory,
		"CFLAGS=-O1 -g -Werror -fsanitize=address,undefined -fno-sanitize-recover=all", "LDFLAGS="+linkerFlags).CombinedOutput()
	if err != nil {
		t.Fatalf("make: %v\n%s", err, output)
	}
	return filepath.Join(directory, "kernwick-leaf")
}

func TestLeaf(t *testing.T) {
	program := buildLeaf(t)
	for name, test := range map[string]func(*fixture){
		"ConfirmsClosureAndPatch":           func(f *fixture) { f.confirmClosureAndPatch(f.Gateway.Address().String()) },
		"ConfirmsThroughLossAndReordering":  testLossyNetwork,
		"KeepsOrderWhenItsTableOverflows":   testBacklog,
		"ResumesAfterKillAndReportsGaps":    testRestart,
		"SkipsRelaysOfOtherNameOrFleet":     testWrongRelay,
		"GrowsStaleWhileBlockedOrKilled":    testBlockedSync,
		"ConfirmsNothingFromAFailedSync":    testFailedSync,
		"RefusesAnotherDevicesDirectory":    testForeignDirectory,
		"ExitsWhenItsDirectoryIsLost":       testLostDirectory,
		"DeletesAbandonedPayloads":          testAbandonedPayload,
		"HasNoLimitOnSenders":               testManySenders,
		"OpensTheCombinedClaimsFile":        testCombinedClaimsFile,
		"ReportsAcknowledgedFilesAsApplied": testApplied,
		"RepeatsAnUnacknowledgedFile":       testUnacknowledgedFile,
		"ReadsInputWhileItsOutputIsFull":    testFullPipes,
		"ReadsInputDuringALongZoneLine":     testLongZoneLine,
		"WritesAShortZoneLineAtOnce":        testAtomicZoneLine,
		"KeepsEveryClaim":                   testManyClaims,
		"AttachesAgainDuringATransfer":      testOverflowDuringTransfer,
		"KeepsAZoneClosedAcrossARestart":    testStandingClosure,
		"HasNoValidZoneStateInAHeldSite":    testHeldSite,
		"FetchesALargeZoneState":            testLargeZoneState,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{Fleet: fleettest.StartRobotWith(t, fmt.Sprintf("{zone_state: %t}", strings.Contains(name, "Zone"))), t: t, program: program, outputDirectory: filepath.Join(t.TempDir(), "messages")}
			f.gateways, _ = f.ServeAPI()
			test(f)
		})
	}
}

func (f *fixture) getRelay() string { return "gateway=" + f.Gateway.Address().String() }

// published is a message, and the payload that its file must have.
type published struct {
	*client.Status
	id      message.ID
	payload []byte
}

func (f *fixture) publish(publication client.Publication, size int) published {
	f.t.Helper()
	publication.Sender, publication.To, publication.Payload = fleettest.Sender, "name=device", make([]byte, size)
	_, _ = rand.Read(publication.Payload)
	status, err := f.gateways.Publish(f.Context, publication)
	fleettest.RequireSuccess(f.t, err)
	id, err := message.ParseID(status.ID)
	fleettest.RequireSuccess(f.t, err)
	return published{status, id, publication.Payload}
}

func (f *fixture) publishClosure() published {
	return f.publish(client.Publication{Priority: "safety", Subject: fleettest.Zone}, 1024)
}

// expectFile waits for the outcome of a message, and requires that its file exists by then.
func (f *fixture) expectFile(message published, outcome client.Outcome, extension string, content []byte) {
	f.t.Helper()
	var status *client.Status
	for current, err := range f.gateways.WatchStatus(f.Context, message.ID, client.LevelDelivered) {
		fleettest.RequireSuccess(f.t, err)
		status = current
	}
	paths, err := filepath.Glob(filepath.Join(f.outputDirectory, fmt.Sprintf("s00~test~*~%020d.%s", message.Sequence, extension)))
	if err != nil || len(paths) != 1 || status == nil || status.Outcome != outcome {
		f.t.Fatalf("message %s has status %+v and files %q, expected %s and one file (%v)", message.ID, status, paths, outcome, err)
	}
	if actual, err := os.ReadFile(paths[0]); err != nil || !bytes.HasPrefix(actual, content) || extension == "bin" && len(actual) != len(content) {
		f.t.Errorf("%s has %d bytes that differ from the expected %d (%v)", paths[0], len(actual), len(content), err)
	}
}

func (f *fixture) expectDelivered(messages ...published) {
	f.t.Helper()
	for _, message := range messages {
		f.expectFile(message, client.OutcomeComplete, "bin", message.payload)
	}
}

func (f *fixture) waitUntilClear(closure published, level client.Level) {
	f.t.Helper()
	f.WaitUntil("the zone is clear", func() bool {
		clearance, err := f.gateways.GetClearance(f.Context, closure.ID, fleettest.Zone, level)
		return err == nil && clearance.Clear && clearance.Total == 1
	})
}

func (f *fixture) confirmClosureAndPatch(address string) {
	device := f.startLeaf("gateway=" + address)
	closure := f.publishClosure()
	f.expectDelivered(closure)
	f.waitUntilClear(closure, client.LevelDelivered)
	f.expectDelivered(f.publish(client.Publication{Priority: "bulk"}, patchBytes))
	// The sizes surround the limit of an inline payload.
	for _, size := range []int{0, 1, 4096, 4097} {
		f.expectDelivered(f.publish(client.Publication{}, size))
	}
	f.WaitUntil("the leaf is fresh", device.isFresh)
	fleettest.RequireSuccess(f.t, f.Gateway.Close())
	f.WaitUntil("the leaf is stale", func() bool { return !device.isFresh() })
}

func testLossyNetwork(f *fixture) {
	address, err := startLossyProxy(f.Fleet, f.Gateway.Address())
	fleettest.RequireSuccess(f.t, err)
	f.confirmClosureAndPatch(address.String())
}

func testBacklog(f *fixture) {
	messages := []published{f.publish(client.Publication{Priority: "bulk"}, 200<<10)}
	for index := range 80 {
		messages = append(messages, f.publish(client.Publication{Priority: []string{"bulk", "normal", "safety"}[index%3]}, 60*index))
	}
	device := f.startLeaf(f.getRelay())
	f.expectDelivered(messages...)
	f.WaitUntil("each file is reported", func() bool { return len(device.output.GetLines("file")) >= len(messages) })
	if lines := device.output.GetLines("file"); len(lines) != len(messages) || !slices.IsSorted(lines) {
		f.t.Errorf("expected %d files in order, got:\n%s", len(messages), strings.Join(lines, "\n"))
	}
}

func testRestart(f *fixture) {
	first := f.startLeaf(f.getRelay())
	closure := f.publishClosure()
	f.expectDelivered(closure)
	first.acknowledgeEntry(first.waitForFileName(0))
	f.WaitUntilApplied(closure.id)
	interrupted := f.publish(client.Publication{Priority: "bulk"}, 200<<10)
	first.kill()
	expired := f.publish(client.Publication{}, 10)
	_, err := f.gateways.Expire(f.Context, expired.ID)
	fleettest.RequireSuccess(f.t, err)
	refused := f.publish(client.Publication{MinFormat: 2}, 10)
	last := f.publish(client.Publication{}, 10)

	device := f.startLeaf(f.getRelay())
	f.expectDelivered(interrupted, last)
	f.expectFile(expired, client.OutcomeFailed, "gap", []byte("3 3 expired\n"))
	f.expectFile(refused, client.OutcomeFailed, "gap", []byte("4 4 version\nmin_format is 2"))
	// Clearance needs the stored claim again, under the new incarnation.
	f.waitUntilClear(closure, client.LevelDelivered)
	if lines := device.output.GetLines("file"); strings.HasSuffix(lines[0], "01.bin") {
		f.t.Errorf("the closure was written again: %q", lines)
	}
}

func testWrongRelay(f *fixture) {
	closure := f.publishClosure()
	log := &f.startLeaf("other="+f.Gateway.Address().String(), "gateway="+fleettest.Start(f.t, "{}").Gateway.Address().String(), f.getRelay()).log
	f.expectDelivered(closure)
	f.WaitUntilLastLine(log, "relay gateway: link is up")
	if len(log.GetLines("relay other: the certificate has another name")) == 0 || len(log.GetLines("relay other: link is up")) > 0 {
		f.t.Errorf("log = %q", log.GetLines(""))
	}
}
