package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The consumer is Mosquitto's own client with MQTT 3.1.1, so it takes the ID from the topic.
func TestBridgeServesAnMQTT311Consumer(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2") // Keeps the commands from changing the test process.
	fleet, broker := fleettest.StartRobot(t), fleettest.FindFreeAddress(t)
	host, port, _ := strings.Cut(broker, ":")
	brokerConfigPath := filepath.Join(t.TempDir(), "mosquitto.conf")
	fleettest.RequireSuccess(t, os.WriteFile(brokerConfigPath, fmt.Appendf(nil, "listener %s %s\nallow_anonymous true\n", port, host), 0o600))
	fleet.StartProcess(testtier.RequireProgram(t, "mosquitto"), "-c", brokerConfigPath)
	subscriber, publisher := testtier.RequireProgram(t, "mosquitto_sub"), testtier.RequireProgram(t, "mosquitto_pub")
	runClient := func(program string, arguments ...string) ([]byte, error) {
		return exec.CommandContext(fleet.Context, program, append(arguments, "-h", host, "-p", port, "-V", "311", "-q", "1")...).Output()
	}
	startNodeCommand(t, fleet)
	fleet.RunInBackground(func(ctx context.Context) error {
		code, output := runInProcess(ctx, "bridge", "mqtt", "--config", fleet.DeviceConfig, "--broker", broker, "--topic", "robot/{subject}/{id}")
		return fmt.Errorf("bridge exited with %d: %s", code, output)
	})

	id := fleet.Publish(protocol.Publish{Subject: "order"}, []byte("payload"))
	var received []byte
	fleet.WaitUntil("the consumer has a message", func() bool {
		received, _ = runClient(subscriber, "-t", "robot/order/+", "-C", "1", "-v") // It fails until the broker listens.
		return len(received) > 0
	})
	if expected := "robot/order/" + id.String() + " payload\n"; string(received) != expected || fleet.GetPeer(id).Applied {
		t.Fatalf("received %q with state %+v, expected %q and not applied", received, fleet.GetPeer(id), expected)
	}
	_, err := runClient(publisher, "-t", "kernwick/device/ack", "-m", id.String())
	fleettest.RequireSuccess(t, err)
	fleet.WaitUntilApplied(id)
}

func TestBridgeRejectsAnInvalidTemplateAsUsage(t *testing.T) {
	if code, output := runInProcess(t.Context(), "bridge", "mqtt", "--topic", "a/+"); code != cli.ExitCodeUsage || !strings.Contains(output, `--topic "a/+"`) {
		t.Errorf("bridge exited with %d: %s", code, output)
	}
}
