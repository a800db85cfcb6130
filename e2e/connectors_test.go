package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

var connectorSeedCount = flag.Uint64("connector-seeds", 1, "number of schedules of TestEveryConnectorGetsEachMessageOnce")

var connectorSenders = []string{"east/orders", "west/maps"}

type connectorFault string

const (
	faultRestart  connectorFault = "restart of the application"
	faultCrash    connectorFault = "crash"
	faultWipe     connectorFault = "wipe"
	faultTransfer connectorFault = "transfer"
)

// publishedMessage targeted every connector's device.
type publishedMessage struct {
	id kernwick.ID
	// subject is the action of the application, or "unusable".
	subject string
	// faultCount is the number of faults before the publish.
	faultCount int
}

// connectorRun applies one schedule to a device of each connector.
type connectorRun struct {
	*shell
	random     *rand.Rand
	gateways   *client.Client
	connectors map[string]connector
	site       string
	messages   []publishedMessage
	faults     []connectorFault
}

// Applications handle, skip and fail messages while their nodes crash, lose their disks and move between sites.
func TestEveryConnectorGetsEachMessageOnce(t *testing.T) {
	testtier.SkipUnlessFull(t)
	for seed := range *connectorSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := startConnectorRun(t, seed)
			// A cursor gets notices only for the senders that it names.
			r.publishToEachSender(actionHandle)
			r.waitUntilHandled()
			faults := slices.Repeat([]connectorFault{faultRestart, faultCrash, faultWipe, faultTransfer}, 2)
			r.random.Shuffle(len(faults), func(a, b int) { faults[a], faults[b] = faults[b], faults[a] })
			for _, fault := range faults {
				r.publishRandomMessages(4 + r.random.IntN(12))
				time.Sleep(time.Duration(r.random.IntN(1200)) * time.Millisecond)
				r.publishRandomMessages(r.random.IntN(4))
				r.injectFault(fault)
			}
			for _, action := range []string{actionSkip, actionHandle, actionFail, actionHandle} {
				r.publishToEachSender(action)
			}
			r.waitUntilHandled()
			for name, device := range r.connectors {
				r.checkEntries(name, device.listEntries())
				r.checkReceipts(name, device)
			}
		})
	}
}

func startConnectorRun(t *testing.T, seed uint64) *connectorRun {
	r := &connectorRun{shell: installBinary(t), random: rand.New(rand.NewPCG(seed, 0)), site: "east"}
	r.connectors = map[string]connector{
		"embedded": &embeddedConnector{shell: r.shell}, "socket": &socketConnector{shell: r.shell},
		"files": &fileConnector{shell: r.shell}, "bridge": startBridgeConnector(t, r.shell),
	}
	var addresses []any
	for range 6 {
		addresses = append(addresses, r.reserveAddress())
	}
	r.writeFile("fleet.yaml", fmt.Sprintf(`classes: {scanner: {content_types: [text/plain]}}
sites:
  - name: east
    gateways: [{address: %q}, {address: %q}, {address: %q}]
    devices: [{name: embedded, class: scanner}, {name: socket, class: scanner}, {name: files, class: scanner}, {name: bridge, class: scanner}]
  - name: west
    gateways: [{address: %q}, {address: %q}, {address: %q}]
`, addresses...))
	r.runCommandLine("kernwick init fleet.yaml --dir fleet; cp -r fleet/nodes/{embedded,socket,files,bridge} machines/")
	for _, site := range []string{"east", "west"} {
		r.deployNodes(site+"-gateway-0000", site+"-gateway-0001", site+"-gateway-0002")
	}
	address, token := fmt.Sprint(addresses[0]), strings.TrimSpace(r.runCommandLine("cat fleet/admin.token"))
	r.exportVariable("KERNWICK_API", "http://"+address)
	r.exportVariable("KERNWICK_TOKEN", token)
	r.waitUntilPrinted("kernwick sites | grep -c 'kernwick sites start'", "2")
	r.runCommandLine("kernwick sites start east west --dir fleet")
	var err error
	r.gateways, err = client.New(client.Config{Addresses: []string{address}, Token: token})
	r.requireSuccess(err)
	t.Cleanup(r.gateways.Close)
	t.Cleanup(func() {
		for _, device := range r.connectors {
			device.stopApplication()
		}
	})
	r.startDevices(true)
	return r
}

func (r *connectorRun) startDevices(startsNodes bool) {
	for name, device := range r.connectors {
		if startsNodes && name != "embedded" {
			r.startNode(name)
		}
		device.startApplication()
	}
}

func (r *connectorRun) publishMessage(sender, subject string) {
	publication := client.Publication{Sender: sender, To: "class=scanner,site=" + r.site, Subject: subject, ContentType: "text/plain"}
	switch subject {
	case "unusable":
		publication.ContentType = "text/csv"
	case "other": // It makes the sequences sparse.
		publication.To = "name=east-gateway-0001,site=east"
	}
	status, err := r.gateways.Publish(r.Context(), publication)
	r.requireSuccess(err)
	id, err := kernwick.ParseID(status.ID)
	if r.requireSuccess(err); subject != "other" {
		r.messages = append(r.messages, publishedMessage{id, subject, len(r.faults)})
	}
}

func (r *connectorRun) publishToEachSender(subject string) {
	for _, sender := range connectorSenders {
		r.publishMessage(sender, subject)
	}
}

func (r *connectorRun) publishRandomMessages(count int) {
	subjects := []string{actionHandle, actionHandle, actionHandle, actionSkip, actionFail, "unusable", "other"}
	for range count {
		r.publishMessage(connectorSenders[r.random.IntN(len(connectorSenders))], subjects[r.random.IntN(len(subjects))])
	}
}

func (r *connectorRun) injectFault(fault connectorFault) {
	r.Logf("%s after %d messages", fault, len(r.messages))
	for name, device := range r.connectors {
		switch {
		case fault == faultRestart:
		case name == "embedded": // The copy lacks the commits that Close would store. A file may be deleted meanwhile.
			r.runCommandLine("cp -r machines/embedded/data crashed || true")
		default:
			r.stopCommand(name, syscall.SIGKILL)
		}
		device.stopApplication()
	}
	if fault != faultRestart {
		r.runCommandLine("rm -r machines/embedded/data; mv crashed machines/embedded/data")
	}
	r.publishRandomMessages(1 + r.random.IntN(4))
	if fault == faultTransfer {
		r.site = map[string]string{"east": "west", "west": "east"}[r.site]
	}
	for _, name := range slices.Sorted(maps.Keys(r.connectors)) {
		if fault == faultTransfer {
			r.runCommandLine(fmt.Sprintf("kernwick members transfer %s --site %s --off-site --dir fleet; cp -r fleet/nodes/%[1]s machines/", name, r.site))
		}
		if fault == faultTransfer || fault == faultWipe {
			r.runCommandLine("rm -rf machines/" + name + "/data")
		}
	}
	r.faults = append(r.faults, fault)
	r.startDevices(fault != faultRestart)
	r.waitUntilReady("socket", "files", "bridge")
}

func (r *connectorRun) getPeer(id kernwick.ID, name string) client.Peer {
	page, err := r.gateways.ListPeers(r.Context(), id.String(), client.PeerFilter{})
	r.requireSuccess(err)
	index := slices.IndexFunc(page.Peers, func(peer client.Peer) bool { return peer.Name == name })
	if index < 0 {
		r.Fatalf("%s is no target of %s", name, id)
	}
	return page.Peers[index]
}

func (r *connectorRun) waitUntil(description string, condition func() bool) {
	r.Helper()
	for deadline := time.Now().Add(commandTimeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			for name, device := range r.connectors {
				r.Logf("entries of %s: %v", name, device.listEntries())
			}
			r.Fatalf("timeout of %s while waiting until %s", commandTimeout, description)
		}
	}
}

// waitUntilHandled follows a publishToEachSender of actionHandle.
func (r *connectorRun) waitUntilHandled() {
	for _, last := range r.messages[len(r.messages)-len(connectorSenders):] {
		for name := range r.connectors {
			r.waitUntil(fmt.Sprintf("%s has applied %s", name, last.id), func() bool { return r.getPeer(last.id, name).Applied })
		}
	}
}

// isFollowedBy reports whether one of faults has followed the publish.
func (r *connectorRun) isFollowedBy(published publishedMessage, faults ...connectorFault) bool {
	return slices.ContainsFunc(r.faults[published.faultCount:], func(fault connectorFault) bool { return slices.Contains(faults, fault) })
}

// checkEntries requires each message once and in order, or a gap notice that has a cause.
func (r *connectorRun) checkEntries(name string, entries []applicationEntry) {
	var handled kernwick.Cursor
	for _, entry := range entries {
		if entry.action == actionHandle && handled.Covers(entry.id) {
			r.Errorf("%s has handled %s twice or out of order", name, entry.id)
		}
		if entry.action == actionHandle {
			handled.Advance(entry.id)
		}
	}
	for _, published := range r.messages {
		isReceived := slices.ContainsFunc(entries, func(entry applicationEntry) bool { return entry.id == published.id })
		isInGap := slices.ContainsFunc(entries, func(entry applicationEntry) bool {
			return entry.id.Sender == published.id.Sender && entry.id.GapStart > 0 && entry.id.GapStart <= published.id.Sequence && published.id.Sequence <= entry.id.Sequence
		})
		if mayBeLost := published.subject == "unusable" || r.isFollowedBy(published, faultTransfer); !isReceived && (!isInGap || !mayBeLost) {
			r.Errorf("%s has not got %+v; a gap notice covers it: %t", name, published, isInGap)
		}
	}
}

// checkReceipts requires that exactly the handled messages are applied, except for the receipts that a fault may lose.
func (r *connectorRun) checkReceipts(name string, device connector) {
	entries := device.listEntries()
	for _, published := range r.messages {
		isHandled := slices.Contains(entries, applicationEntry{published.id, actionHandle})
		if r.getPeer(published.id, name).Applied && !isHandled {
			r.Errorf("%s has not handled %+v, which is applied", name, published)
		}
		// A stored position loses its earlier frames at a crash that follows a skip.
		mayLoseReceipt := r.isFollowedBy(published, faultTransfer) || name == "socket" && r.isFollowedBy(published, faultCrash, faultWipe)
		if isHandled && !mayLoseReceipt {
			r.waitUntil(fmt.Sprintf("%s has applied %+v", name, published), func() bool { return r.getPeer(published.id, name).Applied })
		}
		if slices.Contains(entries, applicationEntry{published.id, actionFail}) && !r.isFollowedBy(published, faultCrash, faultWipe, faultTransfer) {
			r.waitUntil(fmt.Sprintf("%+v has the result of %s", published, name), func() bool {
				return cmp.Or(r.getPeer(published.id, name).Result, &client.Result{}).Code == failureCode
			})
		}
	}
}
