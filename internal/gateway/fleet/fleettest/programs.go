package fleettest

import (
	"bytes"
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
)

// ServeAPI serves the gateway's HTTP API until stop is called or the test ends.
func (f *Fleet) ServeAPI() (gateways *client.Client, stop func()) {
	f.t.Helper()
	token, err := os.ReadFile(filepath.Join(f.directory, fleet.AdminTokenFileName))
	RequireSuccess(f.t, err)
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	RequireSuccess(f.t, err)
	gateways, err = client.New(client.Config{Addresses: []string{listener.Addr().String()}, Token: string(token)})
	RequireSuccess(f.t, err)
	f.t.Cleanup(gateways.Close)
	return gateways, f.RunInBackground(func(ctx context.Context) error {
		return api.ServeListener(ctx, listener, f.Gateway, f.Gateway.Config(), NewLogger(f.t))
	})
}

// RunInBackground calls run until stop is called or the test ends. An error before that fails the test.
func (f *Fleet) RunInBackground(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context)
	var group sync.WaitGroup
	group.Go(func() {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			f.t.Error(err)
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// Output collects the lines that a program prints. It is safe for concurrent use.
type Output struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (o *Output) Write(data []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.buffer.Write(data)
}

// GetLines returns the complete lines that start with prefix.
func (o *Output) GetLines(prefix string) (lines []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for line := range strings.Lines(o.buffer.String()) {
		if text, isComplete := strings.CutSuffix(line, "\n"); isComplete && strings.HasPrefix(text, prefix) {
			lines = append(lines, text)
		}
	}
	return lines
}

// WaitUntilLastLine returns once expected is the last line of output.
func (f *Fleet) WaitUntilLastLine(output *Output, expected string) {
	f.t.Helper()
	f.WaitUntil("the last line is "+expected, func() bool {
		lines := output.GetLines("")
		return len(lines) > 0 && lines[len(lines)-1] == expected
	})
}

// StartProcess runs a program until kill is called or the test ends. Its standard error goes to the test's log.
func (f *Fleet) StartProcess(path string, arguments ...string) (output *Output, kill func()) {
	f.t.Helper()
	output = new(Output)
	command := exec.Command(path, arguments...)
	command.Stdout, command.Stderr = output, f.t.Output()
	RequireSuccess(f.t, command.Start())
	kill = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	f.t.Cleanup(kill)
	return output, kill
}
