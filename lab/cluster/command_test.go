package cluster

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/procfs"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/lab/application"
	"github.com/kernwick/kernwick/lab/emulator"
)

// These tests act as an outside program does: with the binary, cluster.json, signals and plain HTTP.

func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(buildExecutable(t), arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("kernwick %v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

type apiResponse struct {
	ID       string `json:"id"`
	Sender   string `json:"sender"`
	Sequence uint64 `json:"sequence"`
	Outcome  string `json:"outcome"`
	Peers    []struct{ Name, State, Reason string }
}

type labSession struct {
	*testing.T
	Manifest
}

func (s *labSession) sendRequest(method, path string, body []byte, expectedCode int) (result apiResponse) {
	s.Helper()
	request, err := http.NewRequest(method, s.Nodes[0].API+path, bytes.NewReader(body))
	requireSuccess(s.T, err)
	request.Header.Set("Authorization", "Bearer "+s.Token)
	response, err := http.DefaultClient.Do(request)
	requireSuccess(s.T, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireSuccess(s.T, err, json.Unmarshal(content, &result))
	if response.StatusCode != expectedCode {
		s.Fatalf("%s %s returned %d, expected %d: %s", method, path, response.StatusCode, expectedCode, content)
	}
	return result
}

// publish returns the line that each target is expected to log.
func (s *labSession) publish(sender, selector, parameters string, size, expectedCode int) application.Record {
	s.Helper()
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size >> 10)}).Read(payload)
	path := "/v1/messages?" + url.Values{"sender": {sender}, "to": {selector}}.Encode() + "&" + parameters
	status := s.sendRequest(http.MethodPost, path, payload, expectedCode)
	return application.Record{
		ID: status.ID, Sender: sender, Sequence: status.Sequence, Size: uint64(size), SHA256: fmt.Sprintf("%x", sha256.Sum256(payload)),
	}
}

// getPeerState returns the state of node for a message, followed by the reason of a refusal.
func (s *labSession) getPeerState(id string, node *Node) string {
	s.Helper()
	for _, peer := range s.sendRequest(http.MethodGet, "/v1/messages/"+id+"/peers", nil, http.StatusOK).Peers {
		if peer.Name == node.Name {
			return strings.TrimSpace(peer.State + " " + peer.Reason)
		}
	}
	return "not a target"
}

func (s *labSession) expectPeer(id string, node *Node, expected string) {
	s.Helper()
	if actual := s.getPeerState(id, node); actual != expected {
		s.Fatalf("%s is %s for %s, expected %s", node.Name, actual, id, expected)
	}
}

// expectRecords compares the lines of one sender in the application log of node.
func (s *labSession) expectRecords(node *Node, expected ...application.Record) {
	s.Helper()
	var actual []application.Record
	waitUntil(s.T, node.Name+" logs every entry of "+expected[0].Sender, func() bool {
		actual = slices.DeleteFunc(readRecords(s.T, node), func(record application.Record) bool { return record.Sender != expected[0].Sender })
		return len(actual) >= len(expected)
	})
	if !slices.EqualFunc(actual, expected, func(a, b application.Record) bool { a.Epoch = 0; return a == b }) {
		s.Errorf("%s logged %+v, expected %+v", node.Name, actual, expected)
	}
}

func (s *labSession) listRobots(site, zone string) (robots []*Node) {
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.Class == "robot" && node.Site == site && node.Zone == zone {
			robots = append(robots, node)
		}
	}
	return robots
}

func describeGap(missed application.Record, reason string) application.Record {
	return application.Record{Gap: true, Sender: missed.Sender, FirstSequence: missed.Sequence, LastSequence: missed.Sequence, Reason: reason}
}

func TestConfirmedBroadcastOnTheSmallScenario(t *testing.T) {
	t.Parallel()
	directory, err := ResolveDirectory(t.TempDir())
	requireSuccess(t, err)
	t.Cleanup(func() { runCommand(t, "lab", "down", "--dir", string(directory)) })
	runCommand(t, "lab", "up", "../../scenarios/small.yaml", "--dir", string(directory))
	manifest, err := directory.ReadManifest()
	requireSuccess(t, err)
	session := &labSession{t, manifest}
	state, err := emulator.OpenSharedState(directory.GetStatePath())
	requireSuccess(t, err)

	patch := session.publish("s00/maps", "site=s01,class=robot,zone=z00", "priority=bulk", 4<<20, http.StatusAccepted)
	restartedPID := checkKillDuringTransfer(session, state)
	checkClosureAndVersion(session)
	checkPauseAndExpiry(session)
	session.sendRequest(http.MethodGet, "/v1/messages/"+patch.ID+"?wait=60s", nil, http.StatusOK)
	for _, robot := range session.listRobots("s01", "z00") {
		session.expectRecords(robot, patch)
	}
	if violations := state.ListViolations(state.CreatedAt, func(index int) string { return manifest.Nodes[index].Name }); len(violations) > 0 {
		t.Errorf("P3 is violated: %q", violations)
	}

	fleettest.PauseProcess(t, manifest.Nodes[0].PID)
	runCommand(t, "lab", "down", "--dir", string(directory))
	for _, node := range append(manifest.Nodes, Node{Name: "the restarted robot", PID: restartedPID}) {
		if !procfs.HasExited(node.PID) {
			t.Errorf("%s is still running after `lab down`", node.Name)
		}
	}
}

func checkClosureAndVersion(s *labSession) {
	const selector = "site=s00,class=robot,zone=z00"
	closure := s.publish("s00/closures", selector, "priority=safety&wait=60s", 1<<10, http.StatusOK)
	catalog := s.publish("s00/closures", selector, "min_format=2&wait=60s", 4<<10, http.StatusConflict)
	reopening := s.publish("s00/closures", selector, "priority=safety&wait=60s", 2<<10, http.StatusOK)
	for _, robot := range s.listRobots("s00", "z00") {
		// The catalog's wait ended at the first refusal, and the receipt of a safety message can overtake the others.
		waitUntil(s.T, robot.Name+" is not pending for the catalog", func() bool { return s.getPeerState(catalog.ID, robot) != "pending" })
		s.expectPeer(catalog.ID, robot, "refused version")
		s.expectRecords(robot, closure, describeGap(catalog, "version"), reopening)
	}
}

func checkPauseAndExpiry(s *labSession) {
	const selector = "site=s00,class=robot,zone=z01"
	robot := s.listRobots("s00", "z01")[0]
	fleettest.PauseProcess(s.T, robot.PID)
	missed := s.publish("s00/limits", selector, "priority=safety&retention=3s&wait=300ms", 1<<10, http.StatusConflict)
	s.expectPeer(missed.ID, robot, "pending")
	if outcome := s.sendRequest(http.MethodGet, "/v1/messages/"+missed.ID+"?wait=60s", nil, http.StatusConflict).Outcome; outcome != "failed" {
		s.Errorf("the outcome after retention is %q, expected failed", outcome)
	}
	s.expectPeer(missed.ID, robot, "refused expired")
	requireSuccess(s.T, syscall.Kill(robot.PID, syscall.SIGCONT))
	next := s.publish("s00/limits", selector, "wait=60s", 2<<10, http.StatusOK)
	// The message may have been in the socket of the paused robot, which then has it after all.
	waitUntil(s.T, "the resumed robot logs two entries", func() bool { return len(readRecords(s.T, robot)) >= 2 })
	if readRecords(s.T, robot)[0].Gap {
		missed = describeGap(missed, "expired")
	}
	s.expectRecords(robot, missed, next)
	s.expectPeer(next.ID, robot, "delivered")
}

func checkKillDuringTransfer(s *labSession, state *emulator.SharedState) (restartedPID int) {
	const size = 2 << 20
	robot := s.listRobots("s02", "z00")[0]
	status := &state.Statuses[slices.IndexFunc(s.Nodes, func(node Node) bool { return node.Name == robot.Name })]
	before := s.publish("s02/maps", "name="+robot.Name, "wait=60s", 1<<10, http.StatusOK)
	patch := s.publish("s02/maps", "name="+robot.Name, "priority=bulk", size, http.StatusAccepted)
	after := s.publish("s02/maps", "name="+robot.Name, "", 2<<10, http.StatusAccepted)
	waitUntil(s.T, "the robot has half of the patch", func() bool { return status.GetCounters().DistinctPayloadBytes > size/2 })
	requireSuccess(s.T, syscall.Kill(robot.PID, syscall.SIGKILL))
	s.expectPeer(patch.ID, robot, "pending")

	restarted := exec.Command(robot.Command[0], robot.Command[1:]...)
	requireSuccess(s.T, restarted.Start())
	s.Cleanup(func() { _, _ = restarted.Process.Kill(), restarted.Wait() })
	s.sendRequest(http.MethodGet, "/v1/messages/"+after.ID+"?wait=60s", nil, http.StatusOK)
	s.expectRecords(robot, before, patch, after)
	time.Sleep(2 * emulator.ReportInterval)
	if receivedBytes := status.GetCounters().PayloadBytes; receivedBytes > size*7/5 {
		s.Errorf("the robot received %d B for a patch of %d B, so it did not resume", receivedBytes, size)
	}
	return restarted.Process.Pid
}

// startDemo returns the demo's process, its output, and the directory in which it creates its cluster.
func startDemo(t *testing.T) (demo *exec.Cmd, output io.Reader, temporaryDirectory string) {
	t.Helper()
	demo, temporaryDirectory = exec.Command(buildExecutable(t), "demo"), t.TempDir()
	demo.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := demo.StdoutPipe()
	demo.Stderr = demo.Stdout
	requireSuccess(t, err, demo.Start())
	return demo, output, temporaryDirectory
}

func expectEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the demo left %v (error %v)", entries, err)
	}
}

func TestDemoNamesThePausedRobotAndCleansUp(t *testing.T) {
	t.Parallel()
	demo, pipe, directory := startDemo(t)
	output, err := io.ReadAll(pipe)
	if waitErr := demo.Wait(); err != nil || waitErr != nil {
		t.Fatalf("the demo failed with %v, %v:\n%s", err, waitErr, output)
	}
	rest := string(output)
	if lineCount, validCount := strings.Count(rest, "have confirmed"), len(regexp.MustCompile(`ms: [0-6] of 6 `).FindAllString(rest, -1)); validCount != lineCount {
		t.Errorf("%d of %d progress lines have a count from 0 to 6:\n%s", validCount, lineCount, output)
	}
	for _, expected := range []string{
		" 6 of 6 robots have confirmed\nZone z00 is clear", " 5 of 6 robots have confirmed\nZone z01 is NOT clear", "blocked by s00-robot-",
		" 6 of 6 robots have confirmed\nZone z01 is clear",
	} {
		var isFound bool
		_, rest, isFound = strings.Cut(rest, expected)
		if !isFound {
			t.Fatalf("the output lacks %q:\n%s", expected, output)
		}
	}
	expectEmptyDirectory(t, directory)
}

func TestInterruptedDemoStopsItsPausedRobot(t *testing.T) {
	t.Parallel()
	demo, pipe, directory := startDemo(t)
	for lines := bufio.NewScanner(pipe); lines.Scan() && !strings.HasPrefix(lines.Text(), "2. Pause"); {
		t.Log(lines.Text())
	}
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) != 1 {
		t.Fatalf("the demo's directory has %v (error %v), expected one cluster", entries, err)
	}
	manifest, err := Directory(directory + "/" + entries[0].Name()).ReadManifest()
	requireSuccess(t, err)
	waitUntil(t, "a robot is paused", func() bool {
		return slices.ContainsFunc(manifest.Nodes, func(node Node) bool { return procfs.IsStopped(node.PID) })
	})
	requireSuccess(t, demo.Process.Signal(os.Interrupt))
	if output, _ := io.ReadAll(pipe); demo.Wait() == nil || !strings.Contains(string(output), "interrupted") {
		t.Errorf("the interrupted demo exited with %s:\n%s", demo.ProcessState, output)
	}
	expectEmptyDirectory(t, directory)
	if index := slices.IndexFunc(manifest.Nodes, func(node Node) bool { return !procfs.HasExited(node.PID) }); index >= 0 {
		t.Errorf("%s is still running", manifest.Nodes[index].Name)
	}
}
