package e2e

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kernwick/kernwick/client"
)

var nextCursorPattern = regexp.MustCompile(`"next":"([^"]+)"`)

// interfaces calls one gateway of a lab cluster in each of the three ways.
type interfaces struct {
	*shell
	api                    *client.Client
	url, token, binaryPath string
}

// operation is one request in each of its forms. An HTTP request with a body is a POST. commandLine and call are optional.
type operation struct {
	name, target, commandLine string
	body                      []byte
	call                      func() error
	// document is sent as JSON instead of body. token replaces that of the administrator. They and ticket apply only to HTTP.
	document      any
	token, ticket string
}

// BenchmarkInterfaces reports the median time of each operation through HTTP, the Go client and the command.
// The three alternate, so that they see the same cluster. docs/reference/performance-interfaces.md has results.
func BenchmarkInterfaces(b *testing.B) {
	i := startLabCluster(b)
	const target = "name=s00-gateway-0000"
	status, err := i.api.Publish(b.Context(), client.Publication{Sender: "s00/reads", To: "site"})
	i.requireSuccess(err)
	i.runCommandLine("kernwick status " + status.ID + " --wait 30s")
	ctx, id := b.Context(), status.ID
	operations := []operation{
		{name: "status", target: "/v1/messages/" + id, commandLine: "status " + id, call: func() error { return getError(i.api.GetStatus(ctx, id, "")) }},
		{name: "peers", target: "/v1/messages/" + id + "/peers", commandLine: "status --all-targets --level applied " + id,
			call: func() error { return getError(i.api.ListPeers(ctx, id, client.PeerFilter{})) }},
		{name: "members", target: "/v1/members?selector=site=s00", commandLine: "members list -l site=s00", call: func() error { return getError(i.api.ListMembers(ctx, "site=s00")) }},
	}
	for _, size := range []int{64, 1 << 10, 16 << 10, 256 << 10, 4 << 20, 64 << 20} {
		name, payload := strings.ReplaceAll(humanize.IBytes(uint64(size)), " ", ""), make([]byte, size)
		_, _ = rand.Read(payload)
		operations = append(operations, operation{
			name: "publish-" + name, target: "/v1/messages?sender=s00/writes&retention=10s&to=" + target,
			commandLine: "publish payload --sender s00/writes --retention 10s --wait 0 --to " + target, body: payload,
			call: func() error {
				return getError(i.api.Publish(ctx, client.Publication{Sender: "s00/writes", To: target, Retention: 10 * time.Second, Payload: payload}))
			},
		})
	}
	for _, measured := range operations {
		b.Run(measured.name, func(b *testing.B) { i.measureOperation(b, measured) })
	}
}

func getError[T any](_ T, err error) error { return err }

func startLabCluster(b *testing.B) *interfaces {
	i := &interfaces{shell: installBinary(b)}
	scenario, err := filepath.Abs("../scenarios/small.yaml")
	i.requireSuccess(err)
	i.binaryPath = strings.TrimSpace(i.runCommandLine("command -v kernwick"))
	b.Cleanup(func() { i.requireSuccess(exec.Command(i.binaryPath, "lab", "down", "--dir", i.directory+"/lab").Run()) })
	i.runCommandLine(fmt.Sprintf("kernwick lab up %q --dir lab", scenario))
	cluster := decodeOutput[struct {
		Token string
		Nodes []struct{ API string }
	}](i.shell, i.runCommandLine("cat lab/cluster.json"))
	i.url, i.token = cluster.Nodes[0].API, cluster.Token
	i.exportVariable("KERNWICK_API", i.url)
	i.exportVariable("KERNWICK_TOKEN", i.token)
	i.api, err = client.New(client.Config{Addresses: []string{i.url}, Token: i.token})
	i.requireSuccess(err)
	return i
}

func (i *interfaces) measureOperation(b *testing.B, timedOperation operation) {
	method := http.MethodGet
	if timedOperation.body != nil {
		method = http.MethodPost
	}
	i.measureRequests(b, method, func() operation { return timedOperation })
}

// measureRequests calls prepare before each request, outside the measured time.
func (i *interfaces) measureRequests(b *testing.B, method string, prepare func() operation) {
	durations := map[string][]time.Duration{}
	for b.Loop() {
		for index, name := range []string{"http", "client", "cli"} {
			measured := prepare()
			calls := []func() error{func() error { return i.sendRequest(method, measured) }, measured.call, func() error { return i.runCommand(measured) }}
			if name == "client" && measured.call == nil || name == "cli" && measured.commandLine == "" {
				continue
			}
			if measured.body != nil {
				// Equal payloads are stored and replicated once.
				_, _ = rand.Read(measured.body[:16])
				i.writeFile("payload", string(measured.body))
			}
			startedAt := time.Now()
			if err := calls[index](); err != nil {
				b.Fatalf("%s: %v", name, err)
			}
			durations[name] = append(durations[name], time.Since(startedAt))
		}
	}
	for name, samples := range durations {
		reportMedian(b, name+"-ms", samples)
	}
	b.ReportMetric(0, "ns/op")
}

func reportMedian(b *testing.B, unit string, samples []time.Duration) {
	slices.Sort(samples)
	b.ReportMetric(samples[len(samples)/2].Seconds()*1000, unit)
}

// sendRequest follows the cursors of a list of peers.
func (i *interfaces) sendRequest(method string, timedOperation operation) error {
	for target := timedOperation.target; ; {
		body, err := i.fetchPage(method, target, timedOperation)
		next := nextCursorPattern.FindSubmatch(body[max(len(body)-100, 0):])
		if err != nil || next == nil || !strings.Contains(target, "/peers") {
			return err
		}
		target = timedOperation.target + "&after=" + string(next[1])
		if !strings.Contains(target, "?") {
			target = strings.Replace(target, "&", "?", 1)
		}
	}
}

func (i *interfaces) fetchPage(method, target string, timedOperation operation) (body []byte, err error) {
	if body = timedOperation.body; timedOperation.document != nil {
		body, err = json.Marshal(timedOperation.document)
		i.requireSuccess(err)
	}
	request, err := http.NewRequestWithContext(i.Context(), method, i.url+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+cmp.Or(timedOperation.token, i.token))
	if timedOperation.ticket != "" {
		request.Header.Set(client.TicketHeader, timedOperation.ticket)
	}
	if timedOperation.document != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	return readAnswer(http.DefaultClient, request)
}

// readAnswer accepts a 409 only for a read, where it is a negative clearance.
func readAnswer(sender *http.Client, request *http.Request) ([]byte, error) {
	response, err := sender.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode > http.StatusNoContent && (response.StatusCode != http.StatusConflict || request.Method != http.MethodGet) {
		return nil, fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return body, err
}

func (i *interfaces) runCommand(timedOperation operation) error {
	command := exec.CommandContext(i.Context(), i.binaryPath, strings.Fields(timedOperation.commandLine)...)
	command.Dir, command.Env = i.directory, i.environment
	if output, err := command.CombinedOutput(); err != nil && command.ProcessState.ExitCode() != exitCodePending {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
