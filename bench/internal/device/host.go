package device

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kernwick/kernwick/bench/internal/broker"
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

// Config describes the devices of one process.
type Config struct {
	Broker      broker.Kind
	Address     string
	Directory   string
	NodeIndexes []int
	Streams     []Stream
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
	tuneRuntime(len(config.NodeIndexes))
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
	for _, nodeIndex := range c.NodeIndexes {
		group.Go(func() error {
			return c.startDevice(ctx, driver, nodeIndex, func(err error) { handleFailure(fmt.Errorf("node %d: %w", nodeIndex, err)) })
		})
	}
	return group.Wait()
}

func (c *Config) startDevice(ctx context.Context, driver broker.Driver, nodeIndex int, handleFailure func(error)) error {
	name := fmt.Sprint("n", nodeIndex)
	connection, err := driver.ConnectDevice(ctx, c.Address, name, handleFailure)
	if err != nil {
		return fmt.Errorf("connect node %d to %s: %w", nodeIndex, c.Address, err)
	}
	ownDisk := &disk{minSyncTime: c.MinSyncTime}
	for _, stream := range c.Streams {
		file, err := createDurableFile(filepath.Join(c.Directory, name), stream.Topic())
		if err != nil {
			return err
		}
		inbox := newInbox(nodeIndex, stream, &fileStorage{disk: ownDisk, file: file}, connection)
		go func() { handleFailure(inbox.runCommits()) }()
		subscription := broker.Subscription{Topic: stream.Topic(), MaxInflightMessages: stream.MaxInflightMessages, Handle: inbox.enqueueDelivery}
		if err := connection.Subscribe(ctx, subscription); err != nil {
			return fmt.Errorf("subscribe node %d to %s: %w", nodeIndex, stream.Topic(), err)
		}
	}
	return nil
}

// createDurableFile also creates directory: each device has its own, as in the lab.
func createDurableFile(directory, name string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	parent, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Sync(), parent.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
