package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/base/parallelism"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/storage/aio"
)

const (
	// The engine runs under one lock, so further processors serve only HTTP, hashing and the collector.
	gatewayProcessorCount = 4
	gatewayGCPercent      = 200
	// gatewayMemoryLimit is soft. It leaves room for stacks and the runtime within 512 MiB.
	gatewayMemoryLimit = 464 << 20
	// Each open stream or waiting request has a goroutine, and its memory is not garbage. Beyond usualGoroutineCount the
	// limit rises with them, because the collector would otherwise run continuously and delay every request.
	usualGoroutineCount = 1024
	bytesPerGoroutine   = 32 << 10
)

var isDedicatedProcess atomic.Bool

// ensurePreemption precedes the code of a program that embeds the node. On a single
// processor, a long computation in that code would otherwise stop the protocol.
func ensurePreemption() {
	if !isDedicatedProcess.Load() && runtime.GOMAXPROCS(0) == 1 {
		aio.WakeMonitor()
	}
}

// tuneRuntime sets up the Go runtime for a process that is only a node of the
// given role. GOMAXPROCS, GOGC and GOMEMLIMIT in the environment take precedence.
//
// With a second processor, each goroutine that becomes runnable wakes a thread
// that searches for work, so only a gateway gets more, and only while it needs them.
func (o *Options) tuneRuntime(role identity.Role) {
	isDedicatedProcess.Store(true)
	if role == identity.Leaf {
		aio.AllowInlineWrites()
	}
	if role == identity.Gateway && o.TuneGatewayRuntime != nil {
		o.TuneGatewayRuntime()
	} else if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
}

// TuneGatewayRuntime is the part of Options.TunesRuntime that only a gateway needs.
func TuneGatewayRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gatewayGCPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		go updateMemoryLimit()
	}
	if os.Getenv("GOMAXPROCS") == "" {
		parallelism.Start(min(gatewayProcessorCount, runtime.GOMAXPROCS(0)))
	}
}

// updateMemoryLimit runs until the process ends. Each change stops the world, so the limit moves in steps.
func updateMemoryLimit() {
	for stepCount := -1; ; time.Sleep(memoryLimitInterval) {
		if current := runtime.NumGoroutine() / usualGoroutineCount; current != stepCount {
			stepCount = current
			debug.SetMemoryLimit(gatewayMemoryLimit + int64(stepCount)*usualGoroutineCount*bytesPerGoroutine)
		}
	}
}
