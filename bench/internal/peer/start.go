package peer

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/bench/internal/link"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	listenPollInterval  = 20 * time.Millisecond
	maxConcurrentStarts = 32
)

// startBroker returns once the broker accepts connections.
func (r *run) startBroker(ctx context.Context, driver broker.Driver) error {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	address := listener.Addr().(*net.TCPAddr)
	if err := listener.Close(); err != nil {
		return err
	}
	configuration, err := driver.BuildConfiguration(broker.Server{
		Port: address.Port, Directory: r.Directory, MaxInflightMessages: mosquittoInflightRecords / r.System.BatchSize,
	})
	if err != nil {
		return err
	}
	path := filepath.Join(r.Directory, "broker.conf")
	if err := os.WriteFile(path, []byte(configuration), 0o600); err != nil {
		return err
	}
	command := r.processes.buildCommand(ctx, r.BrokerExecutable, "-c", path)
	if err := r.processes.startCommand(command); err != nil {
		return err
	}
	r.brokerAddress, r.brokerPID = address.String(), command.Process.Pid
	return waitForListener(ctx, r.brokerAddress)
}

func waitForListener(ctx context.Context, address string) error {
	deadline := time.Now().Add(device.StartTimeout)
	for {
		connection, err := net.Dial("tcp4", address)
		if err == nil {
			return connection.Close()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the broker did not listen within %v: %w", device.StartTimeout, err)
		}
		if err := sleepUntil(ctx, time.Now().Add(listenPollInterval)); err != nil {
			return err
		}
	}
}

// startProxies starts one proxy for each class of device.
func (r *run) startProxies() error {
	r.proxies = map[*scenario.Class]*link.Proxy{}
	gateway := r.Workload.Scenario.FindClass(scenario.GatewayClass)
	for _, class := range r.Workload.Scenario.Classes {
		if class.IsRelay {
			continue
		}
		proxy, err := link.Listen(r.brokerAddress, link.Shape{
			BytesPerSecond: class.BytesPerSecond, Latency: class.Latency + gateway.Latency, BufferBytes: int(class.BufferBytes),
		})
		if err != nil {
			return err
		}
		r.proxies[class] = proxy
	}
	return nil
}

// startDevices returns once every device has subscribed.
func (r *run) startDevices(ctx context.Context) error {
	groups := r.Workload.GroupDevices(r.NodesPerProcess)
	r.devicePIDs = make([]int, len(groups))
	var starts errgroup.Group
	starts.SetLimit(maxConcurrentStarts)
	for index, group := range groups {
		starts.Go(func() (err error) {
			r.devicePIDs[index], err = r.startDeviceProcess(ctx, device.Config{
				Broker: r.System.Broker, Address: r.proxies[group.Class].Address(), Directory: r.Directory, MinSyncTime: group.Class.Fsync,
				NodeIndexes: group.NodeIndexes, Streams: listSubscriptions(r.streams, group.Class, r.System.BatchSize),
			})
			return err
		})
	}
	return starts.Wait()
}

func (r *run) startDeviceProcess(ctx context.Context, config device.Config) (pid int, err error) {
	command := r.processes.buildCommand(ctx, r.DeviceCommand...)
	input, err := command.StdinPipe()
	if err != nil {
		return 0, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return 0, err
	}
	if err := r.processes.startCommand(command); err != nil {
		return 0, err
	}
	if err = json.NewEncoder(input).Encode(config); err == nil {
		_, err = bufio.NewReader(output).ReadString('\n')
	}
	if err != nil {
		return 0, fmt.Errorf("start the process of node %d: %w", config.NodeIndexes[0], err)
	}
	return command.Process.Pid, nil
}
