package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	motionPollInterval = 100 * time.Millisecond
	// maxStalenessMillis is the limit of a robot without zone state, as in the C leaf.
	maxStalenessMillis = 2000
)

var (
	leafDeadlinePattern = regexp.MustCompile(`valid_until_ms=(\d+)\n`)
	leafStatePattern    = regexp.MustCompile(`(?m)^(fresh|stale)$`)
)

// mayMove applies the motion contract of the robot's release.
func (u *upgradeTest) mayMove(name string) (bool, error) {
	if name == cLeaf {
		return u.mayLeafMove()
	}
	commandLine := formatHealthCommand(name)
	hasZoneState := !isFirstRelease() && name != lastRobot
	if hasZoneState {
		commandLine = strings.Replace(commandLine, "/v1/health", "/v1/zones", 1)
	}
	var answer struct {
		IsReady         bool  `json:"ready"`
		StalenessMillis int64 `json:"staleness_ms"`
		ValidForMillis  int64 `json:"valid_for_ms"`
	}
	output, printed, _ := u.executeCommandLine(commandLine)
	if err := json.Unmarshal([]byte(output), &answer); err != nil {
		return false, fmt.Errorf("%s printed %q: %w", commandLine, printed, err)
	}
	if hasZoneState {
		return answer.ValidForMillis > 0, nil
	}
	return answer.IsReady && answer.StalenessMillis <= maxStalenessMillis, nil
}

func (u *upgradeTest) mayLeafMove() (bool, error) {
	output, err := os.ReadFile(filepath.Join(u.directory, "leaf-output"))
	if err != nil {
		return false, err
	}
	if isFirstRelease() {
		states := leafStatePattern.FindAll(output, -1)
		return len(states) > 0 && string(states[len(states)-1]) == "fresh", nil
	}
	// The deadlines are on CLOCK_BOOTTIME.
	var uptimeSeconds float64
	uptime, err := os.ReadFile("/proc/uptime")
	if err == nil {
		_, err = fmt.Sscan(string(uptime), &uptimeSeconds)
	}
	return slices.ContainsFunc(leafDeadlinePattern.FindAllSubmatch(output, -1), func(match [][]byte) bool {
		deadlineMillis, _ := strconv.ParseFloat(string(match[1]), 64) // The pattern matches only digits.
		return deadlineMillis > 1000*uptimeSeconds
	}), err
}

func (u *upgradeTest) waitUntilMotion(expected bool, names ...string) {
	u.Helper()
	for _, name := range names {
		for deadline := time.Now().Add(commandTimeout); ; time.Sleep(motionPollInterval) {
			if actual, err := u.mayMove(name); err == nil && actual == expected {
				break
			} else if time.Now().After(deadline) {
				u.Fatalf("mayMove(%s) is %t with the error %v after %s, expected %t", name, actual, err, commandTimeout, expected)
			}
		}
	}
}

// watchStandstill fails the test if a robot may move before the result is called.
func (u *upgradeTest) watchStandstill(names ...string) (stop func()) {
	ctx, cancel := context.WithCancel(u.Context())
	var group sync.WaitGroup
	for _, name := range names {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(motionPollInterval) {
				if isMoving, err := u.mayMove(name); ctx.Err() == nil && (isMoving || err != nil) {
					u.Errorf("mayMove(%s) is %t with the error %v before the resume", name, isMoving, err)
					return
				}
			}
		})
	}
	u.Cleanup(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}
