package peer

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	listenPollInterval  = 20 * time.Millisecond
	maxConcurrentStarts = 32
)

// startBrokers starts the main broker, and then the one for closures if the system has one.
func (r *run) startBrokers(ctx context.Context, driver broker.Driver) error {
	err := r.startBroker(ctx, driver, filepath.Join(r.Directory, "broker"))
	if err == nil && r.tuning.hasClosureBroker {
		err = r.startBroker(ctx, driver, filepath.Join(r.Directory, "closure-broker"))
	}
	return err
}

func (r *run) getBrokerAddress(priority message.Priority) netip.AddrPort {
	if priority == message.Safety && r.tuning.hasClosureBroker {
		return r.brokerAddresses[1]
	}
	return r.brokerAddresses[0]
}

// startBroker returns once the broker accepts connections.
func (r *run) startBroker(ctx context.Context, driver broker.Driver, directory string) error {
	address, err := r.network.AllocateAddress()
	if err != nil {
		return err
	}
	configuration, err := driver.BuildConfiguration(broker.Server{Address: address, Directory: directory, MaxInflightMessages: r.tuning.maxClientInflight})
	if err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(directory, "broker.conf")
	if err := os.WriteFile(path, []byte(configuration), 0o600); err != nil {
		return err
	}
	command := r.processes.buildCommand(ctx, r.BrokerExecutable, "-c", path)
	command.Env = append(os.Environ(), r.tuning.brokerEnvironment...)
	if err := r.processes.startCommand(command); err != nil {
		return err
	}
	r.brokerAddresses, r.brokerProcesses = append(r.brokerAddresses, address), append(r.brokerProcesses, command.Process)
	return r.waitForListener(ctx, address)
}

// dialBroker connects without an emulated link.
func (r *run) dialBroker(address netip.AddrPort) (connection net.Conn, err error) {
	err = r.network.Enter(func() (err error) {
		connection, err = broker.Dial(address.String())
		return err
	})
	return connection, err
}

func (r *run) waitForListener(ctx context.Context, address netip.AddrPort) error {
	deadline := time.Now().Add(device.StartTimeout)
	for {
		connection, err := r.dialBroker(address)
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

// connectPublisher connects the sender of one priority.
func (r *run) connectPublisher(ctx context.Context, driver broker.Driver, priority message.Priority) (broker.Publisher, error) {
	topics := broker.Topics{Receipts: device.GetReceiptTopic(priority)}
	for _, s := range r.streams {
		if s.Priority == priority {
			topics.Messages = append(topics.Messages, s.Topic())
		}
	}
	dial := func() (net.Conn, error) { return r.dialBroker(r.getBrokerAddress(priority)) }
	return driver.ConnectPublisher(ctx, broker.Client{Name: priority.String(), Dial: dial, HandleLoss: r.stop}, topics, r.handleReceipts)
}

// startDevices returns once every device has subscribed.
func (r *run) startDevices(ctx context.Context) error {
	var configs []device.Config
	for index, group := range r.Workload.GroupDevices(r.NodesPerProcess) {
		config := device.Config{Broker: r.System.Broker, Directory: r.Directory, MinSyncTime: group.Class.Fsync}
		for _, nodeIndex := range group.NodeIndexes {
			subscriber, err := r.planSubscriber(&r.Workload.Scenario.Nodes[nodeIndex])
			if err != nil {
				return err
			}
			config.Subscribers, r.processIndexes[nodeIndex] = append(config.Subscribers, subscriber), index
		}
		configs = append(configs, config)
	}
	r.deviceProcesses = make([]*os.Process, len(configs))
	var starts errgroup.Group
	starts.SetLimit(maxConcurrentStarts)
	for index, config := range configs {
		starts.Go(func() (err error) {
			r.deviceProcesses[index], err = r.startDeviceProcess(ctx, config)
			return err
		})
	}
	return starts.Wait()
}

func (r *run) startDeviceProcess(ctx context.Context, config device.Config) (*os.Process, error) {
	command := r.processes.buildCommand(ctx, r.DeviceCommand...)
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := r.processes.startCommand(command); err != nil {
		return nil, err
	}
	if err = json.NewEncoder(input).Encode(config); err == nil {
		_, err = bufio.NewReader(output).ReadString('\n')
	}
	if err != nil {
		return nil, fmt.Errorf("start the process of node %d: %w", config.Subscribers[0].NodeIndex, err)
	}
	return command.Process, nil
}
