package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

var releasedRevision = flag.String("upgrade-from", "", "Git revision of the release that TestUpgrade starts from, such as 77f2f04")

const (
	// antwerp borrows two voters.
	upgradeFleetFile = `
%s
sites:
  - name: rotterdam
    zones: [storage, packing]
    gateways: [{address: %q}, {address: %q}, {address: %q}]
    devices:
      - {class: robot, zone: storage, count: 2}
      - {name: firmware, class: robot, zone: storage}
      - {name: absent, class: robot, zone: packing}
      - {name: retired, class: scanner}
      - {name: sleeper, class: scanner, labels: {shift: night}}
  - name: antwerp
    zones: [dock]
    gateways: [{address: %q}]
    devices: [{name: remote, class: robot, zone: dock}]
`
	// ghent is added later, so that it lends no voter, and is upgraded last.
	// Its robot has no zone state, and refuses the marker of the new history.
	lastSiteFile = `
classes: {robot: {content_types: [application/octet-stream]}}
sites:
  - name: ghent
    zones: [quay]
    gateways: [{address: %q}, {address: %q}, {address: %q}]
    devices: [{name: last, class: robot, zone: quay}]
`
	remoteGateway, remoteRobot, lastRobot, cLeaf = "antwerp-gateway-0000", "remote", "last", "firmware"

	// releasedVersion distinguishes the released binary from the one under test.
	releasedVersion = "v0.0.0-released"

	// loadedMessageCount is published to all robots before the gateways are killed.
	loadedMessageCount = 40
	publishInterval    = 20 * time.Millisecond
	// holdDuration exceeds the time in which a serving ledger gives a marked robot its lease.
	holdDuration    = 6 * time.Second
	maxRotationSkip = time.Minute
	// sleeper confirms one message of the release, and is never started again. Only the converted log has its receipt.
	sleeper = "sleeper"
	// describeMembers prints what the rosters have, from the output of `members list --json`.
	describeMembers = `jq -c '[.members[] | {site, index, name, class, role, labels}] | sort_by(.site, .index)'`
	// listOldLogs prints the files of the released logs of the sites that match a regular expression.
	listOldLogs = "ls machines/*/data | grep -E '^ledger~%s~(raft|history|(log[0-9]+|import[0-9a-f]+)~)'"
)

var (
	firstGateways = []string{gateway0, gateway1, gateway2, remoteGateway}
	firstRobots   = []string{robot0, robot1, cLeaf}
	lastGateways  = []string{"ghent-gateway-0000", "ghent-gateway-0001", "ghent-gateway-0002"}
)

// upgradeTest upgrades the gateways of a released fleet. Its robots and its C leaf keep running that release,
// except for robot0 at the end.
type upgradeTest struct {
	*shell
	token string
	// addresses is by the name of the gateway.
	addresses map[string]string
	// repetitionCount is the number of times that runUpgrade has repeated a command.
	repetitionCount int

	mutex sync.Mutex
	// accepted has the messages to every robot, in order.
	accepted []acceptedMessage
	// unanswered has the publishes that were in progress when the gateways were killed.
	unanswered []acceptedMessage
	// sleeperMessageID is the message that sleeper has confirmed.
	sleeperMessageID string
}

type acceptedMessage struct {
	client.Status
	key     string
	payload []byte
}

func TestUpgrade(t *testing.T) {
	if *releasedRevision == "" {
		t.Skip("needs -upgrade-from and the Git history")
	}
	u := &upgradeTest{shell: installBinary(t), addresses: map[string]string{}}
	u.Cleanup(u.logHealthAfterFailure)
	u.buildRelease()
	u.startReleasedFleet()
	u.fillLog()
	closureID := u.changeReleasedFleet()
	u.waitUntilMotion(true, firstRobots...)
	u.killGatewaysUnderLoad()
	u.waitUntilMotion(false, firstRobots...)
	stopWatch := u.watchStandstill(firstRobots...)

	u.startGateways(gateway0, gateway1, remoteGateway)
	u.requireRefusal("antwerp", "kernwick-convert is neither beside", "packaging/converter/build")
	u.runCommandLine(`mv kernwick-convert "$(dirname "$(command -v kernwick)")"`)
	u.runUpgrade("antwerp", "began history")
	u.checkReleasedVoterCountsAsDown()
	u.checkOldLedgerStaysDown()
	u.runExpecting(128+int(syscall.SIGKILL), "timeout -s KILL 2 kernwick sites upgrade rotterdam --dir fleet; exit")
	u.runUpgrade("rotterdam", "began history", "kernwick sites resume rotterdam")
	u.runUpgrade("rotterdam", "already upgraded")
	u.finishHold("rotterdam", stopWatch)
	u.resumeSite("rotterdam", map[string]string{robot0: "storage", robot1: "storage", cLeaf: "storage"}, "--absent "+absentRobot)
	u.waitUntilMotion(true, firstRobots...)
	u.resumeSite("antwerp", map[string]string{remoteRobot: "dock"}, "")
	u.checkZones(closureID)
	u.upgradeLastSite()
	u.waitUntilPrinted(`echo "old files: $(`+fmt.Sprintf(listOldLogs, "[a-z]+")+` | wc -l)."`, "old files: 0.")

	u.startReleasedNode(absentRobot)
	u.checkLedger()
	u.upgradeRobot()
	u.checkDeliveries()
	u.checkFleetDirectory()
}

// runUpgrade runs `sites upgrade`. It repeats that only after the refusal for a voter that has not answered within 2 s, as on a stalled machine.
// The whole test has fewer repetitions than sites, so it fails if the first attempt is always refused.
func (u *upgradeTest) runUpgrade(site string, expectedTexts ...string) {
	u.Helper()
	const maxRepetitionCount = 2
	// The first addresses are those of the site that is upgraded last.
	commandLine := "kernwick sites upgrade " + site + " --dir fleet --api " + u.listURLs(slices.Concat(lastGateways, firstGateways))
	for ; ; u.repetitionCount++ {
		_, printed, exitCode := u.executeCommandLine(commandLine)
		u.Logf("$ %s\n%s", commandLine, printed)
		if exitCode == 0 && containsAll(printed, expectedTexts) {
			return
		}
		if u.repetitionCount == maxRepetitionCount || !strings.Contains(printed, "needs all its voters, but voters do not answer") {
			u.Fatalf("exit code is %d; expected 0 and the texts %q", exitCode, expectedTexts)
		}
	}
}

// logHealthAfterFailure shows the relays of each robot, which a released one does not log.
func (u *upgradeTest) logHealthAfterFailure() {
	for _, name := range []string{robot0, robot1, remoteRobot, lastRobot} {
		if u.Failed() {
			output, _ := u.newCommand(context.Background(), formatHealthCommand(name)).CombinedOutput()
			u.Logf("health of %s: %s", name, output)
		}
	}
}

// isFirstRelease reports whether the released fleet has no zone closures and no settings.
func isFirstRelease() bool { return strings.HasPrefix(*releasedRevision, "77f2f04") }

// hasMachineIDs reports whether the release binds a key to the first machine that uses it.
func hasMachineIDs() bool { return strings.HasPrefix(*releasedRevision, "a102d81a") }

// hasHistories reports whether the release needs `sites start`, and its relays link with those of this one.
func hasHistories() bool { return strings.HasPrefix(*releasedRevision, "1fa760ee") }

// startReleasedSites begins the first history of each site that needs one.
func (u *upgradeTest) startReleasedSites() {
	if hasHistories() {
		u.runCommandLine("kernwick-released sites start --dir fleet")
	}
}

// buildRelease keeps the converter out of PATH.
func (u *upgradeTest) buildRelease() {
	directory := u.TempDir()
	build := exec.CommandContext(u.Context(), "bash", "-e", "-o", "pipefail", "-c", `packaging/converter/build "$2/kernwick-convert"
		git archive "$0" | tar -x -C "$1"; cd "$1"; go build -trimpath -ldflags "$3" -o kernwick-released ./cmd/kernwick
		make -C examples/c-leaf BUILD_DIRECTORY="$1"`, *releasedRevision, directory, u.directory,
		"-X github.com/kernwick/kernwick/internal/base/buildinfo.releaseVersion="+releasedVersion)
	build.Dir = ".."
	if output, err := build.CombinedOutput(); err != nil {
		u.Fatalf("build revision %s: %v\n%s", *releasedRevision, err, output)
	}
	u.exportVariable("PATH", directory+":"+u.runCommandLine("echo $PATH"))
}

func (u *upgradeTest) startReleasedNode(name string) {
	u.startCommand(name, fmt.Sprintf("kernwick-released node --config machines/%s/node.yaml --log-format json", name))
}

func (u *upgradeTest) startGateways(names ...string) {
	for _, name := range names {
		u.startNode(name)
	}
	for _, name := range names {
		u.waitUntilPrinted("curl -sS -w ' %{http_code}' http://"+u.addresses[name]+"/healthz", " 200")
	}
}

func (u *upgradeTest) reserveAddresses(gateways []string) (addresses []any) {
	for _, name := range gateways {
		u.addresses[name] = u.reserveAddress()
		addresses = append(addresses, u.addresses[name])
	}
	return addresses
}

func (u *upgradeTest) listURLs(gateways []string) string {
	var urls []string
	for _, name := range gateways {
		urls = append(urls, "http://"+u.addresses[name])
	}
	return strings.Join(urls, ",")
}

func (u *upgradeTest) startReleasedFleet() {
	classes := "classes: {robot: {zone_state: true}}"
	if isFirstRelease() {
		classes = ""
	}
	u.writeFile("fleet.yaml", fmt.Sprintf(upgradeFleetFile, slices.Concat([]any{classes}, u.reserveAddresses(firstGateways))...))
	u.writeFile("ghent.yaml", fmt.Sprintf(lastSiteFile, u.reserveAddresses(lastGateways)...))
	u.writeFile("closure.json", `{"closed": "storage"}`)
	u.runCommandLine("kernwick-released init fleet.yaml --dir fleet; cp -r fleet/nodes/* machines/")
	if hasMachineIDs() {
		for _, name := range []string{robot0, robot1} {
			u.runCommandLine(fmt.Sprintf(`cd machines/%s; echo SN-4711-%[1]s >serial; echo "machine_id_file: $PWD/serial" >>node.yaml`, name))
		}
	}
	u.token = strings.TrimSpace(u.runCommandLine("cat fleet/admin.token"))
	u.exportVariable("KERNWICK_API", u.listURLs(firstGateways))
	u.exportVariable("KERNWICK_TOKEN", u.token)
	names := slices.Concat(firstGateways, []string{robot0, robot1, remoteRobot})
	for _, name := range names {
		u.startReleasedNode(name)
	}
	u.startCommand(cLeaf, fmt.Sprintf("kernwick-leaf machines/%s/credentials.pem inbox-%[1]s %s=%s %s=%s >leaf-output",
		cLeaf, gateway0, u.addresses[gateway0], gateway1, u.addresses[gateway1]))
	u.startReleasedSites()
	u.waitUntilReady(names...)
	u.runCommandLine("kernwick-released sites add ghent ghent.yaml --dir fleet")
	names = append(slices.Clone(lastGateways), lastRobot)
	for _, name := range names {
		u.runCommandLine("cp -r fleet/nodes/" + name + " machines/")
		u.startReleasedNode(name)
	}
	u.startReleasedSites()
	u.waitUntilReady(names...)
	u.waitUntilPrinted(`echo "sites: $(kernwick-released sites | grep -c 3/3)"`, "sites: 3")
}

// sendPublish uses plain HTTP, which every release answers.
func (u *upgradeTest) sendPublish(ctx context.Context, gateway, parameters, key string, payload []byte) (status client.Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+u.addresses[gateway]+"/v1/messages?"+parameters, bytes.NewReader(payload))
	if err != nil {
		return status, err
	}
	request.Header.Set("Authorization", "Bearer "+u.token)
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusAccepted {
		return status, fmt.Errorf("status %d, body %s: %w", response.StatusCode, body, err)
	}
	return status, json.Unmarshal(body, &status)
}

// publishToRobots records the message. An error leaves its outcome unknown.
func (u *upgradeTest) publishToRobots(ctx context.Context, gateway string, sent acceptedMessage) (err error) {
	if sent.Status, err = u.sendPublish(ctx, gateway, "to=class%3Drobot&sender="+sent.Sender, sent.key, sent.payload); err == nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.accepted = append(u.accepted, sent)
	}
	return err
}

func newMessage(sender string, size int) acceptedMessage {
	created := acceptedMessage{Status: client.Status{Sender: sender}, key: rand.Text(), payload: make([]byte, size)}
	_, _ = rand.Read(created.payload) // Read never fails.
	return created
}

// fillLog publishes until each voter of rotterdam has written a snapshot.
func (u *upgradeTest) fillLog() {
	const writerCount, messageCount = 4, 400
	var group sync.WaitGroup
	for range writerCount {
		group.Go(func() {
			for range messageCount / writerCount {
				_, err := u.sendPublish(u.Context(), gateway0, "sender=rotterdam/filler&to=name%3D"+gateway0, rand.Text(), make([]byte, 16<<10))
				if err != nil {
					u.Errorf("publish: %v", err)
				}
			}
		})
	}
	group.Wait()
	u.waitUntilPrinted("ls machines/*/data/*rotterdam*snap*", gateway0, gateway1, gateway2)
}

// changeReleasedFleet leaves changes in the log's tail. It returns the ID of a closure, if the release has them.
func (u *upgradeTest) changeReleasedFleet() (closureID string) {
	u.runCommandLine("kernwick-released members remove retired")
	u.runCommandLine("kernwick-released tokens create lost --action read --dir fleet >lost.token; kernwick-released tokens revoke $(cat lost.token)")
	u.startReleasedNode(sleeper)
	confirmed, err := u.sendPublish(u.Context(), gateway0, "sender=rotterdam/notices&to=name%3D"+sleeper, rand.Text(), []byte("notice"))
	u.requireSuccess(err)
	u.sleeperMessageID = confirmed.ID
	u.runCommandLine("kernwick-released status "+confirmed.ID+" --wait 30s", "complete")
	u.stopCommand(sleeper, syscall.SIGTERM)
	u.runCommandLine("kernwick-released members list --json | "+describeMembers+" | tee released-members", `"shift":"night"`)
	if !isFirstRelease() {
		output := u.runCommandLine("kernwick-released zones close rotterdam/storage --payload closure.json --holder door --wait 0 --json || test $? = 3")
		closureID = decodeOutput[client.ClosureResult](u.shell, output).ClosureID
	}
	return closureID
}

// killGatewaysUnderLoad leaves ghent running. Each sender's last publish has an unknown outcome, and is repeated later.
func (u *upgradeTest) killGatewaysUnderLoad() {
	ctx, cancel := context.WithCancel(u.Context())
	var group sync.WaitGroup
	for _, sender := range []string{"rotterdam/orders", "antwerp/orders"} {
		group.Go(func() {
			sizes := []int{10, 1000, 100, 40_000, 300}
			for index := 0; ; index++ {
				sent := newMessage(sender, sizes[index%len(sizes)])
				if u.publishToRobots(ctx, gateway0, sent) != nil {
					u.mutex.Lock()
					defer u.mutex.Unlock()
					u.unanswered = append(u.unanswered, sent)
					return
				}
				time.Sleep(publishInterval)
			}
		})
	}
	for deadline := time.Now().Add(commandTimeout); u.countAccepted() < loadedMessageCount && time.Now().Before(deadline); {
		time.Sleep(publishInterval)
	}
	u.runCommandLine("kernwick-released audit export >released-audit; grep -c publish released-audit")
	for _, name := range firstGateways {
		u.signalCommand(name, syscall.SIGKILL)
	}
	cancel()
	group.Wait()
	for _, name := range firstGateways {
		u.waitForExit(name)
	}
	if len(u.accepted) < loadedMessageCount {
		u.Fatalf("the released fleet accepted %d messages, expected %d", len(u.accepted), loadedMessageCount)
	}
}

func (u *upgradeTest) countAccepted() int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return len(u.accepted)
}

func (u *upgradeTest) checkOldLedgerStaysDown() {
	const advice = "kernwick sites upgrade rotterdam --dir FLEET"
	u.waitUntilLogged(gateway0, advice)
	u.waitUntilPrinted("kernwick sites", advice, "voter "+gateway0+" is reachable; only the upgrade reads the log")
	u.runExpecting(exitCodeError, "kernwick sites start rotterdam --dir fleet --wait 20s", advice)
	u.runExpecting(exitCodeError, "kernwick sites recover rotterdam --accept-data-loss", advice)
}

// requireRefusal also requires that the upgrade changes no file of the site.
func (u *upgradeTest) requireRefusal(site string, expectedTexts ...string) {
	u.Helper()
	hashFiles := fmt.Sprintf("sha256sum machines/*-000[01]/data/ledger~%s~*; find fleet -path 'fleet/histories/%[1]s*'", site)
	before := u.runCommandLine(hashFiles)
	u.runExpecting(exitCodeError, "kernwick sites upgrade "+site+" --dir fleet --api "+u.listURLs(firstGateways[:2]), expectedTexts...)
	if after := u.runCommandLine(hashFiles); after != before {
		u.Fatalf("the refused upgrade changed the files\n%s\nto\n%s", before, after)
	}
}

// checkReleasedVoterCountsAsDown starts the last voter of rotterdam, at first with the release, which shares no ledger with the others.
func (u *upgradeTest) checkReleasedVoterCountsAsDown() {
	u.startReleasedNode(gateway2)
	u.requireRefusal("rotterdam", "needs every voter", gateway2)
	u.waitUntilPrinted("kernwick sites --json --api "+u.listURLs(firstGateways[:2])+
		` | jq -c '.sites[].voters[] | select(.name == "`+gateway2+`") | [.reachable]' || true`, fmt.Sprintf("[%t]", hasHistories()))
	u.stopCommand(gateway2, syscall.SIGTERM)
	u.startGateways(gateway2)
}

func (u *upgradeTest) reportPositions(zones map[string]string) {
	for name, zone := range zones {
		u.runCommandLine("kernwick members move " + name + " --ttl 1m --zone " + zone)
	}
}

func (u *upgradeTest) waitUntilMarked(site string) {
	u.Helper()
	u.runCommandLine(fmt.Sprintf(listOldLogs, site), "raft-")
	u.runCommandLine("kernwick sites | grep "+site+" || true", "held")
	// While no relay is current, a robot of the first release rotates, and skips each for up to a minute. It may thus be
	// at a gateway of ghent, which cannot give it this history.
	listUnmarked := `kernwick sites --json | jq -c '.sites[] | select(.name == "` + site + `") | .hold.unmarked_robots - ["` + absentRobot + `"]'`
	for deadline := time.Now().Add(maxRotationSkip + commandTimeout/2); time.Now().Before(deadline); time.Sleep(time.Second) {
		if unmarked, _, _ := u.executeCommandLine(listUnmarked); unmarked == "[]\n" {
			break
		}
	}
}

// finishHold lets the watch of watchStandstill see robots that have the marker.
func (u *upgradeTest) finishHold(site string, stopWatch func()) {
	u.waitUntilMarked(site)
	time.Sleep(holdDuration)
	stopWatch()
}

func (u *upgradeTest) resumeSite(site string, zones map[string]string, flags string) {
	u.Helper()
	u.waitUntilMarked(site)
	u.reportPositions(zones)
	u.runCommandLine("kernwick sites resume "+site+" "+flags, "serving again")
}

// checkZones clears a zone with two released robots and a released C leaf, none of which has restarted.
func (u *upgradeTest) checkZones(closureID string) {
	u.reportPositions(map[string]string{absentRobot: "packing"})
	u.runCommandLine("kernwick members immobilize " + absentRobot + " --for 10m --reason 'switched off'")
	if closureID != "" {
		u.runCommandLine("kernwick zones clearance rotterdam/storage --wait 30s", "none of the 3 robots")
		u.runCommandLine("kernwick zones release rotterdam/storage --holder door --closure-id " + closureID)
	}
	u.runExpecting(exitCodePending, "kernwick zones clearance rotterdam/storage", "(open)")
	u.runCommandLine("kernwick zones close rotterdam/storage --payload closure.json --holder door --wait 30s", "none of the 3 robots")
	u.waitUntilReady(robot0, robot1, remoteRobot)
}

// upgradeLastSite publishes in both directions while ghent still runs the release.
func (u *upgradeTest) upgradeLastSite() {
	for _, sent := range u.unanswered {
		u.requireSuccess(u.publishToRobots(u.Context(), gateway0, sent))
	}
	u.requireSuccess(u.publishToRobots(u.Context(), gateway0, newMessage("rotterdam/orders", 40_000)))
	waiting := u.accepted[len(u.accepted)-1].ID
	expectedCounts := "delivered to 4 of 6"
	if hasHistories() {
		expectedCounts = "delivered to 5 of 6"
	}
	u.waitUntilPrinted("kernwick status "+waiting, "pending", expectedCounts)
	u.requireSuccess(u.publishToRobots(u.Context(), lastGateways[0], newMessage("ghent/orders", 40_000)))
	for _, name := range lastGateways {
		u.stopCommand(name, syscall.SIGTERM)
	}
	u.waitUntilMotion(false, lastRobot)
	stopWatch := u.watchStandstill(lastRobot)
	u.startGateways(lastGateways...)
	u.runUpgrade("ghent", "began history")
	u.finishHold("ghent", stopWatch)
	u.resumeSite("ghent", map[string]string{lastRobot: "quay"}, "")
	u.waitUntilMotion(true, lastRobot)
}

func (u *upgradeTest) checkLedger() {
	for _, sent := range u.accepted {
		replayed, err := u.sendPublish(u.Context(), gateway1, "to=class%3Drobot&sender="+sent.Sender, sent.key, sent.payload)
		if err != nil || !replayed.Replayed || replayed.ID != sent.ID {
			u.Errorf("the key of %s gives %+v and the error %v", sent.ID, replayed, err)
		}
	}
	u.runCommandLine("kernwick status "+u.sleeperMessageID, "complete: delivered to 1 of 1")
	u.runCommandLine("kernwick members list --json | " + describeMembers + " | diff released-members -")
	u.runCommandLine("kernwick members list --removed -l name=retired", "removed")
	u.runExpecting(exitCodeError, "kernwick sites --token $(cat lost.token)", "revoked")
	// Each event must keep every field that the release has exported.
	const countChangedEvents = `jq -n --slurpfile old released-audit --slurpfile new audit '($new | INDEX(.site + .position)) as $events | ` +
		`[$old[] | select(($events[.site + .position] // {}) as $event | $event * . != $event)] | length'`
	u.waitUntilPrinted(`kernwick audit export >audit; echo "changed $(`+countChangedEvents+`), gaps $(grep -c '"kind":"gap"' audit)."`, "changed 0, gaps 0.")
}

// upgradeRobot restarts robot0 with this release, on a directory whose messages no application has read yet.
func (u *upgradeTest) upgradeRobot() {
	u.stopCommand(robot0, syscall.SIGTERM)
	u.startNode(robot0)
	u.waitUntilReady(robot0)
	u.waitUntilPrinted(`echo "upgraded $(kernwick members list | grep -cF "$(kernwick version | cut -d' ' -f2)")."`,
		fmt.Sprintf("upgraded %d.", len(firstGateways)+len(lastGateways)+1))
	expected := releasedVersion
	if isFirstRelease() {
		expected = client.FirstReleaseVersion
	}
	u.runCommandLine("kernwick members list -l name="+robot1, expected)
}

// checkDeliveries requires that each robot's application gets exactly the accepted payloads, in the order of each sender.
func (u *upgradeTest) checkDeliveries() {
	api, err := client.New(client.Config{Addresses: strings.Split(u.listURLs(firstGateways), ","), Token: u.token})
	u.requireSuccess(err)
	defer api.Close()
	expected := map[string][][sha256.Size]byte{}
	for _, sent := range u.accepted {
		final, err := api.Wait(u.Context(), sent.ID, client.LevelDelivered, commandTimeout)
		if err != nil || final.Outcome != client.OutcomeComplete {
			u.Fatalf("message %s has the status %+v and the error %v", sent.ID, final, err)
		}
		expected[sent.Sender] = append(expected[sent.Sender], sha256.Sum256(sent.payload))
	}
	for _, name := range []string{robot0, robot1, absentRobot, remoteRobot, lastRobot, cLeaf} {
		directory, prefix := filepath.Join(u.directory, "inbox-"+name), ""
		if name != cLeaf {
			prefix = "[0-9]*-"
			program := "kernwick-released"
			if name == robot0 {
				program = "kernwick"
			}
			u.startCommand("receive-"+name, fmt.Sprintf("%s receive --config machines/%s/node.yaml --output-directory %s", program, name, directory))
		}
		for sender, digests := range expected {
			pattern := filepath.Join(directory, prefix+strings.Replace(sender, "/", "~", 1)+"~*")
			u.waitUntilPrinted(`echo "files: $(ls `+pattern+` | wc -l)."`, fmt.Sprintf("files: %d.", len(digests)))
			paths, err := filepath.Glob(pattern)
			u.requireSuccess(err)
			for index, path := range paths {
				if payload, err := os.ReadFile(path); err != nil || sha256.Sum256(payload) != digests[index] {
					u.Fatalf("%s has sha256 %x (error %v), expected %x", path, sha256.Sum256(payload), err, digests[index])
				}
			}
		}
	}
	u.Logf("each robot got all %d messages", len(u.accepted))
}

// checkFleetDirectory takes the last upgrade step, and changes the fleet with the directory of the release.
func (u *upgradeTest) checkFleetDirectory() {
	if hasMachineIDs() {
		for _, name := range []string{robot0, robot1} {
			u.runCommandLine("kernwick members list -l name=" + name + " | grep connected | grep -v unbound")
		}
	}
	u.runCommandLine("kernwick members bind --site rotterdam --dir fleet")
	u.runCommandLine("kernwick members enroll added --site rotterdam --class robot --zone storage --dir fleet; cp -r fleet/nodes/added machines/")
	u.startNode("added")
	u.waitUntilReady("added")
	u.runCommandLine("kernwick sites backup rotterdam --output rotterdam.kwx", "1 closures")
}
