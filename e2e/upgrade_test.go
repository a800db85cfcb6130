package e2e

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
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
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

var releasedRevision = flag.String("upgrade-from", "", "Git revision of the release that TestRollingUpgrade starts from, such as 77f2f04")

const (
	upgradeFleetFile = `
sites:
  - name: rotterdam
    zones: [storage, packing]
    gateways: [{address: %q}, {address: %q}, {address: %q}]
    devices: [{class: robot, zone: storage, count: 2}, {name: absent, class: robot, zone: packing}]
  - name: antwerp
    zones: [dock]
    gateways: [{address: %q}]
    devices: [{name: remote, class: robot, zone: dock}]
`
	remoteGateway, remoteRobot, spareGateway = "antwerp-gateway-0000", "remote", "rotterdam-spare"

	// releasedVersion distinguishes the released binary from the one under test.
	releasedVersion = "v0.0.0-released"

	// messagesPerStep are published and confirmed between two changes of the fleet.
	messagesPerStep = 30
	publishInterval = 30 * time.Millisecond
)

// upgradeTest has a site of three voters and one that borrows two of them. robot0 is the only robot that is upgraded.
type upgradeTest struct {
	*shell
	api *client.Client
	// gatewayURLs is by name.
	gatewayURLs map[string]string

	mutex    sync.Mutex
	accepted []*client.Status
}

func TestRollingUpgrade(t *testing.T) {
	if *releasedRevision == "" {
		t.Skip("needs -upgrade-from and the Git history")
	}
	u := &upgradeTest{shell: installBinary(t), gatewayURLs: map[string]string{}}
	u.buildRelease()
	u.startReleasedFleet()
	u.fillLog()
	stopLoad := u.startLoad()
	u.waitForConfirmations()
	u.runCommandLine("kernwick-released audit export >released-audit; grep -c publish released-audit")

	for _, name := range []string{gateway0, remoteGateway, gateway1, gateway2, robot0} {
		u.stopCommand(name, syscall.SIGTERM)
		u.startNode(name)
		u.waitUntilReady(name)
		u.waitForVoters()
		u.waitForConfirmations()
	}
	u.checkZones()
	u.checkVersions()
	u.replaceLeader()
	stopLoad()
	u.startReleasedNode(absentRobot)
	u.checkDeliveries()
	u.waitUntilPrinted(`kernwick audit export | grep -o '"position":"[^"]*"' >positions; `+
		`echo "missing $(grep -o '"position":"[^"]*"' released-audit | grep -cvxFf positions)."`, "missing 0.")
	u.recoverSite()
}

func (u *upgradeTest) buildRelease() {
	directory := u.TempDir()
	build := exec.CommandContext(u.Context(), "bash", "-e", "-o", "pipefail", "-c",
		`git archive "$0" | tar -x -C "$1"; cd "$1"; go build -ldflags "$2" -o kernwick-released ./cmd/kernwick`, *releasedRevision, directory,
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

func (u *upgradeTest) startReleasedFleet() {
	gateways := []string{gateway0, gateway1, gateway2, remoteGateway}
	var addresses, urls []string
	for _, name := range gateways {
		address := u.reserveAddress()
		u.gatewayURLs[name] = "http://" + address
		addresses, urls = append(addresses, address), append(urls, u.gatewayURLs[name])
	}
	u.writeFile("fleet.yaml", fmt.Sprintf(upgradeFleetFile, addresses[0], addresses[1], addresses[2], addresses[3]))
	u.runCommandLine("kernwick-released init fleet.yaml --dir fleet; cp -r fleet/nodes/* machines/")
	config := client.Config{Addresses: urls, Token: u.runCommandLine("cat fleet/admin.token")}
	u.exportVariable("KERNWICK_API", strings.Join(urls, ","))
	u.exportVariable("KERNWICK_TOKEN", config.Token)
	var err error
	u.api, err = client.New(config)
	u.requireSuccess(err)
	u.Cleanup(u.api.Close)
	names := slices.Concat(gateways, []string{robot0, robot1, remoteRobot})
	for _, name := range names {
		u.startReleasedNode(name)
	}
	u.waitUntilReady(names...)
	u.waitForVoters()
}

func (u *upgradeTest) waitForVoters() {
	u.Helper()
	u.waitUntilPrinted(`echo "sites: $(kernwick sites | grep -c 3/3)"`, "sites: 2")
}

// fillLog publishes until each voter of rotterdam has written a snapshot.
func (u *upgradeTest) fillLog() {
	payload := make([]byte, 4<<10)
	for range 1500 {
		_, err := u.api.Publish(u.Context(), client.Publication{Sender: "rotterdam/filler", To: "name=" + gateway0, Payload: payload})
		u.requireSuccess(err)
	}
	u.waitUntilPrinted("ls machines/*/data/*rotterdam*snap*", gateway0, gateway1, gateway2)
}

// startLoad publishes small and large messages of both sites to all robots.
func (u *upgradeTest) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(u.Context())
	var group sync.WaitGroup
	group.Go(func() {
		senders, sizes := []string{"rotterdam/orders", "antwerp/orders"}, []int{10, 1000, 100, 40_000, 300}
		for index := 0; ctx.Err() == nil; index++ {
			payload := make([]byte, sizes[index%len(sizes)])
			_, _ = rand.Read(payload) // Read never fails.
			status, err := u.api.Publish(u.Context(), client.Publication{Sender: senders[index%len(senders)], To: "class=robot", Payload: payload})
			if err != nil {
				u.Errorf("publish %d: %v", index, err)
				return
			}
			u.mutex.Lock()
			u.accepted = append(u.accepted, status)
			u.mutex.Unlock()
			time.Sleep(publishInterval)
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	u.Cleanup(stop)
	return stop
}

func (u *upgradeTest) listAccepted() []*client.Status {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clone(u.accepted)
}

// waitForConfirmations waits until the running robots have confirmed messagesPerStep further messages.
func (u *upgradeTest) waitForConfirmations() {
	u.Helper()
	count := len(u.listAccepted()) + messagesPerStep
	for len(u.listAccepted()) < count {
		time.Sleep(publishInterval)
		if u.Failed() {
			u.FailNow()
		}
	}
	for _, status := range u.listAccepted()[count-2 : count] {
		u.waitUntilPrinted("kernwick status "+status.ID, "delivered to 3 of 4")
	}
}

// checkZones clears a zone with an upgraded and a released robot, by the payload of its closure.
func (u *upgradeTest) checkZones() {
	positions := client.Positions{Positions: map[string][]string{robot0: {"storage"}, robot1: {"storage"}, absentRobot: {"packing"}}, TTL: new(client.TTL(time.Minute))}
	u.writeFile("closure.json", `{"closed": "storage"}`)
	if isFirstRelease() {
		u.waitUntilPrinted("kernwick audit export --site rotterdam --kind settings", "robot_classes")
	}
	u.requireSuccess(apitest.ReportPositions(u.Context(), u.api, "rotterdam", positions))
	closure := decodeOutput[client.ClosureResult](u.shell, u.runCommandLine("kernwick zones close rotterdam/storage --payload closure.json --holder door --wait 30s --json"))
	u.runCommandLine("kernwick zones clearance rotterdam/storage", "none of the 2 robots")
	u.runCommandLine("kernwick zones release rotterdam/storage --holder door --closure-id " + closure.ClosureID)
	u.runExpecting(exitCodePending, "kernwick zones clearance rotterdam/storage", "(open)")
}

func (u *upgradeTest) replaceLeader() {
	site, err := u.api.GetSite(u.Context(), "rotterdam")
	u.requireSuccess(err)
	address := u.reserveAddress()
	u.runCommandLine("kernwick gateways add " + spareGateway + " --site rotterdam --address " + address + " --dir fleet")
	u.deployNodes(spareGateway)
	u.waitUntilPrinted("kernwick members list -l site=rotterdam,name="+spareGateway, " connected")
	u.runCommandLine("kernwick gateways replace " + site.Leader + " " + spareGateway)
	u.stopCommand(site.Leader, syscall.SIGKILL)
	u.gatewayURLs[spareGateway] = "http://" + address
	u.waitForVoters()
	u.waitForConfirmations()
}

// checkDeliveries requires that each robot's application gets exactly the accepted payloads, in the order of each sender.
func (u *upgradeTest) checkDeliveries() {
	expected := map[string][]string{}
	for _, status := range u.accepted {
		final, err := u.api.Wait(u.Context(), status.ID, client.LevelDelivered, commandTimeout)
		if err != nil || final.Outcome != client.OutcomeComplete {
			u.Fatalf("message %s has the status %+v and the error %v", status.ID, final, err)
		}
		expected[status.Sender] = append(expected[status.Sender], status.SHA256)
	}
	for _, name := range []string{robot0, robot1, absentRobot, remoteRobot} {
		directory := filepath.Join(u.directory, "inbox-"+name)
		u.startCommand("receive-"+name, fmt.Sprintf("kernwick-released receive --config machines/%s/node.yaml --output-directory %s", name, directory))
		for sender, digests := range expected {
			pattern := filepath.Join(directory, "[0-9]*-"+strings.Replace(sender, "/", "~", 1)+"~*")
			u.waitUntilPrinted(`echo "files: $(ls `+pattern+` | wc -l)."`, fmt.Sprintf("files: %d.", len(digests)))
			paths, err := filepath.Glob(pattern)
			u.requireSuccess(err)
			for index, path := range paths {
				payload, err := os.ReadFile(path)
				if digest := fmt.Sprintf("%x", sha256.Sum256(payload)); err != nil || digest != digests[index] {
					u.Fatalf("%s has sha256 %s (error %v), expected %s", path, digest, err, digests[index])
				}
			}
		}
	}
	u.Logf("each robot got all %d messages", len(u.accepted))
}

// recoverSite continues rotterdam on the gateway that joined last, which must have the messages of the release too.
func (u *upgradeTest) recoverSite() {
	for _, name := range []string{gateway0, gateway1, gateway2} {
		u.stopCommand(name, syscall.SIGKILL)
	}
	u.exportVariable("KERNWICK_API", u.gatewayURLs[spareGateway])
	u.runCommandLine("kernwick sites recover rotterdam --accept-data-loss", "from the best log of "+spareGateway)
	u.runCommandLine("kernwick status "+u.accepted[0].ID, "complete")
	u.runCommandLine("kernwick publish closure.json --sender rotterdam/orders --to class=robot --wait 30s", "4 of 4 targets")
	u.runCommandLine("kernwick zones list rotterdam", "recovery")
}

// checkVersions includes the gateways whose registration a leader of the released version committed.
func (u *upgradeTest) checkVersions() {
	u.waitUntilPrinted(`echo "upgraded $(kernwick members list | grep -cF "$(kernwick version | cut -d' ' -f2)")."`, "upgraded 5.")
	expected := releasedVersion
	if isFirstRelease() {
		expected = client.FirstReleaseVersion
	}
	u.runCommandLine("kernwick members list -l name=rotterdam-robot-0001", expected)
}

// isFirstRelease reports whether the released fleet has no settings, and its nodes report no version.
func isFirstRelease() bool { return strings.HasPrefix(*releasedRevision, "77f2f04") }
