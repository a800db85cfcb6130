// Package daemon runs the protocol core on a real socket, disk and clock.
//
// One lock guards the engine. Whichever goroutine has an event (the receiver, a
// job worker, an API call, the application) takes the lock, hands the event to
// the engine, advances it and sends the output, so an event costs no hand-off
// between threads. journal/measurements/runtime.md has the measurements.
package daemon

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/base/buildinfo"
	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/units"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/datagram"
	"github.com/kernwick/kernwick/internal/transport/udp"
)

// ErrClosed is the result of a call that overlaps or follows Close.
var ErrClosed = errors.New("the node is closed")

// Options replaces parts of a node's environment. A leaf needs no field.
type Options struct {
	// WrapTransport decorates the UDP socket.
	WrapTransport func(Transport) Transport
	// WrapFS decorates the data directory.
	WrapFS func(store.FS) store.FS
	// WallTime replaces time.Now.
	WallTime func() time.Time
	// Logger replaces slog.Default.
	Logger *slog.Logger
	// Decoders is searched in order for the content type of each message.
	Decoders []Decoder
	// RelayProvider is required unless the node is a leaf.
	RelayProvider engine.RelayProvider
	// LoadRelayConfig is config.Load, and accompanies RelayProvider. A leaf thus does not link it.
	LoadRelayConfig func(path string) (*config.Node, error)
	// LoadRelayFiles is the function of that name, and accompanies RelayProvider. A leaf thus does not link it.
	LoadRelayFiles func(*Daemon, *engine.Config)
	// TuneGatewayRuntime is likewise the function of that name.
	TuneGatewayRuntime func()
	// TunesRuntime makes Start set up the Go runtime for a process that is only this node.
	TunesRuntime bool
	// OnStart runs within Start, before the first Receive.
	OnStart func(*Daemon)
}

// Decoder accepts or rejects messages before their receipts. Decode runs without the lock.
type Decoder struct {
	// ContentType is "type/subtype" or "type/*".
	ContentType string
	Decode      func(*message.Header, io.Reader) error
}

func (o *Options) findDecoder(contentType string) func(*message.Header, io.Reader) error {
	for _, decoder := range o.Decoders {
		if identity.MatchContentType(decoder.ContentType, contentType) {
			return decoder.Decode
		}
	}
	return nil
}

// Daemon is a running node. It is safe for concurrent use.
type Daemon struct {
	config    *config.Node
	address   netip.AddrPort
	wallTime  func() time.Time
	logger    *slog.Logger
	transport Transport
	fs        store.FS

	rosters atomic.Pointer[[]*roster.Roster]
	// contenderCount is the number of goroutines that have an event and wait for mutex or hold it.
	contenderCount atomic.Int32
	// idleWorkers is unbuffered, so a send succeeds only if a worker waits.
	idleWorkers  chan job.Job
	runningJobs  sync.WaitGroup
	receiverDone chan struct{}
	done         chan struct{}
	closeOnce    sync.Once
	closeErr     error
	// certificateWarnedAt belongs to checkCertificates, which never runs twice at once.
	certificateWarnedAt time.Time
	// unstoredChain, which belongs to it too, has the verified offers of the engine that have not been written yet.
	unstoredChain *identity.Chain
	// credentials are the configured ones, or their latest renewal. renewalMutex orders their changes, and precedes mutex.
	credentials  atomic.Pointer[identity.Credentials]
	renewalMutex sync.Mutex

	mutex  sync.Mutex
	engine *engine.Engine
	// certificateCheckAt is Never while a check runs.
	certificateCheckAt monotonic.Time
	// grantRecordAt is the earliest next job of recordLargeGrants, and Never while one runs.
	grantRecordAt monotonic.Time
	// earliestRestartAt is what the owner file has recorded.
	earliestRestartAt monotonic.Time
	// err says why the node has stopped, and is nil until then.
	err error
	// receiverDeadline is when the receiver runs next at the latest.
	receiverDeadline monotonic.Time
	// deferredCount is the number of events since the last Advance.
	deferredCount int
	subscription  *Subscription
	// lastCommit is nil until the first Commit.
	lastCommit   *commitResult
	zoneWatch    zoneWatch
	knownRosters knownRosters
	readGuard    *store.ReadGuard
	// saveRelayFiles is nil without Options.LoadRelayFiles.
	saveRelayFiles func(monotonic.Time)
	// receive is Transport.Receive on a leaf, whose credit bounds its queue.
	receive func(deadline time.Time) ([]datagram.Datagram, error)
}

// Start opens the socket and the data directory, and runs the node until Close.
func Start(node *config.Node, options Options) (*Daemon, error) {
	if options.TunesRuntime {
		options.tuneRuntime(node.Credentials.Certificate.Role)
	}
	d := &Daemon{
		config: node, wallTime: options.WallTime, logger: cmp.Or(options.Logger, slog.Default()),
		idleWorkers: make(chan job.Job), receiverDone: make(chan struct{}), done: make(chan struct{}),
	}
	d.credentials.Store(&node.Credentials)
	if d.wallTime == nil {
		d.wallTime = time.Now
	}
	files, err := store.NewOSFS(node.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("open data_directory: %w", err)
	}
	// Only a new start withdraws the node's confirmations and fetches the lost data again.
	files.SetLossHandler(func(cause error) { d.stop(fmt.Errorf("data_directory: %w; start the node again", cause)) })
	d.fs = files
	if options.WrapFS != nil {
		d.fs = options.WrapFS(d.fs)
	}
	d.readGuard = newStartGuard(d.fs, d.logger)
	d.fs = d.readGuard
	time.Sleep(getStartDelay(node.DataDirectory, time.Now()))
	capabilities, err := d.openTransport(node, options.WrapTransport)
	if err != nil {
		return nil, errors.Join(err, d.fs.Close())
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	engineConfig := engine.Config{
		Credentials: &node.Credentials, Capabilities: capabilities, Rosters: slices.Clone(node.Rosters), Relays: node.Relays, Limits: node.Limits,
		FS: d.fs, Random: rand.NewChaCha8(seed), WallTime: d.wallTime, Logger: d.logger, FindDecoder: options.findDecoder,
		RelayProvider: options.RelayProvider,
	}
	d.receive = d.transport.Receive
	if options.LoadRelayFiles != nil {
		options.LoadRelayFiles(d, &engineConfig)
	}
	d.engine, err = engine.New(readClock(), engineConfig)
	if diskErr := d.readGuard.Release(); diskErr != nil {
		if err == nil {
			d.engine.Close(readClock())
		}
		err = diskErr
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start with data_directory %s: %w", node.DataDirectory, err), d.transport.Close(), d.fs.Close())
	}
	recordStart(node.DataDirectory, time.Now())
	d.earliestRestartAt = readClock().Add(credit.ReclaimDelay)
	d.certificateCheckAt = readClock().Add(renewalCheckInterval)
	d.exportRosters()
	d.logConfigurationRisks(node)
	if options.OnStart != nil {
		options.OnStart(d)
	}
	d.checkCertificates(nil)
	go d.runReceiver()
	return d, nil
}

// newStartGuard returns a guard that repeats the failed reads of a start, until store.UnreadableTimeout after the first.
func newStartGuard(files store.FS, logger *slog.Logger) *store.ReadGuard {
	const retryInterval = 100 * time.Millisecond
	var deadline monotonic.Time
	return &store.ReadGuard{FS: files, WaitForRetry: func() bool {
		if deadline == 0 {
			logger.Warn("repeating a failed read of stored data", "timeout", store.UnreadableTimeout)
			deadline = readClock().Add(store.UnreadableTimeout)
		}
		if readClock() >= deadline {
			return false
		}
		time.Sleep(retryInterval)
		return true
	}}
}

// openTransport returns the capabilities, with a buffer that the kernel can really hold.
func (d *Daemon) openTransport(node *config.Node, wrap func(Transport) Transport) (identity.Capabilities, error) {
	capabilities := node.Capabilities
	machineID, err := readMachineID(d.Certificate().PublicKey, node.MachineIDPath, serialNumberPaths)
	if errors.Is(err, errNoMachineID) {
		d.logger.Warn(err.Error())
	} else if err != nil {
		return capabilities, err
	}
	capabilities.SoftwareVersion, capabilities.MachineID = buildinfo.GetVersion(), machineID
	socket, err := listenOnStablePort(d.Certificate().PublicKey, udp.Config{
		Address: node.Listen, BufferBytes: capabilities.BufferBytes, DatagramBytes: capabilities.DatagramBytes,
		MaxQuietDelay: getMaxQuietDelay(d.Certificate().Role),
	})
	if err != nil {
		return capabilities, err
	}
	if socket.BufferBytes() < capabilities.BufferBytes {
		d.logger.Warn("the kernel limits the socket buffer, so the node advertises less than is configured; raise net.core.rmem_max",
			"configured_buffer", units.Bytes(capabilities.BufferBytes), "advertised_buffer", units.Bytes(socket.BufferBytes()),
			"required_rmem_max", udp.ComputeRequiredLimit(capabilities.BufferBytes))
		capabilities.BufferBytes = socket.BufferBytes()
	}
	d.transport, d.address = socket, socket.Address()
	if wrap != nil {
		d.transport = wrap(socket)
	}
	return capabilities, nil
}

func getMaxQuietDelay(role identity.Role) time.Duration {
	if role == identity.Leaf {
		return udp.UnlimitedDelay
	}
	return datagram.MaxRelayReadDelay
}

const minDurableGatewayCount = 3

func (d *Daemon) logConfigurationRisks(node *config.Node) {
	if err := node.Credentials.GetTrust().VerifyCertificate(new(*d.Certificate()), node.Credentials.Delegations); err != nil {
		d.logger.Warn("peers reject this node's certificate", "error", err)
	}
	for _, path := range node.ExposedSecretPaths {
		d.logger.Warn("every user of this machine can read a private key; run chmod 600 on it", "path", path)
	}
	if d.Certificate().Role != identity.Gateway {
		return
	}
	gatewayCount := 0
	for _, site := range d.engine.GetRosters() {
		for i := range site.Members {
			if member := &site.Members[i]; member.Role == identity.Gateway && !member.Removed {
				gatewayCount++
			}
		}
	}
	if gatewayCount < minDurableGatewayCount {
		d.logger.Warn("the fleet has fewer than 3 gateways, so the loss of one machine can lose accepted messages (promise P6 does not hold)",
			"gateway_count", gatewayCount)
	}
}

// Certificate returns the node's configured certificate, whose expiry a renewal may have replaced. The caller must not modify it.
func (d *Daemon) Certificate() *identity.Certificate { return &d.config.Credentials.Certificate }

// Config returns the argument of Start. The caller must not modify it.
func (d *Daemon) Config() *config.Node { return d.config }

// Address returns the local address of the UDP socket.
func (d *Daemon) Address() netip.AddrPort { return d.address }

// GetHealth reports readiness and staleness at this instant. A closed node is not ready.
func (d *Daemon) GetHealth() engine.Health {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil {
		return engine.Health{Staleness: wire.UnknownAge, Problem: d.err.Error()}
	}
	return d.engine.GetHealth(readClock())
}

// GetRosters returns the latest known roster of each site. It does not wait for the engine.
func (d *Daemon) GetRosters() []*roster.Roster { return slices.Clone(*d.rosters.Load()) }

// exportRosters follows everything that may have changed the engine's rosters.
func (d *Daemon) exportRosters() {
	if exported, current := d.rosters.Load(), d.engine.GetRosters(); exported == nil || !slices.Equal(*exported, current) {
		d.rosters.Store(new(slices.Clone(current)))
		d.knownRosters.needsReview = true
	}
}

// GetCounters returns the counters since Start.
func (d *Daemon) GetCounters() engine.Counters {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.engine.GetCounters()
}

// Done is closed when the node stops, through Close, or because its socket failed or its files were deleted.
func (d *Daemon) Done() <-chan struct{} { return d.done }

// Err says why the node has stopped. It is nil while the node runs.
func (d *Daemon) Err() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.err
}

// stop ends all turns, unless they have already ended.
func (d *Daemon) stop(reason error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err == nil {
		d.err = reason
		close(d.done)
		d.wakeSubscription()
		d.zoneWatch.notify()
	}
}

// Close hands over the ledgers that the node leads, waits for running disk jobs and decoders, tells the peers, and releases the socket and the data directory.
func (d *Daemon) Close() error {
	d.closeOnce.Do(func() {
		d.handOver()
		d.stop(ErrClosed)
		d.transport.Wake()
		<-d.receiverDone
		d.runningJobs.Wait()
		close(d.idleWorkers)

		d.mutex.Lock()
		output := d.engine.Close(readClock())
		d.transport.Send(output.Datagrams)
		d.mutex.Unlock()
		d.closeErr = errors.Join(output.CommitErr, d.transport.Close(), d.fs.Close())
	})
	return d.closeErr
}
