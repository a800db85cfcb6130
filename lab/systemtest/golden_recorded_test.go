package systemtest

import (
	"archive/zip"
	"errors"
	"flag"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// recordedDirectory has VERSION.zip and VERSION.txt for each release with histories, and VERSION.kwx, a backup of s00 in that state.
const recordedDirectory = "testdata/releases"

var createdVersion = flag.String("golden.create", "", "write VERSION.zip, .txt and .kwx in "+recordedDirectory+" with the current stored formats")

// storedFileKinds has the name of each file in a data directory, without its site and numbers. A MemFS has no birth times, and so no provenance.
var storedFileKinds = []string{
	"claims-N.log", "directory-N.log", "fallbacks-N.log", "feed-N.log", "feed-checkpoint", "inbox-N.log", "ledger~sN~audit-N-N.log", "ledger~sN~charter",
	"ledger~sN~importNvN~history-N.log", "ledger~sN~importNvN~history-N.log.index", "ledger~sN~importNvN~numberN", "ledger~sN~importNvN~raft-N.log", "ledger~sN~importNvN~raft.snapshot",
	"ledger~sN~logNvN~history-N.log", "ledger~sN~logNvN~raft-N.log", "ledger~sN~logNvN~raft.snapshot",
	"locations-N.log", "owner", "payload-N.log", "payload-N.log.index", "removals-N.log", "safety-N.log",
}

var fileNumberPattern = regexp.MustCompile(`[0-9a-f]{16}|\d+`)

func getRecordedOptions() fleetOptions {
	options := getGoldenOptions()
	options.hasZoneState, options.limits.MessageCacheBytes = true, smallCacheLimits.MessageCacheBytes
	return options
}

func (f *testFleet) describeSites() string {
	return f.describeLedgers() + f.describeStandingState("s00") + f.describeStandingState("s01")
}

// runWithEachRelease gives test a fleet whose nodes are all stopped, and the path of its files without their extension.
func runWithEachRelease(t *testing.T, test func(f *goldenFleet, pathPrefix string)) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(recordedDirectory, "*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no golden archive: %v", recordedDirectory, err)
	}
	for _, archivePath := range paths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			t.Parallel()
			f := loadArchive(t, archivePath, getRecordedOptions(), relaydaemon.Converter{Program: requireConverter(t)})
			f.log.Reset()
			test(f, strings.TrimSuffix(archivePath, ".zip"))
		})
	}
}

func (f *goldenFleet) readFile(path string) []byte {
	content, err := os.ReadFile(path)
	requireNoError(f.t, err)
	return content
}

func (f *goldenFleet) requireDescription(expected, actual string) {
	f.t.Helper()
	if difference := cmp.Diff(strings.Split(expected, "\n"), strings.Split(actual, "\n")); difference != "" {
		f.t.Fatalf("the fleet differs from its description (-expected +actual):\n%s", difference)
	}
}

// requireAssignedVersions compares what robot3, which was offline for the whole history, has got with the catalog.
func (f *goldenFleet) requireAssignedVersions() {
	for _, round := range goldenRounds {
		catalog := f.mustCall("s00", protocol.Request{Operation: &protocol.ArtifactsQuery{Artifact: artifact.Name("s00/" + round)}}).Artifacts[0].Catalog
		assigned := catalog[slices.IndexFunc(catalog, func(entry protocol.CatalogEntry) bool { return entry.Version.Name == "v1" })].Version
		f.waitUntil(settleTimeout, robot3+" has v1 of s00/"+round, func() bool {
			return slices.ContainsFunc(f.ListHandoffs(robot3), func(handoff *checker.Handoff) bool { return handoff.SHA256 == assigned.Digest.String() })
		})
	}
}

func (f *goldenFleet) findFirstWithheldMessage() message.ID {
	messages := slices.DeleteFunc(f.listGoldenMessages("s01"), func(status protocol.Status) bool { return status.ID.Sender != withheldSender })
	return messages[len(messages)-1].ID
}

// upgradeIfNeeded upgrades the sites whose logs have earlier rules, and reports whether there are any.
func (f *goldenFleet) upgradeIfNeeded(sites ...string) (isUpgraded bool) {
	for _, site := range sites {
		if f.diagnoseSite(f.selectGateway(site), site).Condition == charter.NeedsUpgrade {
			f.upgradeSites(site)
			isUpgraded = true
		}
	}
	return isUpgraded
}

func (f *goldenFleet) requireLiveLogIsFoundWithoutCharter(voter string) {
	files := voterrecord.SelectFiles(f.GetDisk(voter), "s00")
	expected, err := voterrecord.Read(files, f.listFiles(files))
	requireNoError(f.t, err)
	if actual, err := voterrecord.Read(store.NewMemFS(), f.listFiles(files)); err != nil || actual.LogName != expected.LogName {
		f.t.Errorf("without its charter, %s has the log %q and the error %v, expected %q", voter, actual.LogName, err, expected.LogName)
	}
}

func TestRecordedDataDirectoriesOpenInPlace(t *testing.T) {
	runWithEachRelease(t, func(f *goldenFleet, pathPrefix string) {
		actual := f.describeInboxes()
		// Without a network, a relay can have its rosters only from its own disk.
		f.SetFilter(func(_, _ *scenario.Node, _ []byte) bool { return false })
		f.startNodes(f.listGoldenRelays())
		actual += f.describeRosters()
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		expected, normalize := string(f.readFile(pathPrefix+".txt")), func(description string) string { return description }
		isUpgraded := f.upgradeIfNeeded("s00", "s01")
		if isUpgraded {
			normalize = omitEndedParts
		}
		f.requireDescription(normalize(expected), normalize(actual+f.describeSites()))
		for _, name := range f.listNodes("s00-gateway") {
			// An import has no lease records, so its feed differs from the stored copy.
			if !isUpgraded && f.countLogLines(name, continuedFeedLog) != 1 {
				f.t.Errorf("%s did not continue its stored feed", name)
			}
		}

		f.SetDisk(robot1, store.NewMemFS())
		f.startNodes([]string{robot1})
		if isUpgraded {
			f.resumeThrough(goldenVoter0)
		}
		if f.Run(settleTimeout); f.GetHealth(robot1).Ready {
			f.t.Error("a wiped robot is ready without the messages of s01 that the stored safety summaries name")
		}
		f.SetFilter(nil)
		f.waitUntilReady(robot1)
		// robot2 is still stopped, so its receipt comes from the claims that a relay has stored.
		withheld := f.findFirstWithheldMessage()
		f.waitUntilDelivered(settleTimeout, withheld, robot2)

		f.requireLiveLogIsFoundWithoutCharter(goldenVoter0)
		f.requireGoldenFleetContinues()
		f.waitForResult(robot2, buildWithheldResult(withheld))
		f.requireAssignedVersions()
		f.publishGoldenMap("map@1", append(generateGoldenMap(), "changed"...))
		if counters := f.GetCounters(robot2); counters.RebuildCount != 1 {
			f.t.Errorf("%s has the counters %+v, expected one payload that is rebuilt from its stored base", robot2, counters)
		}
		for line := range strings.Lines(f.log.String()) {
			if strings.Contains(line, "level=ERROR") {
				f.t.Errorf("a node logged: %s", line)
			}
		}
	})
}

func TestRecordedBackupIsRestored(t *testing.T) {
	runWithEachRelease(t, func(f *goldenFleet, pathPrefix string) {
		for _, name := range slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s00-relay")) {
			f.SetDisk(name, store.NewMemFS())
		}
		f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
		f.startNodes(f.listGoldenRelays())
		f.upgradeIfNeeded("s01")
		f.restoreBackup("s00", f.readFile(pathPrefix+".kwx"))
		_, expected, _ := strings.Cut(string(f.readFile(pathPrefix+".txt")), "ledger s00")
		// A restore pauses each rollout, and makes positions lapse again.
		expected = strings.NewReplacer("state running", "state paused", "true Europe/Amsterdam", "false Europe/Amsterdam").Replace(expected)
		f.requireDescription(omitEndedParts("ledger s00"+expected), omitEndedParts(f.describeSites()))
		f.SetFilter(nil)
		f.requireGoldenFleetContinues()
		f.resumeThrough(goldenVoter0)
		f.requireAssignedVersions()
	})
}

// TestGoldenHistoryWritesEveryKindOfFile also records the archive, if -golden.create is set.
func TestGoldenHistoryWritesEveryKindOfFile(t *testing.T) {
	t.Parallel()
	files, kinds, options := map[string][]byte{}, map[string]bool{}, getRecordedOptions()
	var authority fleet.Authority
	options.configure = func(node *engine.Config, nodeAuthority *fleet.Authority) {
		name := node.Credentials.Certificate.Name
		files[path.Join(name, config.CredentialsFileName)] = config.EncodeCredentials(node.Credentials)
		files[path.Join(name, config.RostersFileName)] = config.EncodeRosters(node.Rosters)
		authority = *nodeAuthority
	}
	f := startFleet(t, options)
	f.runGoldenHistory(authority)
	backup := f.writeBackup("s00")
	description := f.describeRosters() + f.describeSites()
	f.cutPower(f.listNodes("")...)
	for _, name := range f.listNodes("") {
		for _, fileName := range f.listFiles(f.GetDisk(name)) {
			kinds[fileNumberPattern.ReplaceAllString(fileName, "N")] = true
			files[path.Join(name, config.DataDirectoryName, fileName)] = storetest.ReadFile(t, f.GetDisk(name), fileName)
		}
	}
	if difference := cmp.Diff(storedFileKinds, slices.Sorted(maps.Keys(kinds))); difference != "" {
		t.Fatalf("the kinds of files differ (-expected +actual). A new kind needs a check in TestRecordedDataDirectoriesOpenInPlace:\n%s", difference)
	}
	if *createdVersion != "" {
		prefix := filepath.Join(recordedDirectory, *createdVersion)
		writeArchive(t, prefix+".zip", files)
		requireNoError(t, errors.Join(os.WriteFile(prefix+".txt", []byte(f.describeInboxes()+description), 0o644), os.WriteFile(prefix+".kwx", backup, 0o644)))
	}
}

func writeArchive(t *testing.T, archivePath string, files map[string][]byte) {
	output, err := os.Create(archivePath)
	requireNoError(t, err)
	archive := zip.NewWriter(output)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		writer, err := archive.Create(name)
		requireNoError(t, err)
		_, err = writer.Write(files[name])
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(archive.Close(), output.Close()))
}
