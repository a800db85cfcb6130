package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/kernwick/kernwick/bench/internal/broker"
)

// repositoryDirectory is relative to the working directory, which is this module's.
const repositoryDirectory = ".."

// prepareExecutable builds or finds the executable of a broker, or of Kernwick if kind is empty.
func (c *comparison) prepareExecutable(ctx context.Context, kind broker.Kind) (string, error) {
	switch {
	case kind == broker.Mosquitto:
		return findMosquitto()
	case kind == broker.NATS:
		return runGo(ctx, "tool", "-n", "nats-server")
	case c.kernwickExecutable != "":
		return exec.LookPath(c.kernwickExecutable)
	}
	path := filepath.Join(c.scratchDirectory, "kernwick")
	_, err := runGo(ctx, "build", "-C", repositoryDirectory, "-o", path, "./cmd/kernwick")
	return path, err
}

// findMosquitto also looks where Debian installs it, which is not in an ordinary user's PATH.
func findMosquitto() (string, error) {
	path, err := exec.LookPath("mosquitto")
	if err != nil {
		path, err = exec.LookPath("/usr/sbin/mosquitto")
	}
	if err != nil {
		return "", fmt.Errorf("mosquitto is not installed; run `apt-get install mosquitto`, or omit it from --systems: %w", err)
	}
	return path, nil
}

// runGo returns the standard output of the go command.
func runGo(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", command, err)
	}
	return strings.TrimSpace(string(output)), nil
}
