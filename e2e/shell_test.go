package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testlock"
)

// commandTimeout is generous, because the test asserts no speed.
const commandTimeout = time.Minute

// shell runs command lines in a directory outside the checkout, with the installed binary on its PATH.
type shell struct {
	testing.TB
	directory   string
	environment []string
	// processes has the background processes by name. Each writes to logs/NAME.log.
	processes map[string]*process
}

type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// installBinary runs `go install` in the checkout.
func installBinary(t testing.TB) *shell {
	s := &shell{TB: t, directory: t.TempDir(), processes: map[string]*process{}}
	binaryDirectory := t.TempDir()
	install := exec.CommandContext(t.Context(), "go", "install", "./cmd/kernwick")
	install.Dir, install.Env = "..", append(os.Environ(), "GOBIN="+binaryDirectory)
	if output, err := install.CombinedOutput(); err != nil {
		t.Fatalf("go install: %v\n%s", err, output)
	}
	s.exportVariable("PATH", binaryDirectory+":"+os.Getenv("PATH"))
	s.runCommandLine("mkdir logs machines")
	t.Cleanup(func() {
		for name := range s.processes {
			s.stopCommand(name, syscall.SIGKILL)
			if t.Failed() {
				t.Logf("log of %s:\n%s", name, s.readLog(name))
			}
		}
	})
	return s
}

func (s *shell) exportVariable(name, value string) {
	s.environment = append(s.environment, name+"="+strings.TrimSpace(value))
}

func (s *shell) newCommand(ctx context.Context, commandLine string) *exec.Cmd {
	command := exec.CommandContext(ctx, "bash", "-e", "-o", "pipefail", "-c", commandLine)
	command.Dir, command.Env, command.WaitDelay = s.directory, s.environment, time.Second
	return command
}

// executeCommandLine returns the standard output, both outputs, and the exit code.
func (s *shell) executeCommandLine(commandLine string) (output, printed string, exitCode int) {
	ctx, cancel := context.WithTimeout(s.Context(), commandTimeout)
	defer cancel()
	var standardOutput, errorOutput bytes.Buffer
	command := s.newCommand(ctx, commandLine)
	command.Stdout, command.Stderr = &standardOutput, &errorOutput
	if err := command.Run(); command.ProcessState == nil {
		return "", err.Error(), -1
	}
	return standardOutput.String(), standardOutput.String() + errorOutput.String(), command.ProcessState.ExitCode()
}

// runExpecting returns the standard output, after checking the exit code and that the command printed each of expectedTexts.
func (s *shell) runExpecting(expectedCode int, commandLine string, expectedTexts ...string) string {
	s.Helper()
	output, printed, exitCode := s.executeCommandLine(commandLine)
	if exitCode != expectedCode || !containsAll(printed, expectedTexts) {
		s.Fatalf("$ %s\n%s\nexit code is %d; expected %d and the texts %q", commandLine, printed, exitCode, expectedCode, expectedTexts)
	}
	s.Logf("$ %s\n%.600s", commandLine, printed)
	return output
}

func (s *shell) runCommandLine(commandLine string, expectedTexts ...string) string {
	s.Helper()
	return s.runExpecting(0, commandLine, expectedTexts...)
}

// waitUntilPrinted repeats a command until it prints each of expectedTexts.
func (s *shell) waitUntilPrinted(commandLine string, expectedTexts ...string) {
	s.Helper()
	for deadline := time.Now().Add(commandTimeout); ; time.Sleep(100 * time.Millisecond) {
		if _, printed, _ := s.executeCommandLine(commandLine); containsAll(printed, expectedTexts) {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("$ %s\n%s\ntimeout of %s waiting for the texts %q", commandLine, printed, commandTimeout, expectedTexts)
		}
	}
}

func containsAll(text string, parts []string) bool {
	for _, part := range parts {
		if !strings.Contains(text, part) {
			return false
		}
	}
	return true
}

func decodeOutput[T any](s *shell, output string) (value T) {
	s.Helper()
	s.requireSuccess(json.Unmarshal([]byte(output), &value))
	return value
}

func (s *shell) requireSuccess(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shell) writeFile(name, text string) {
	s.requireSuccess(os.WriteFile(filepath.Join(s.directory, name), []byte(text), 0o600))
}

func (s *shell) getLogPath(name string) string {
	return filepath.Join(s.directory, "logs", name+".log")
}

func (s *shell) readLog(name string) string {
	data, _ := os.ReadFile(s.getLogPath(name))
	return string(data)
}

func (s *shell) waitUntilLogged(name string, expectedTexts ...string) {
	s.Helper()
	s.waitUntilPrinted("cat logs/"+name+".log", expectedTexts...)
}

// startCommand runs a command in the background until stopCommand or the end of the test.
func (s *shell) startCommand(name, commandLine string) {
	s.Helper()
	log, err := os.OpenFile(s.getLogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	s.requireSuccess(err)
	defer log.Close()
	started := &process{command: s.newCommand(context.Background(), "exec "+commandLine), exited: make(chan struct{})}
	started.command.Stdout, started.command.Stderr = log, log
	s.requireSuccess(started.command.Start())
	s.processes[name] = started
	go func() {
		_ = started.command.Wait()
		close(started.exited)
	}()
}

func (s *shell) signalCommand(name string, signal syscall.Signal) {
	s.Helper()
	s.requireSuccess(s.processes[name].command.Process.Signal(signal))
}

func (s *shell) stopCommand(name string, signal syscall.Signal) {
	s.Helper()
	_ = s.processes[name].command.Process.Signal(signal) // It may have exited.
	s.waitForExit(name)
}

func (s *shell) waitForExit(name string) (exitCode int) {
	s.Helper()
	select {
	case <-s.processes[name].exited:
	case <-time.After(commandTimeout):
		s.Fatalf("timeout of %s waiting for the exit of %s", commandTimeout, name)
	}
	return s.processes[name].command.ProcessState.ExitCode()
}

// deployNodes copies the directory of each node to its own machine, and starts it there.
func (s *shell) deployNodes(names ...string) {
	s.Helper()
	for _, name := range names {
		s.runCommandLine(fmt.Sprintf("cp -r fleet/nodes/%s machines/", name))
		s.startNode(name)
	}
}

func (s *shell) startNode(name string) {
	s.Helper()
	s.startCommand(name, fmt.Sprintf("kernwick node --config machines/%s/node.yaml --log-format json", name))
}

func formatHealthCommand(name string) string {
	return fmt.Sprintf("curl -sS --unix-socket machines/%s/kernwick.sock http://localhost/v1/health", name)
}

func (s *shell) waitUntilReady(names ...string) {
	s.Helper()
	for _, name := range names {
		s.waitUntilPrinted(formatHealthCommand(name), `"ready":true`)
	}
}

func (s *shell) reserveAddress() string { return testlock.ReserveAddress(s.TB) }
