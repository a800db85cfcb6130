package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

const (
	progressBarWidth = 24
	eraseLine        = "\r\x1b[K"
)

// showProgress redraws one line on a terminal, and otherwise writes plain lines. It returns the last status.
func showProgress(ctx context.Context, api *client.Client, output io.Writer, id string, level client.Level, timeout time.Duration) (*client.Status, error) {
	watchCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	display := startProgressDisplay(output, level)
	defer display.stopDrawing()
	for status, err := range api.WatchStatus(watchCtx, id, level) {
		switch {
		case err == nil && status.Outcome != client.OutcomePending:
			return status, nil
		case err == nil:
			display.updates <- status
		case watchCtx.Err() == nil:
			return nil, err
		}
	}
	return api.GetStatus(ctx, id, level)
}

// progressDisplay draws the latest status at a fixed interval, however often it changes.
type progressDisplay struct {
	updates chan *client.Status
	stopped chan struct{}
}

func startProgressDisplay(output io.Writer, level client.Level) *progressDisplay {
	display := &progressDisplay{updates: make(chan *client.Status), stopped: make(chan struct{})}
	go display.drawUpdates(output, level)
	return display
}

func (d *progressDisplay) stopDrawing() {
	close(d.updates)
	<-d.stopped
}

func (d *progressDisplay) drawUpdates(output io.Writer, level client.Level) {
	defer close(d.stopped)
	interval, isLive, startedAt := logRefreshInterval, isTerminalOutput(output), time.Now()
	if isLive {
		interval = terminalRefreshInterval
		defer fmt.Fprint(output, eraseLine)
	}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var latest *client.Status
	var loggedLine string
	for {
		select {
		case status, isOpen := <-d.updates:
			latest = status
			if !isOpen {
				return
			}
		case <-ticker.C:
			if latest == nil {
				continue
			}
			if line := formatCounts(latest, level); isLive {
				fmt.Fprintf(output, "%s%s %s  %.1fs", eraseLine, formatBar(latest, level), line, time.Since(startedAt).Seconds())
			} else if line != loggedLine {
				loggedLine = line
				fmt.Fprintln(output, "waiting:", line)
			}
		}
	}
}

func isTerminalOutput(output io.Writer) bool {
	file, isFile := cli.UnwrapOutput(output).(*os.File)
	if !isFile || os.Getenv("TERM") == "dumb" {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

func countConfirmed(counts client.Counts, level client.Level) int {
	if level == client.LevelApplied {
		return counts.Applied
	}
	return counts.Delivered
}

func formatBar(status *client.Status, level client.Level) string {
	filled := progressBarWidth * countConfirmed(status.Required, level) / max(status.Required.Total, 1)
	return "[" + strings.Repeat("#", filled) + strings.Repeat(".", progressBarWidth-filled) + "]"
}

func formatCounts(status *client.Status, level client.Level) string {
	text := fmt.Sprintf("%s required, %s targets",
		textformat.FormatRatio(countConfirmed(status.Required, level), status.Required.Total), textformat.FormatRatio(countConfirmed(status.Targets, level), status.Targets.Total))
	if len(status.UnverifiedSites) > 0 {
		text += ", unverified sites: " + strings.Join(status.UnverifiedSites, " ")
	}
	if len(status.UnresolvedSites) > 0 {
		text += ", unresolved sites: " + strings.Join(status.UnresolvedSites, " ")
	}
	return text
}
