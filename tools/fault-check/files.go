package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// runReceive runs `kernwick receive` on the node's socket, and kills it at random times.
func (n *node) runReceive(ctx context.Context) {
	for sleepFor(ctx, 300*time.Millisecond) {
		processContext, cancel := context.WithTimeout(ctx, time.Second+rand.N(20*time.Second))
		_ = n.startProcess(processContext, true, n.binary, "receive", "--socket", n.getPath("kernwick.sock"),
			"--output-directory", n.getPath("output")).Wait()
		cancel()
	}
}

// consumeFiles moves each file of `receive` to a unique name, without a sync. It records their content only when
// ctx ends, so a file that a power loss has truncated, removed or repeated is recorded so.
func (n *node) consumeFiles(ctx context.Context) {
	outputDirectory, consumedDirectory := n.getPath("output"), n.getPath("consumed")
	exitOnError(os.MkdirAll(consumedDirectory, 0o700))
	for sleepFor(ctx, 20*time.Millisecond) {
		files, _ := os.ReadDir(outputDirectory)
		for _, file := range files {
			if !file.IsDir() {
				exitOnError(os.Rename(filepath.Join(outputDirectory, file.Name()), filepath.Join(consumedDirectory, fmt.Sprintf("%s@%d", file.Name(), record.GetTime()))))
			}
		}
	}
	files, err := os.ReadDir(consumedDirectory)
	exitOnError(err)
	output := openRecorder(n.recordDirectory, n.Name+"-files")
	exitOnError(output.file.Truncate(0))
	for _, file := range files {
		payload, err := os.ReadFile(filepath.Join(consumedDirectory, file.Name()))
		exitOnError(err)
		name, timeText, _ := strings.Cut(file.Name(), "@")
		var header frame
		if filepath.Ext(name) == ".gap" && json.Unmarshal(payload, &header) == nil {
			payload = nil
		}
		_, header.ID, _ = strings.Cut(strings.TrimSuffix(name, filepath.Ext(name)), "-")
		nanoseconds, err := strconv.ParseInt(timeText, 10, 64)
		exitOnError(err)
		entry := newHandoff(n.Name, header, payload)
		entry.Time = record.Timestamp(nanoseconds)
		output.writeEvent(record.Event{Handoff: entry})
	}
}
