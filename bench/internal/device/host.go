package device

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/aio"
)

const (
	// StartTimeout bounds the time that connecting to the broker and subscribing may take.
	StartTimeout = time.Minute
	// maxConcurrentStarts keeps the connection attempts of a process within the broker's listen backlog.
	maxConcurrentStarts = 32
	// gcPercent spends memory to save the client libraries' CPU time.
	gcPercent = 400
)

// Connection is one TCP connection of a device. Of those with the same priority, the first has the durable subscriptions.
type Connection struct {
	Address    string
	Priorities []message.Priority
}

// Subscriber is a node and what it receives.
type Subscriber struct {
	NodeIndex   int
	Connections []Connection
	Inboxes     []InboxConfig
}

// Config describes the devices of one process.
type Config struct {
	Broker      broker.Kind
	Directory   string
	Subscribers []Subscriber
	// MinSyncTime is the fsync time of the devices' class.
	MinSyncTime time.Duration
}

// Serve is the whole of a device process. It reads a Config as JSON from input, writes a line
// to output when every device has subscribed, and returns when input ends or a device fails.
func Serve(input io.Reader, output io.Writer) error {
	var config Config
	if err := json.NewDecoder(input).Decode(&config); err != nil {
		return fmt.Errorf("read the device configuration: %w", err)
	}
	tuneRuntime(len(config.Subscribers))
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	go func() {
		_, err := io.Copy(io.Discard, input)
		stop(err)
	}()
	if err := config.startDevices(ctx, stop); err != nil {
		return err
	}
	fmt.Fprintln(output, "ready")
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// tuneRuntime gives a process with one device the settings of a Kernwick leaf.
func tuneRuntime(deviceCount int) {
	debug.SetGCPercent(gcPercent)
	if deviceCount == 1 {
		runtime.GOMAXPROCS(1)
		aio.AllowInlineWrites()
	}
}

func (c *Config) startDevices(ctx context.Context, handleFailure func(error)) error {
	driver, err := broker.FindDriver(c.Broker)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, StartTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentStarts)
	for _, subscriber := range c.Subscribers {
		group.Go(func() error {
			return c.startDevice(ctx, driver, subscriber, func(err error) { handleFailure(fmt.Errorf("node %d: %w", subscriber.NodeIndex, err)) })
		})
	}
	return group.Wait()
}

func (c *Config) startDevice(ctx context.Context, driver broker.Driver, subscriber Subscriber, handleFailure func(error)) error {
	name := fmt.Sprint("n", subscriber.NodeIndex)
	connections := connectionTable{}
	for index, planned := range subscriber.Connections {
		connection, err := driver.ConnectDevice(ctx, broker.Client{
			Name: fmt.Sprint(name, "-", index), Dial: func() (net.Conn, error) { return broker.Dial(planned.Address) }, HandleLoss: handleFailure,
		})
		if err != nil {
			return fmt.Errorf("connect node %d to %s: %w", subscriber.NodeIndex, planned.Address, err)
		}
		for _, priority := range planned.Priorities {
			connections[priority] = append(connections[priority], connection)
		}
	}
	ownDisk := &disk{minSyncTime: c.MinSyncTime}
	for index, config := range subscriber.Inboxes {
		file, err := createDurableFile(filepath.Join(c.Directory, name), fmt.Sprint("inbox", index), config.PreallocatedBytes)
		if err != nil {
			return err
		}
		inbox := newInbox(subscriber.NodeIndex, config, &fileStorage{disk: ownDisk, file: file}, connections)
		go func() { handleFailure(inbox.runCommits()) }()
		if err := subscribeInbox(ctx, inbox, handleFailure); err != nil {
			return err
		}
	}
	return nil
}

func subscribeInbox(ctx context.Context, inbox *inbox, handleFailure func(error)) error {
	for position, stream := range inbox.Streams {
		handleDelivery := func(delivery broker.Delivery) {
			if err := inbox.acceptDelivery(position, delivery); err != nil {
				handleFailure(err)
			}
		}
		for index, connection := range inbox.connections[stream.Priority] {
			err := connection.Subscribe(ctx, broker.Subscription{
				Topic: stream.Topic(), IsDurable: index == 0, MaxInflightMessages: stream.MaxInflightMessages, Handle: handleDelivery,
			})
			if err != nil {
				return fmt.Errorf("subscribe node %d to %s: %w", inbox.nodeIndex, stream.Topic(), err)
			}
		}
	}
	return nil
}
