package systemtest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/gateway/migration"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/router"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	goldenVoter0, goldenVoter1, goldenVoter2 = "s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"
	// goldenFillerCount is the number of messages of fillerSender.
	goldenFillerCount = 800
	releasedLogPrefix = "ledger~s00~raft"
)

// endedParts matches what a new history changes in a description, and groups what must stay: the digest of a roster's
// encoding, a ledger's roster version and totals, and an incarnation.
var endedParts = regexp.MustCompile(`(?m)^(roster .*) \w{64}$|^(ledger \S+) \d+( \[.*\]).*$|^(    registered) \d+`)

func omitEndedParts(description string) string {
	return endedParts.ReplaceAllString(description, "$1$2$3$4")
}

func readGoldenDescription(t *testing.T, archivePath string) string {
	expected, err := os.ReadFile(strings.TrimSuffix(archivePath, ".zip") + ".txt")
	requireNoError(t, err)
	return omitEndedParts(string(expected))
}

// requireGoldenLedgers compares the ledgers of an upgraded fleet with their description.
func (f *goldenFleet) requireGoldenLedgers(archivePath string) {
	f.t.Helper()
	_, expected, _ := strings.Cut(readGoldenDescription(f.t, archivePath), "ledger s00")
	if difference := cmp.Diff("ledger s00"+expected, omitEndedParts(f.describeLedgers())); difference != "" {
		f.t.Fatalf("the ledgers differ (-expected +actual):\n%s", difference)
	}
	fillers := slices.DeleteFunc(f.listGoldenMessages("s00"), func(status protocol.Status) bool { return status.ID.Sender != fillerSender })
	if len(fillers) != goldenFillerCount {
		f.t.Fatalf("%s has %d messages, expected %d", fillerSender, len(fillers), goldenFillerCount)
	}
}

func startGoldenRelays(t *testing.T, archivePath string) *goldenFleet {
	f := loadGoldenFleet(t, archivePath)
	f.startNodes(f.listGoldenRelays())
	return f
}

// editDisk replaces the disk of a stopped node by one with the result of edit for each file. nil deletes the file.
func (f *testFleet) editDisk(name string, edit func(fileName string, content []byte) []byte) {
	edited := store.NewMemFS()
	for _, fileName := range f.listFiles(f.GetDisk(name)) {
		if content := edit(fileName, append([]byte{}, storetest.ReadFile(f.t, f.GetDisk(name), fileName)...)); content != nil {
			storetest.WriteFile(f.t, edited, fileName, content)
		}
	}
	f.SetDisk(name, edited)
}

func (f *testFleet) deleteFiles(name string, isDeleted func(fileName string) bool) {
	f.editDisk(name, func(fileName string, content []byte) []byte {
		if isDeleted(fileName) {
			return nil
		}
		return content
	})
}

// hashReleasedLog covers the log, the snapshot and the pages of s00 on one voter.
func (f *testFleet) hashReleasedLog(name string) (digests []string) {
	disk := f.GetDisk(name).Clone()
	for _, fileName := range f.listFiles(disk) {
		if strings.HasPrefix(fileName, releasedLogPrefix) || strings.HasPrefix(fileName, "ledger~s00~history") {
			digests = append(digests, fmt.Sprint(fileName, message.ComputeDigest(storetest.ReadFile(f.t, disk, fileName))))
		}
	}
	return digests
}

func TestGoldenDataDirectoriesOpenWhole(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.zip")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no golden archive: %v", err)
	}
	for _, archivePath := range paths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			t.Parallel()
			f := loadGoldenFleet(t, archivePath)
			f.log.Reset()
			actual := f.describeInboxes()
			// Without a network, a relay can have its rosters only from its own disk.
			f.SetFilter(func(_, _ *scenario.Node, _ []byte) bool { return false })
			f.startNodes(f.listGoldenRelays())
			expected, _, _ := strings.Cut(readGoldenDescription(t, archivePath), "ledger s00")
			if difference := cmp.Diff(expected, omitEndedParts(actual+f.describeRosters())); difference != "" {
				t.Fatalf("the inboxes and rosters differ (-expected +actual):\n%s", difference)
			}
			f.SetFilter(nil)
			f.upgradeSites("s00", "s01")
			f.requireGoldenLedgers(archivePath)
			f.requireGoldenFleetContinues()
			for line := range strings.Lines(f.log.String()) {
				if strings.Contains(line, "level=ERROR") {
					t.Errorf("a node logged: %s", line)
				}
			}
		})
	}
}

// The archive data-v1 precedes safety-ID.log. Every robot is a target of the retained safety messages of s01/orders.
func TestGoldenSafetySummariesNameTheMessagesOfAnUnreachableSite(t *testing.T) {
	t.Parallel()
	f := loadGoldenFleet(t, "testdata/data-v2.zip")
	f.SetDisk(robot1, store.NewMemFS())
	f.SetDisk(goldenScanner, store.NewMemFS())
	f.startNodes(slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s00-relay"), []string{robot1, robot2, goldenScanner}))
	f.upgradeSites("s00")
	f.resumeSite("s00", robot3)
	f.waitUntilReady(robot2, goldenScanner)
	f.Run(settleTimeout)
	if f.GetHealth(robot1).Ready {
		t.Fatalf("the wiped robot is ready with %v, expected also the messages from s01", f.listDurableMessages(robot1))
	}
	f.startNodes(f.listNodes("s01-gateway"))
	f.upgradeSites("s01")
	f.waitUntilReady(robot1)
}

func TestReleasedDataMovesToPagesAndOpensAgain(t *testing.T) {
	t.Parallel()
	const archivePath = "testdata/data-v1.zip"
	f := loadGoldenFleet(t, archivePath)
	f.messageCacheBytes = smallCacheLimits.MessageCacheBytes
	f.startNodes(f.listGoldenRelays())
	f.upgradeSites("s00", "s01")
	f.Run(time.Second)
	f.cutPower(f.listGoldenRelays()...)()
	f.findLeader("s00")
	f.Run(time.Second)
	restart := f.cutPower(goldenVoter1)
	f.SetDisk(goldenVoter1, store.NewMemFS())
	restart()
	f.Run(settleTimeout)
	f.requireGoldenLedgers(archivePath)
	f.requireGoldenFleetContinues()
	if len(f.listFilesContaining(goldenVoter1, "history-")) == 0 {
		t.Error("the wiped voter has fetched no page")
	}
}

// A backup of an earlier release's directories is such a ledger too.
func TestReleasedLedgerStartsOnlyByAnUpgradeAndIsThenHeld(t *testing.T) {
	t.Parallel()
	f := loadGoldenFleet(t, "testdata/data-v3-paged.zip")
	before := f.hashReleasedLog(goldenVoter0)
	f.startNodes(append(f.listGoldenRelays(), robot1, robot2))
	// That is twice the time for which a relay keeps a payload that nothing refers to.
	f.Run(2 * time.Minute)
	if diagnosis := f.diagnoseSite(goldenVoter0, "s00"); diagnosis.Condition != charter.NeedsUpgrade || f.GetHealth(robot2).Ready {
		t.Fatalf("the diagnosis is %+v, and the robot has %+v", diagnosis, f.GetHealth(robot2))
	}
	for _, kind := range []charter.Kind{charter.Start, charter.Recover} {
		command := protocol.Request{Operation: &protocol.BeginHistory{Request: charter.Request{Kind: kind}}}
		if err := f.tryCall(goldenVoter0, "s00", command, router.BeginHistoryTimeout).Err; err == nil || !strings.Contains(err.Detail, "sites upgrade s00") {
			t.Fatalf("a history of kind %d has the error %v, expected one that names the upgrade", kind, err)
		}
	}
	f.upgradeSites("s00", "s01")
	f.Run(settleTimeout)
	if phase := f.getPhase("s00"); phase.Phase != protocol.PhaseHeld || phase.RemainingWait != 0 {
		t.Fatalf("the phase is %+v, expected a hold without a wait", phase)
	}
	if difference := cmp.Diff(before, f.hashReleasedLog(goldenVoter0)); difference != "" || len(before) < 3 {
		t.Fatalf("the %d old files have changed before the resume:\n%s", len(before), difference)
	}
	f.resumeSite("s00", robot3)
	f.waitUntil(settleTimeout, "the old files are deleted", func() bool {
		return !slices.ContainsFunc(f.listNodes("s00-gateway"), func(name string) bool { return len(f.hashReleasedLog(name)) > 0 })
	})
	f.startNodes([]string{robot3})
	var closed []string
	for _, zone := range f.mustCall("s00", protocol.Request{Operation: &protocol.ZonesQuery{}}).Zones.Zones {
		for _, holder := range zone.Holders {
			closed = append(closed, fmt.Sprint(holder.Name, " ", holder.Reason, " ", holder.PayloadSize))
		}
	}
	if slices.Sort(closed); !slices.Equal(closed, []string{"door log 10", "door snapshot 15"}) {
		t.Errorf("the closures are %q", closed)
	}
	f.waitUntil(settleTimeout, robot3+" has the payloads of the closures", func() bool {
		return !slices.ContainsFunc(goldenRounds, func(round string) bool {
			digest := message.ComputeDigest([]byte("closed " + round)).String()
			return !slices.ContainsFunc(f.ListHandoffs(robot3), func(handoff *checker.Handoff) bool { return handoff.SHA256 == digest })
		})
	})
	if _, _, err := f.prepareUpgrade("s00", migration.UpgradeOptions{AcceptsDataLoss: true}); !errors.Is(err, migration.ErrAlreadyUpgraded) {
		t.Errorf("a second upgrade has the error %v", err)
	}
}

// Each voter lacks something that another has: the end of the log, the payloads, or everything.
func TestUpgradeTakesTheBestLogAndPayloadsFromAnyVoter(t *testing.T) {
	t.Parallel()
	const archivePath = "testdata/data-v3.zip"
	f := loadGoldenFleet(t, archivePath)
	segments := f.listFilesContaining(goldenVoter0, releasedLogPrefix+"-")
	f.deleteFiles(goldenVoter0, func(name string) bool { return name == segments[len(segments)-1] })
	f.deleteFiles(goldenVoter1, payload.IsStoreFile)
	f.SetDisk(goldenVoter2, store.NewMemFS())
	// No other relay can supply a payload.
	f.startNodes(slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01-gateway")))
	session, prepared, err := f.prepareUpgrade("s00", migration.UpgradeOptions{})
	requireNoError(t, err)
	// The payloads are durable on every voter before the charter.
	f.beginImported(session, prepared)
	restart := f.cutPower(goldenVoter0)
	f.SetDisk(goldenVoter0, store.NewMemFS())
	restart()
	f.upgradeSites("s01")
	f.Run(settleTimeout)
	f.requireGoldenLedgers(archivePath)
	f.requireGoldenFleetContinues()
}

func TestUpgradeNeedsEveryVoter(t *testing.T) {
	t.Parallel()
	f := loadGoldenFleet(t, "testdata/data-v2.zip")
	f.startNodes([]string{goldenVoter0, goldenVoter1})
	// The logs name the third voter, even if the roster of the gateway that is asked does not.
	for _, voters := range [][]string{f.listNodes("s00-gateway"), {goldenVoter0, goldenVoter1}} {
		_, err := f.openMigration(goldenVoter0, "s00").PrepareUpgrade(voters, migration.UpgradeOptions{AcceptsDataLoss: true})
		if err == nil || !strings.Contains(err.Error(), "needs every voter") || !strings.Contains(err.Error(), goldenVoter2) {
			t.Fatalf("the upgrade with %v has the error %v", voters, err)
		}
	}
}

func TestUpgradeWithEvidenceOfALossNeedsConsent(t *testing.T) {
	t.Parallel()
	for evidence, damage := range map[string]func(*goldenFleet){
		"most voters of site s00 have no log": func(f *goldenFleet) {
			f.SetDisk(goldenVoter1, store.NewMemFS())
			f.SetDisk(goldenVoter2, store.NewMemFS())
		},
		// An earlier release could drop a robot that way, and enroll another at its index.
		"and the best log has only version": func(f *goldenFleet) {
			for _, name := range f.listNodes("s00-gateway") {
				f.deleteFiles(name, func(name string) bool { return strings.HasPrefix(name, releasedLogPrefix+"-") })
			}
		},
		"of the payloads of retained messages": func(f *goldenFleet) {
			for _, name := range f.listNodes("s00-gateway") {
				f.editDisk(name, func(fileName string, content []byte) []byte {
					if payload.IsStoreFile(fileName) {
						return bytes.ReplaceAll(bytes.ReplaceAll(content, []byte("loglog"), []byte("LOGLOG")), []byte("tsnapshot"), []byte("TSNAPSHOT"))
					}
					return content
				})
			}
		},
	} {
		t.Run(evidence, func(t *testing.T) {
			t.Parallel()
			f := loadGoldenFleet(t, "testdata/data-v3.zip")
			damage(f)
			f.startNodes(f.listNodes("s00-gateway"))
			if _, _, err := f.prepareUpgrade("s00", migration.UpgradeOptions{}); !errors.Is(err, migration.ErrDataLoss) || !strings.Contains(err.Error(), evidence) {
				t.Fatalf("the upgrade has the error %v", err)
			}
			session, prepared, err := f.prepareUpgrade("s00", migration.UpgradeOptions{AcceptsDataLoss: true})
			requireNoError(t, err)
			f.beginImported(session, prepared)
			if hasWait := f.getPhase("s00").RemainingWait > 0; hasWait != (len(prepared.LostPayloads) == 0) {
				t.Errorf("the hold is %+v with %d lost payloads, expected a wait exactly if entries may be lost", f.getPhase("s00"), len(prepared.LostPayloads))
			}
		})
	}
}

func TestInterruptedUpgradeCanBeRepeated(t *testing.T) {
	t.Parallel()
	const archivePath = "testdata/data-v3-paged.zip"
	errInterrupted := errors.New("the command is interrupted")
	actions := []protocol.TransferAction{protocol.TransferConvert, protocol.TransferWrite, protocol.TransferImport, protocol.TransferListLacked}
	f := startGoldenRelays(t, archivePath)
	for _, action := range actions {
		session := f.openMigration(goldenVoter0, "s00")
		sendStep := session.SendStep
		session.SendStep = func(step *protocol.Transfer) (*protocol.TransferResult, error) {
			result, err := sendStep(step)
			if step.Action == action && step.Gateway == goldenVoter1 {
				return nil, errInterrupted
			}
			return result, err
		}
		if _, err := session.PrepareUpgrade(f.listNodes("s00-gateway"), migration.UpgradeOptions{}); !errors.Is(err, errInterrupted) {
			t.Fatalf("the upgrade that is interrupted at action %d has the error %v", action, err)
		}
		f.cutPower(f.listNodes("s00-gateway")...)()
	}
	// Two voters accept the charter, and the third has lost its import.
	session, prepared, err := f.prepareUpgrade("s00", migration.UpgradeOptions{})
	requireNoError(t, err)
	f.cutPower(goldenVoter2)()
	if response := f.tryBeginImported(goldenVoter0, session, prepared); response.Err == nil || !strings.Contains(response.Err.Detail, "lacks the import") {
		t.Fatalf("the charter has the error %v", response.Err)
	}
	f.cutPower(f.listNodes("s00-gateway")...)()
	f.Run(2 * time.Minute)
	f.upgradeSites("s00", "s01")
	f.requireGoldenLedgers(archivePath)
	f.requireGoldenFleetContinues()
	for _, name := range f.listNodes("s00-gateway") {
		if files := f.listFilesContaining(name, "~transfer"); len(files) > 0 {
			t.Errorf("%s keeps %v", name, files)
		}
	}
}

// The converter alone rescues the log of one survivor. testdata/backup-v1.kwx is its frozen output for this archive,
// and stands for every backup in version 1 of the format.
func TestConvertedSurvivorAndGoldenBackupAreRestored(t *testing.T) {
	t.Parallel()
	const archivePath = "testdata/data-v3-paged.zip"
	for name, readBackup := range map[string]func(*goldenFleet) ([]byte, error){
		"golden": func(*goldenFleet) ([]byte, error) { return os.ReadFile("testdata/backup-v1.kwx") },
		"converted": func(f *goldenFleet) ([]byte, error) {
			directory := f.t.TempDir()
			requireNoError(f.t, copyToDirectory(f.GetDisk(goldenVoter1), directory, func(string) bool { return true }))
			// The script fails if the converter changes a file.
			const script = `before="$(cd "$1"; sha256sum *)"; "$0" --data-directory "$1" --site s00; test "$before" = "$(cd "$1"; sha256sum *)"`
			return exec.CommandContext(f.t.Context(), "sh", "-ec", script, requireConverter(f.t), directory).Output()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := loadGoldenFleet(t, archivePath)
			backup, err := readBackup(f)
			requireNoError(t, err)
			for _, name := range f.listNodes("s00-gateway") {
				f.SetDisk(name, store.NewMemFS())
			}
			f.startNodes(slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01-gateway")))
			f.upgradeSites("s01")
			f.restoreBackup("s00", backup)
			var expected, actual strings.Builder
			for line := range strings.Lines(readGoldenDescription(t, archivePath)) {
				if strings.HasPrefix(line, "  audit log s00") {
					fmt.Fprint(&expected, line)
				}
			}
			for _, voter := range f.listNodes("s00-gateway") {
				fmt.Fprintln(&actual, "  audit log", voter, message.ComputeDigest([]byte(f.describeAuditLog("s00", voter))))
			}
			if actual.String() != expected.String() {
				t.Errorf("the voters have\n%sexpected\n%s", &actual, &expected)
			}
			f.requireGoldenFleetContinues()
		})
	}
}

func TestVoterThatARestoreHasExcludedReportsItsReleasedLog(t *testing.T) {
	t.Parallel()
	f := loadGoldenFleet(t, "testdata/data-v3-paged.zip")
	backup, err := os.Open("testdata/backup-v1.kwx")
	requireNoError(t, err)
	defer func() { _ = backup.Close() }() // Nothing was written.
	survivors := []string{goldenVoter0, goldenVoter1}
	f.startNodes(survivors)
	session := f.openMigration(goldenVoter0, "s00")
	prepared, err := session.PrepareRestore(survivors, backup)
	requireNoError(t, err)
	if response := f.tryBeginImported(goldenVoter0, session, prepared); response == nil || response.Err != nil {
		t.Fatalf("the charter is answered with %+v", response)
	}
	f.Run(2 * time.Minute)
	f.startNodes([]string{goldenVoter2})
	f.Run(30 * time.Second)
	if phase := f.getPhase("s00"); !strings.Contains(phase.Reason, goldenVoter2+" has a log of an earlier release") || phase.RemainingWait == 0 {
		t.Errorf("the phase is %+v, expected a new hold that names %s", phase, goldenVoter2)
	}
}
