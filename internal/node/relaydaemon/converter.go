package relaydaemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const (
	// ConverterName is the program that exports the log of an earlier release.
	ConverterName = "kernwick-convert"
	// exitCodeNoLog is the converter's, for a directory without an entry of the ledger.
	exitCodeNoLog = 3
	// maxWarningBytes bounds the converter's output in a response.
	maxWarningBytes = 800
)

// Converter implements router.Converter with a child process.
type Converter struct {
	DataDirectory string
	// Program is a path. By default it is ConverterName beside this program, or else in PATH.
	Program string
}

func (c Converter) findProgram() (string, error) {
	candidates := []string{c.Program}
	if c.Program == "" {
		candidates = []string{ConverterName}
		if self, err := os.Executable(); err == nil {
			candidates = []string{filepath.Join(filepath.Dir(self), ConverterName), ConverterName}
		}
	}
	for _, candidate := range candidates {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("the program %[1]s is neither beside kernwick nor in the PATH of the gateway's process; "+
		"the package and the archive of kernwick have it, and `packaging/converter/build %[1]s` builds it from a Git clone", ConverterName)
}

// Check implements router.Converter.
func (c Converter) Check() error {
	_, err := c.findProgram()
	return err
}

// Convert implements router.Converter.
func (c Converter) Convert(site string, settings protocol.TransferSettings, output io.Writer) (warnings string, err error) {
	program, err := c.findProgram()
	if err != nil {
		return "", err
	}
	// If this process ends, the converter's next write ends it too.
	command := exec.CommandContext(context.Background(), program, "--in-place", "--data-directory", c.DataDirectory, "--site", site,
		"--robot-classes", strings.Join(settings.RobotClasses, ","), "--history", settings.History.String())
	var diagnostics strings.Builder
	recorded := &recordingWriter{Writer: output}
	command.Stdout, command.Stderr = recorded, &diagnostics
	if err = command.Run(); recorded.err != nil {
		// The converter has only seen its pipe close.
		return "", fmt.Errorf("write the export of its log: %w", recorded.err)
	}
	// The last lines have the cause of a failure.
	warnings = strings.TrimSpace(diagnostics.String()[max(diagnostics.Len()-maxWarningBytes, 0):])
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() == exitCodeNoLog {
		return "", nil
	} else if err != nil {
		return "", fmt.Errorf("%s: %w: %s", program, err, warnings)
	}
	return warnings, nil
}

// recordingWriter keeps the error of the last write.
type recordingWriter struct {
	io.Writer
	err error
}

func (w *recordingWriter) Write(data []byte) (count int, err error) {
	count, w.err = w.Writer.Write(data)
	return count, w.err
}
