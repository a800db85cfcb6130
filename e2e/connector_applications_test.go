package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/device/local"
)

// A message's subject is the action of each application that has a choice.
const actionHandle, actionSkip, actionFail = "handle", "skip", "fail"

const failureCode = "E17"

// applicationEntry has no action for a gap notice.
type applicationEntry struct {
	id     kernwick.ID
	action string
}

// connector is an application that follows the manual, on the device of its name. Its database survives every fault.
type connector interface {
	startApplication()
	stopApplication()
	listEntries() []applicationEntry
}

// application runs in the test's process.
type application struct {
	mutex   sync.Mutex
	entries []applicationEntry
	cancel  context.CancelFunc
	group   sync.WaitGroup
}

// repeatSession calls run again after each error, until stopApplication.
func (a *application) repeatSession(s *shell, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(s.Context())
	a.cancel = cancel
	a.group.Go(func() {
		for ctx.Err() == nil {
			_ = run(ctx) // The node is not always running. A lasting error ends the test with a timeout.
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func (a *application) stopApplication() {
	if a.cancel != nil {
		a.cancel()
	}
	a.group.Wait()
}

func (a *application) recordEntry(id kernwick.ID, action string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.entries = append(a.entries, applicationEntry{id, action})
}

func (a *application) listEntries() []applicationEntry {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.entries)
}

// embeddedConnector stores the text of its cursor before each commit.
type embeddedConnector struct {
	application
	shell  *shell
	stored string
}

func (c *embeddedConnector) startApplication() { c.repeatSession(c.shell, c.runNode) }

func (c *embeddedConnector) runNode(ctx context.Context) error {
	var cursor kernwick.Cursor
	if err := cursor.UnmarshalText([]byte(c.stored)); err != nil {
		return err
	}
	node, err := kernwick.Open(filepath.Join(c.shell.directory, "machines/embedded"), kernwick.WithCursor(cursor), kernwick.WithLogger(slog.New(slog.DiscardHandler)))
	if err != nil {
		return err
	}
	defer node.Close()
	commitErr := node.Commit(cursor)
	subscription, err := node.Subscribe(cursor)
	for err = cmp.Or(commitErr, err); err == nil; err = node.Commit(cursor) {
		entry, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		action := cmp.Or(entry.Message, &kernwick.Message{}).Subject
		if action != actionSkip {
			cursor.Advance(entry.ID)
		}
		if action == actionFail {
			if err := node.ReportFailure(ctx, entry.ID, failureCode, ""); err != nil {
				return err
			}
		}
		if action == actionSkip || action == actionFail {
			cursor.Skip(entry.ID)
		}
		c.stored = cursor.String()
		c.recordEntry(entry.ID, action)
	}
	return err
}

// socketConnector stores the position of each handled frame. It commits a skip at once, and a position only after the next frame or a pause.
type socketConnector struct {
	application
	shell     *shell
	positions map[string]string
}

func (c *socketConnector) startApplication() {
	if c.positions == nil {
		c.positions = map[string]string{}
	}
	c.repeatSession(c.shell, c.readFrames)
}

func (c *socketConnector) formatCursor() string {
	return strings.Join(slices.Collect(maps.Values(c.positions)), ",")
}

func (c *socketConnector) sendRequest(ctx context.Context, method, path, body string) (*http.Response, error) {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", filepath.Join(c.shell.directory, "machines/socket/kernwick.sock"))
	}}
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response, err
}

func (c *socketConnector) putBody(ctx context.Context, path, format string, arguments ...any) error {
	response, err := c.sendRequest(ctx, http.MethodPut, path, fmt.Sprintf(format, arguments...))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (c *socketConnector) readFrames(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	response, err := c.sendRequest(ctx, http.MethodPost, "/v1/subscribe", fmt.Sprintf(`{"cursor": %q}`, c.formatCursor()))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder, frames := json.NewDecoder(response.Body), make(chan local.Description)
	go func() {
		defer cancel()
		for { // The payloads are empty.
			var frame local.Description
			if decoder.Decode(&frame) != nil {
				return
			}
			select {
			case frames <- frame:
			case <-ctx.Done():
			}
		}
	}()
	for err == nil {
		select {
		case frame := <-frames:
			err = c.handleFrame(ctx, &frame)
		case <-time.After(200 * time.Millisecond):
			err = c.putBody(ctx, "/v1/commit", `{"cursor": %q}`, c.formatCursor())
		}
	}
	return err
}

func (c *socketConnector) handleFrame(ctx context.Context, frame *local.Description) (err error) {
	if frame.Subject == actionFail {
		err = c.putBody(ctx, "/v1/results/"+frame.ID.String(), `{"status": "failed", "code": %q}`, failureCode)
	}
	if frame.Subject != actionSkip && frame.Subject != actionFail {
		c.positions[frame.Sender] = frame.Position
	} else if err == nil {
		err = c.putBody(ctx, "/v1/commit", `{"cursor": "%s:skipped"}`, frame.ID)
	}
	if err == nil {
		frame.ID.GapStart = frame.FirstSequence
		c.recordEntry(frame.ID, frame.Subject)
	}
	return err
}

// fileConnector is `kernwick receive`, which handles every message.
type fileConnector struct{ shell *shell }

func (c *fileConnector) startApplication() {
	c.shell.waitUntilPrinted(formatHealthCommand("files"), `"name"`)
	c.shell.startCommand("receive", "kernwick receive --config machines/files/node.yaml --output-directory inbox")
}

func (c *fileConnector) stopApplication() {
	if c.shell.processes["receive"] != nil {
		c.shell.stopCommand("receive", syscall.SIGKILL)
	}
}

func (c *fileConnector) listEntries() (entries []applicationEntry) {
	paths, err := filepath.Glob(filepath.Join(c.shell.directory, "inbox/0*"))
	c.shell.requireSuccess(err)
	for _, path := range paths {
		_, idText, _ := strings.Cut(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), "-")
		id, err := kernwick.ParseID(idText)
		content, readErr := os.ReadFile(path)
		c.shell.requireSuccess(cmp.Or(err, readErr))
		entry := applicationEntry{id, actionHandle}
		if id.GapStart > 0 {
			entry.id.GapStart, entry.action = decodeOutput[local.Description](c.shell, string(content)).FirstSequence, ""
		}
		entries = append(entries, entry)
	}
	return entries
}

// bridgeConnector is an MQTT consumer that stores each sender's last ID and cursor.
type bridgeConnector struct {
	application
	shell         *shell
	brokerAddress string
	last          kernwick.Cursor
	cursors       map[string]string
}

func startBridgeConnector(t *testing.T, s *shell) *bridgeConnector {
	c := &bridgeConnector{shell: s, brokerAddress: s.reserveAddress(), cursors: map[string]string{}}
	host, port, _ := strings.Cut(c.brokerAddress, ":")
	s.writeFile("mosquitto.conf", fmt.Sprintf("listener %s %s\nallow_anonymous true\nset_tcp_nodelay true\n", port, host))
	s.startCommand("mosquitto", testtier.RequireProgram(t, "mosquitto")+" -c mosquitto.conf")
	return c
}

func (c *bridgeConnector) startApplication() {
	c.repeatSession(c.shell, c.consumeEntries)
	c.shell.startCommand("mqtt", "kernwick bridge mqtt --config machines/bridge/node.yaml --retry-interval 100ms --broker "+c.brokerAddress)
}

func (c *bridgeConnector) stopApplication() {
	if c.application.stopApplication(); c.shell.processes["mqtt"] != nil {
		c.shell.stopCommand("mqtt", syscall.SIGKILL)
	}
}

func (c *bridgeConnector) consumeEntries(ctx context.Context) error {
	connection, err := net.Dial("tcp", c.brokerAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	publications := make(chan *paho.Publish, 4096)
	broker := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(connection)})
	broker.AddOnPublishReceived(func(delivery paho.PublishReceived) (bool, error) {
		publications <- delivery.Packet
		return true, nil
	})
	if _, err = broker.Connect(ctx, &paho.Connect{CleanStart: true}); err == nil {
		filters := []paho.SubscribeOptions{{Topic: "kernwick/bridge/messages/#", QoS: 1}, {Topic: "kernwick/bridge/gaps/#", QoS: 1}}
		_, err = broker.Subscribe(ctx, &paho.Subscribe{Subscriptions: filters})
	}
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case publication := <-publications:
			_, err = broker.Publish(ctx, &paho.Publish{Topic: "kernwick/bridge/ack", QoS: 1, Payload: []byte(c.handlePublication(publication))})
		}
	}
	return err
}

// handlePublication returns the acknowledgement.
func (c *bridgeConnector) handlePublication(publication *paho.Publish) string {
	properties := publication.Properties.User
	id, err := kernwick.ParseID(properties.Get("id"))
	var notice local.Description
	if id.GapStart > 0 {
		err = json.Unmarshal(publication.Payload, &notice)
		id.GapStart = notice.FirstSequence
	}
	if err != nil {
		c.shell.Errorf("publication on %s: %v", publication.Topic, err)
	}
	if c.last.Covers(id) && notice.Reason != kernwick.GapPassed {
		return c.cursors[id.Sender]
	}
	action := properties.Get("subject")
	c.recordEntry(id, action)
	switch action {
	case actionSkip:
		return id.String() + ":skipped"
	case actionFail:
		return fmt.Sprintf(`{"id": %q, "status": "failed", "code": %q}`, id, failureCode)
	}
	c.last.Advance(id)
	c.cursors[id.Sender] = properties.Get("cursor")
	return c.cursors[id.Sender]
}
