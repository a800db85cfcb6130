package devicecli

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
)

func TestLoggerDropsAndCountsLinesWhileItsReaderStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 7
		reader, writer := io.Pipe()
		logger, flush := startLogger(writer, newTextHandler)
		for range 1 + maxQueuedLineCount + excessCount {
			logger.Info("event")
			synctest.Wait()
		}
		go func() {
			flush()
			writer.Close()
		}()
		output, _ := io.ReadAll(reader)
		if count := strings.Count(string(output), "msg=event"); count != 1+maxQueuedLineCount {
			t.Errorf("the log has %d events, expected %d", count, 1+maxQueuedLineCount)
		}
		if expected := fmt.Sprintf("count=%d\n", excessCount); !strings.Contains(string(output), expected) {
			t.Errorf("the log has no warning with %q", expected)
		}
	})
}

func TestProcessOutlivesTheReaderOfItsLog(t *testing.T) {
	const childVariable = "KERNWICK_TEST_LOG_CHILD"
	if os.Getenv(childVariable) != "" {
		logger, flush := startLogger(os.Stderr, newTextHandler)
		logger.Info("event")
		flush()
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	reader.Close()
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	if err := child.Run(); err != nil {
		t.Errorf("the process that logged to a closed pipe ended with %v", err)
	}
}
