package python

import (
	"bufio"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

// outcome is how a command of a client ends.
type outcome string

const (
	done        outcome = "done"
	rejected    outcome = "rejected"
	unavailable outcome = "unavailable"
	unknown     outcome = "unknown"
	// zoneClear ends a watch at its first clear state.
	zoneClear outcome = "clear"
)

// runner runs "publish" with an idempotency key, "close", or "release" or "watch" with a closure ID. testdata/driver.py is that of Python.
type runner func(name, argument string) outcome

// starter returns a client of the gateways at addresses.
type starter func(retryTimeout time.Duration, addresses ...string) runner

func runWithEachClient(t *testing.T, test func(t *testing.T, start starter)) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	for language, startClient := range map[string]func(*testing.T, time.Duration, []string) runner{"Go": startGoClient, "Python": startPythonClient} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, func(retryTimeout time.Duration, addresses ...string) runner {
				return startClient(t, retryTimeout, addresses)
			})
		})
	}
}

func startPythonClient(t *testing.T, retryTimeout time.Duration, addresses []string) runner {
	command := buildCommand(t, "driver.py", strings.Join(addresses, ","), fmt.Sprint(retryTimeout.Seconds()))
	input, err := command.StdinPipe()
	testcheck.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	testcheck.RequireNoError(t, err)
	command.Stderr = t.Output()
	testcheck.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	lines := bufio.NewScanner(output)
	return func(name, argument string) outcome {
		fmt.Fprintf(input, "[%q, %q]\n", name, argument)
		lines.Scan()
		return outcome(lines.Text())
	}
}

func startGoClient(t *testing.T, retryTimeout time.Duration, addresses []string) runner {
	api, err := client.New(client.Config{Addresses: addresses, Token: "token", RetryTimeout: retryTimeout})
	testcheck.RequireNoError(t, err)
	t.Cleanup(api.Close)
	return func(name, argument string) outcome {
		var err error
		switch name {
		case "publish":
			_, err = api.Publish(t.Context(), client.Publication{Sender: "s00/orders", To: "class=robot", IdempotencyKey: argument, Payload: []byte("payload")})
		case "close":
			_, err = api.CloseZone(t.Context(), client.Closure{Site: "s00", Zone: "z01", Holder: "door"})
		case "release":
			err = api.ReleaseZone(t.Context(), client.Release{Site: "s00", Zone: "z01", Holder: "door", ClosureID: argument})
		case "watch":
			for clearance, watchErr := range api.WatchZoneClearance(t.Context(), "s00", "z01", "") {
				if err = watchErr; err == nil && clearance.RequireClosure(argument).Clear {
					return zoneClear
				}
			}
		}
		switch {
		case err == nil:
			return done
		case errors.Is(err, client.ErrOutcomeUnknown):
			return unknown
		case client.GetStatusCode(err) == 0 || client.GetStatusCode(err) == 503:
			return unavailable
		}
		return rejected
	}
}

func (run runner) expectOutcome(t *testing.T, expected outcome, name, argument string) {
	t.Helper()
	if actual := run(name, argument); actual != expected {
		t.Fatalf("%s %s ends as %q, expected %q", name, argument, actual, expected)
	}
}
