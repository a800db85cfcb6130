package daemon_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func startDevice(t *testing.T, fleet *fleettest.Fleet, options daemon.Options) *daemon.Daemon {
	t.Helper()
	configuration, err := config.Load(fleet.DeviceConfig)
	fleettest.RequireSuccess(t, err)
	options.Logger = fleettest.NewLogger(t)
	device, err := daemon.Start(configuration, options)
	fleettest.RequireSuccess(t, err)
	t.Cleanup(func() { fleettest.RequireSuccess(t, device.Close()) })
	return device
}

func TestConcurrentCallsAreAllAnsweredAndDelivered(t *testing.T) {
	t.Parallel()
	const callerCount, callCount = 32, 10
	fleet := fleettest.Start(t, "{}")
	subscription, err := startDevice(t, fleet, daemon.Options{}).Subscribe(nil)
	fleettest.RequireSuccess(t, err)
	var group sync.WaitGroup
	defer group.Wait()
	for range callerCount {
		group.Go(func() {
			for range callCount {
				publish := &protocol.Publish{Sender: fleettest.Sender, To: "name=device", Digest: message.ComputeDigest(nil)}
				if err := fleet.Gateway.Call(fleet.Context, "s00", &protocol.Request{Operation: publish}, func(*protocol.Response) bool { return true }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for index := range uint64(callerCount * callCount) {
		if entry, err := subscription.Next(fleet.Context); err != nil || entry.Header.ID.Serial.Sequence != index+1 {
			t.Fatalf("entry %d = %+v, %v", index, entry, err)
		}
	}
}

func TestWatchEndsOnCancellationAndOnClose(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	id := fleet.Publish(protocol.Publish{}, nil)
	ctx, cancel := context.WithCancel(fleet.Context)
	defer cancel()
	for _, test := range []struct {
		ctx       context.Context
		interrupt func()
		expected  error
	}{
		{ctx, cancel, context.Canceled},
		{fleet.Context, func() { _ = fleet.Gateway.Close() }, daemon.ErrClosed},
	} {
		err := fleet.Gateway.Call(test.ctx, "s00", &protocol.Request{Operation: &protocol.StatusQuery{ID: id, Watch: true}}, func(*protocol.Response) bool {
			test.interrupt()
			return true
		})
		if !errors.Is(err, test.expected) {
			t.Errorf("Call = %v, expected %v", err, test.expected)
		}
	}
}

var errInjected = errors.New("injected socket error")

// failingTransport fails once shouldFail is set.
type failingTransport struct {
	daemon.Transport
	shouldFail atomic.Bool
}

func (f *failingTransport) Receive(deadline time.Time) ([]datagram.Datagram, error) {
	if f.shouldFail.Load() {
		return nil, errInjected
	}
	return f.Transport.Receive(deadline)
}

func TestFailedSocketStopsTheNodeAndEndsReadiness(t *testing.T) {
	t.Parallel()
	fleet, transport := fleettest.Start(t, "{}"), &failingTransport{}
	device := startDevice(t, fleet, daemon.Options{WrapTransport: func(inner daemon.Transport) daemon.Transport {
		transport.Transport = inner
		return transport
	}})
	fleet.WaitUntil("the device is ready", func() bool { return device.GetHealth().Ready })
	subscription, err := device.Subscribe(nil)
	fleettest.RequireSuccess(t, err)
	transport.shouldFail.Store(true)
	if _, err := subscription.Next(fleet.Context); !errors.Is(err, errInjected) || device.GetHealth().Ready {
		t.Errorf("Next = %v and health = %+v", err, device.GetHealth())
	}
	<-device.Done()
}
