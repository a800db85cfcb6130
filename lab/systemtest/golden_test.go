package systemtest

import (
	"archive/zip"
	"io/fs"
	"path"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/lab/scenario"
)

// A golden archive NAME.zip has the credentials, the first rosters and the data directory of each node of one fleet.
// NAME.txt describes that fleet just before its power was cut. Neither changes after its release. The archives data-v1
// to data-v3 are those of the three releases without histories, and later ones are in recordedDirectory.

// upgradeOutage is the wall-clock time between the creation of an archive and the start of the fleet that opens it.
const upgradeOutage = 24 * time.Hour

func getGoldenOptions() fleetOptions {
	return fleetOptions{
		sites: []string{"{gateway: 3, relay: 1, scanner: 1, robot: 4}", "{gateway: 3, robot: 1}"}, robotClass: fastRobotClass,
		limits: protocol.Limits{History: time.Minute}, manualApplications: []string{robot1, goldenScanner},
	}
}

// goldenFleet is a fleet whose nodes start on the disks of a golden archive.
type goldenFleet struct {
	*testFleet
	startFunctions map[string]func()
	// messageCacheBytes is the limit of that name for each node that starts.
	messageCacheBytes uint64
}

func (f *goldenFleet) startNodes(names []string) {
	for _, name := range names {
		f.startFunctions[name]()
	}
}

// loadGoldenFleet returns a fleet of a release without histories, whose nodes are all stopped.
func loadGoldenFleet(t *testing.T, archivePath string) *goldenFleet {
	return loadArchive(t, archivePath, getGoldenOptions(), relaydaemon.Converter{Program: requireConverter(t)})
}

// loadArchive returns a fleet whose nodes are all stopped. options must be those with which the archive was created.
func loadArchive(t *testing.T, archivePath string, options fleetOptions, converter relaydaemon.Converter) *goldenFleet {
	archive, err := zip.OpenReader(archivePath)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, archive.Close()) })
	readFile := func(elements ...string) []byte {
		data, err := fs.ReadFile(archive, path.Join(elements...))
		requireNoError(t, err)
		return data
	}
	f, isLoaded := &goldenFleet{startFunctions: map[string]func(){}, messageCacheBytes: options.limits.MessageCacheBytes}, false
	options.configure = func(node *engine.Config, _ *fleet.Authority) {
		if !isLoaded {
			return
		}
		node.Limits.MessageCacheBytes = f.messageCacheBytes
		node.RelayProvider = relayrole.Provider{Converter: diskConverter{Converter: converter, disk: node.FS}}
		name, getWallTime := node.Credentials.Certificate.Name, node.WallTime
		node.WallTime = func() time.Time { return getWallTime().Add(upgradeOutage) }
		*node.Credentials, err = config.DecodeCredentials(readFile(name, config.CredentialsFileName))
		requireNoError(t, err)
		node.Rosters, err = config.DecodeRosters(readFile(name, config.RostersFileName))
		requireNoError(t, err)
	}
	f.testFleet = startFleet(t, options)
	for _, name := range f.listNodes("") {
		f.startFunctions[name] = f.injectFault(scenario.ActionKill, name)
		entries, err := fs.ReadDir(archive, path.Join(name, config.DataDirectoryName))
		requireNoError(t, err)
		disk := store.NewMemFS()
		for _, entry := range entries {
			storetest.WriteFile(t, disk, entry.Name(), readFile(name, config.DataDirectoryName, entry.Name()))
		}
		f.SetDisk(name, disk)
	}
	f.Run(settleTimeout)
	isLoaded = true
	return f
}

// requireGoldenFleetContinues checks the state that no query shows: payloads, idempotency keys, subjects, sequences and tombstones.
func (f *goldenFleet) requireGoldenFleetContinues() {
	var retained []message.ID
	for _, status := range f.listGoldenMessages("s00") {
		f.digests[status.ID.String()] = status.Digest
		if !status.Expired && status.MinFormat == message.FormatV1 && status.ID.Sender == defaultSender {
			retained = append([]message.ID{status.ID}, retained...)
		}
	}
	for _, round := range goldenRounds {
		if status := f.mustCall("s00", protocol.Request{Operation: f.buildPublish(buildGoldenClosure(round))}).Status; !status.Replayed {
			f.t.Errorf("the idempotency key of round %s was forgotten: the closure is now %s", round, status.ID)
		}
	}
	f.requirePublishError(protocol.Publish{Subject: "z00", IfLatest: retained[0].String()}, protocol.PreconditionFailed)
	next := f.publishMessage(protocol.Publish{})
	if !next.Serial.After(retained[len(retained)-1].Serial) {
		f.t.Errorf("%s does not follow %s", next, retained[len(retained)-1])
	}
	// robot2 keeps its disk. robot3 was offline for the whole history, so all that it gets comes from the stored feeds and payloads.
	f.startNodes([]string{robot2, robot3})
	f.waitUntilDelivered(settleTimeout, next, robot2, robot3)
	var gapCount int
	var actual []string
	for _, handoff := range f.ListHandoffs(robot3) {
		if handoff.Sender != defaultSender {
			continue
		} else if handoff.IsGap {
			gapCount += int(handoff.LastSequence - handoff.FirstSequence + 1)
			continue
		}
		f.checkDigest(robot3, handoff.ID, handoff.SHA256)
		actual = append(actual, handoff.ID)
	}
	if difference := cmp.Diff(formatIDs(append(retained, next)...), actual); difference != "" || gapCount != goldenGapCount {
		f.t.Errorf("%s got gap notices for %d messages, expected %d, and these messages (-expected +actual):\n%s", robot3, gapCount, goldenGapCount, difference)
	}
}
