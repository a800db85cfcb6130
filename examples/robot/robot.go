package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/kernwick/kernwick"
)

const (
	// controlInterval is how often the robot decides whether to move while no entry arrives.
	controlInterval = 50 * time.Millisecond
	// doorSenderPrefix starts the name of each sender of closures. Gaps of other senders do not stop the robot.
	doorSenderPrefix = "/door"
)

type robotConfig struct {
	nodeConfigPath string
	zone           string
	maxStaleness   time.Duration
	output         io.Writer
}

type robot struct {
	robotConfig
	node    *kernwick.Node
	cursor  kernwick.Cursor
	state   state
	command string
}

// runRobot controls the robot until ctx ends, and leaves it stopped.
func runRobot(ctx context.Context, config robotConfig) (err error) {
	// The node confirms a closure only if it parses. Otherwise the publisher sees a refusal with this error.
	node, err := kernwick.Open(config.nodeConfigPath, kernwick.WithDecoder(closureContentType, validateClosure))
	if err != nil {
		return err
	}
	r := &robot{robotConfig: config, node: node, state: state{Senders: map[string]senderState{}}}
	defer func() {
		r.sendCommand("stop: shutting down")
		err = errors.Join(err, node.Close())
	}()
	var committedState []byte
	if r.cursor, committedState = node.Committed(); len(committedState) > 0 {
		if err := json.Unmarshal(committedState, &r.state); err != nil {
			return fmt.Errorf("committed state: %w", err)
		}
	}
	subscription, err := node.Subscribe(r.cursor)
	for err == nil && ctx.Err() == nil {
		r.sendCommand(r.chooseCommand())
		err = r.handleNextEntry(ctx, subscription)
	}
	return err
}

func validateClosure(message *kernwick.Message) error {
	_, err := parseClosure(message)
	if err == nil && !isDoor(message.Sender) {
		return fmt.Errorf("sender %q of a closure must start with SITE%s", message.Sender, doorSenderPrefix)
	}
	return err
}

func isDoor(sender string) bool { return strings.Contains(sender, doorSenderPrefix) }

// handleNextEntry waits for at most controlInterval.
func (r *robot) handleNextEntry(ctx context.Context, subscription *kernwick.Subscription) error {
	ctx, cancel := context.WithTimeout(ctx, controlInterval)
	defer cancel()
	entry, err := subscription.Next(ctx)
	if err != nil {
		if errors.Is(err, ctx.Err()) {
			return nil
		}
		return err
	}
	if isDoor(entry.ID.Sender) {
		if err := r.state.applyEntry(entry); err != nil {
			return err
		}
	}
	// The commit is reported as applied, so the motors stop first.
	if !r.state.isOpen(r.zone) {
		r.sendCommand(r.chooseCommand())
	}
	encoded, err := json.Marshal(r.state)
	if err != nil {
		return err
	}
	r.cursor.Advance(entry.ID)
	return r.node.CommitState(r.cursor, encoded)
}

func (r *robot) chooseCommand() string {
	health := r.node.Health()
	switch {
	case !r.state.isOpen(r.zone):
		return "stop: zone " + r.zone + " is not open"
	case !health.Ready:
		return "stop: not ready"
	case health.Staleness > r.maxStaleness:
		return "stop: stale"
	case r.node.CountUncommitted() > 0: // Read after the health, which also counts unread closures as held.
		return "stop: entries are waiting"
	}
	return "move"
}

// sendCommand stands for the interface to the motors.
func (r *robot) sendCommand(command string) {
	if command != r.command {
		r.command = command
		fmt.Fprintln(r.output, command)
	}
}
