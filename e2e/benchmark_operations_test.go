package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/client"
)

const (
	benchmarkArtifact, benchmarkArtifactPath = "s00/map", "/v1/sites/s00/artifacts/map"
	// runningRobot and offlineRobot are of site s00. Only runningRobot is connected.
	runningRobot, offlineRobot = "s00-robot-0000", "s00-robot-0001"
)

var operationsSiteCount = flag.Int("operations.sites", 60, "sites of 633 members in the large fleet of BenchmarkOperations")

// operationsRun times the operator's requests in one fleet, through a gateway that does not lead.
type operationsRun struct {
	*benchmarkFleet
	benchmark *testing.B
	nameCount int
}

// BenchmarkOperations times the operator's commands in one site of 633 members, and in a large fleet. The changes of rosters come
// last, because their gossip would delay other requests. time-operations prints the results as a table.
func BenchmarkOperations(b *testing.B) {
	for index, siteCount := range []int{1, *operationsSiteCount} {
		b.Run([]string{"small", "large"}[index], func(b *testing.B) {
			r := &operationsRun{benchmarkFleet: startBenchmarkFleet(b, siteCount, 1), benchmark: b}
			_, follower := r.findRoles()
			r.selectGateway(follower)
			r.publishToOfflineRobot(5000)
			r.measureMembers()
			r.measureArtifacts()
			r.measureRollouts()
			r.measureOwnPosition()
			r.measureIdentities()
			r.measureRestore()
		})
	}
}

func (r *operationsRun) createName() string {
	r.nameCount++
	return fmt.Sprint("n", r.nameCount)
}

// measure gives each HTTP change the ticket that the Go client and the command fetch within their time.
func (r *operationsRun) measure(name, method string, prepare func() operation) {
	r.benchmark.Run(name, func(b *testing.B) {
		r.measureRequests(b, method, func() operation {
			prepared := prepare()
			if method != http.MethodGet && prepared.token == "" {
				body, err := r.fetchPage(http.MethodGet, "/v1/sites/s00/ticket", operation{})
				r.requireSuccess(err)
				prepared.ticket = decodeOutput[struct{ Ticket string }](r.shell, string(body)).Ticket
			}
			return prepared
		})
	})
}

func (r *operationsRun) measureRead(name, target, commandLine string, call func() error) {
	r.measure(name, http.MethodGet, func() operation { return operation{target: target, commandLine: commandLine, call: call} })
}

// measureOnce is for a command that cannot be repeated, or that has no single request.
func (r *operationsRun) measureOnce(name, commandLine string) {
	startedAt := time.Now()
	r.requireSuccess(r.runCommand(operation{commandLine: commandLine}))
	duration := time.Since(startedAt)
	r.benchmark.Run(name, func(b *testing.B) { reportMedian(b, "cli-ms", []time.Duration{duration}) })
}

func (r *operationsRun) measureMembers() {
	ctx := r.Context()
	for _, member := range [][2]string{{"show-connected", runningRobot}, {"show-offline", offlineRobot}} {
		r.measureRead(member[0], "/v1/members/"+member[1]+"/report", "members show "+member[1], func() error { return getError(r.api.GetMemberReport(ctx, member[1])) })
	}
	const parkingPath = "/v1/members/" + runningRobot + "/parking"
	park := func() error { return getError(r.api.ParkMember(ctx, runningRobot, "repair")) }
	unpark := func() error { return getError(r.api.UnparkMember(ctx, runningRobot)) }
	r.measure("park", http.MethodPut, func() operation {
		r.requireSuccess(unpark())
		return operation{target: parkingPath, document: client.ParkingRequest{Reason: "repair"}, commandLine: "members park --reason repair " + runningRobot, call: park}
	})
	r.measure("unpark", http.MethodDelete, func() operation {
		r.requireSuccess(park())
		return operation{target: parkingPath, commandLine: "members unpark " + runningRobot, call: unpark}
	})
	r.measureRead("events-all", "/v1/events?site=s00&kind=all&follow=false", "events --site s00 --kind all", func() error {
		for _, err := range r.api.WatchEvents(ctx, client.EventOptions{Site: "s00", Kinds: []string{"all"}}) {
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// putVersion stores new bytes under a new name.
func (r *operationsRun) putVersion() (version string) {
	version = r.createName()
	r.requireSuccess(getError(r.api.PutVersion(r.Context(), benchmarkArtifact, version, "", []byte(strings.Repeat(rand.Text(), 40)))))
	return version
}

func (r *operationsRun) measureArtifacts() {
	ctx, content := r.Context(), make([]byte, 4<<20)
	r.measure("artifact-put-4MiB", http.MethodPut, func() operation {
		version := r.createName()
		return operation{
			target: benchmarkArtifactPath + "/versions/" + version, commandLine: "artifacts put " + benchmarkArtifact + " " + version + " payload", body: content,
			call: func() error { return getError(r.api.PutVersion(ctx, benchmarkArtifact, version, "", content)) },
		}
	})
	r.measure("artifact-assign", http.MethodPut, func() operation {
		request := client.AssignmentRequest{Version: r.putVersion(), To: "class=robot"}
		return operation{
			target: benchmarkArtifactPath + "/assignments/robots", document: request,
			commandLine: "artifacts assign --id robots --to class=robot " + benchmarkArtifact + " " + request.Version,
			call:        func() error { return getError(r.api.Assign(ctx, benchmarkArtifact, "robots", request)) },
		}
	})
	r.waitUntilPrinted("kernwick artifacts status --json "+benchmarkArtifact+" | jq -c '[.sites[].state] | unique'", `["synchronized"]`)
	r.measureRead("artifact-status", benchmarkArtifactPath+"/peers?state=none", "artifacts status "+benchmarkArtifact, func() error {
		return getError(r.api.GetArtifactStatus(ctx, benchmarkArtifact, client.ArtifactQuery{State: "none"}))
	})
}

func (r *operationsRun) measureRollouts() {
	ctx := r.Context()
	findRunning := func() (id string) {
		list, err := r.api.ListRollouts(ctx, "s00")
		r.requireSuccess(err)
		for _, rollout := range list.Rollouts {
			if rollout.State == client.RolloutRunning {
				id = rollout.ID
			}
		}
		return id
	}
	r.measure("rollout-start", http.MethodPost, func() operation {
		if id := findRunning(); id != "" {
			r.requireSuccess(getError(r.api.CancelRollout(ctx, id)))
		}
		request := client.RolloutRequest{Artifact: benchmarkArtifact, Version: r.putVersion(), To: "class=robot", Soak: client.Duration(time.Hour)}
		return operation{
			target: "/v1/sites/s00/rollouts", document: request, commandLine: "rollouts start --to class=robot --soak 1h " + benchmarkArtifact + " " + request.Version,
			call: func() error { return getError(r.api.StartRollout(ctx, request)) },
		}
	})
	id := findRunning()
	r.measureRead("rollout-status", "/v1/rollouts/"+id, "rollouts status "+id, func() error { return getError(r.api.GetRollout(ctx, id)) })
	r.requireSuccess(getError(r.api.CancelRollout(ctx, id)))
}

// measureOwnPosition uses a node's socket and a node in this process. No command reports an own position.
func (r *operationsRun) measureOwnPosition() {
	const socketRobot, embeddedRobot = "s00-robot-0002", "s00-robot-0003"
	r.runCommandLine("kernwick sites settings s00 --class robot --reports-position")
	r.startDiscardingNode(socketRobot)
	node, err := kernwick.Open(filepath.Join(r.directory, "machines", embeddedRobot, "node.yaml"))
	r.requireSuccess(err)
	defer node.Close()
	r.waitUntilReady(socketRobot)
	socket := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(r.directory, "machines", socketRobot, "kernwick.sock"))
	}}}
	reporters := map[string]func(ticket string, zones []string) (string, error){
		"client-ms": func(ticket string, zones []string) (string, error) {
			return node.ReportPosition(r.Context(), kernwick.Position{AsOf: ticket, Zones: zones})
		},
		"http-ms": func(ticket string, zones []string) (string, error) {
			var body []byte
			if ticket != "" {
				body, _ = json.Marshal(map[string]any{"as_of": ticket, "zones": zones})
			}
			request, err := http.NewRequestWithContext(r.Context(), http.MethodPut, "http://localhost/v1/position", bytes.NewReader(body))
			r.requireSuccess(err)
			answer, err := readAnswer(socket, request)
			r.requireSuccess(err)
			return decodeOutput[map[string]any](r.shell, string(answer))["ledger_time"].(string), nil
		},
	}
	r.benchmark.Run("own-position", func(b *testing.B) {
		durations := map[string][]time.Duration{}
		for b.Loop() {
			for unit, report := range reporters {
				ticket, err := report("", nil)
				r.requireSuccess(err)
				startedAt := time.Now()
				r.requireSuccess(getError(report(ticket, []string{formatZone(len(durations[unit]) % benchmarkZoneCount)})))
				durations[unit] = append(durations[unit], time.Since(startedAt))
			}
		}
		for unit, samples := range durations {
			reportMedian(b, unit, samples)
		}
	})
}

func (r *operationsRun) measureIdentities() {
	ctx := r.Context()
	r.measureOnce("delegate-site", "authority delegate s00 --dir fleet")
	token := strings.TrimSpace(r.runCommandLine("kernwick tokens create dock --action enroll --site s00 --class robot --uses 1000"))
	joiner, err := client.New(client.Config{Addresses: []string{r.url}, Token: token})
	r.requireSuccess(err)
	var joinedNames []string
	r.measure("join", http.MethodPost, func() operation {
		request := client.JoinRequest{Name: r.createName(), PublicKey: make([]byte, 32)}
		_, _ = rand.Read(request.PublicKey)
		joinedNames = append(joinedNames, request.Name)
		return operation{
			target: "/v1/sites/s00/join", document: request, token: token, commandLine: fmt.Sprintf("join %s --token %s --name %s --dir %[3]s", r.url, token, request.Name),
			call: func() error { return getError(joiner.Join(ctx, "s00", request)) },
		}
	})
	r.measure("approve", http.MethodPost, func() operation {
		name := joinedNames[0]
		joinedNames = joinedNames[1:]
		return operation{target: "/v1/members/" + name + "/approval", commandLine: "members approve " + name, call: func() error { return getError(r.api.ApproveMember(ctx, name)) }}
	})
	r.measureRead("tokens-list", "/v1/tokens", "tokens list", func() error { return getError(r.api.ListTokens(ctx)) })
	r.measureOnce("delegate-all", "authority delegate --all --dir fleet")
	r.measureOnce("rotate", "authority rotate --dir fleet")
	r.waitUntilPrinted(`kernwick authority status --json | jq -c '[.sites[] | .problem // empty, (.dependents[]?.role)] | unique'`, `["leaf"]`)
	r.measureRead("authority-status", "/v1/authority", "authority status", func() error { return getError(r.api.GetAuthority(ctx)) })
	r.measureOnce("retire", "authority retire --force --dir fleet")
}

// measureRestore empties the disks of all three gateways of s00.
func (r *operationsRun) measureRestore() {
	// An empty gateway has no record of the tokens of the retired root.
	r.exportVariable("KERNWICK_TOKEN", r.runCommandLine("kernwick tokens create restorer --action admin --dir fleet"))
	r.measureOnce("backup", "sites backup s00 --output s00.kwx")
	gateways := []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"}
	for _, name := range gateways {
		r.stopCommand(name, syscall.SIGKILL)
		r.runCommandLine("rm -r machines/" + name + "/data")
	}
	for _, name := range gateways {
		r.startDiscardingNode(name)
	}
	r.waitUntilPrinted("kernwick sites recover s00 --from s00.kwx", "would begin")
	r.measureOnce("restore", "sites recover s00 --from s00.kwx --accept-data-loss --dir fleet")
}
