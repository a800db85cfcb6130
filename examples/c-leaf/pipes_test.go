package cleaf

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// testFullPipes announces more names than both pipes hold, to an application that writes each acknowledgement before it reads the next line.
func testFullPipes(f *fixture) {
	const fileCount = 4000
	closure, device := f.publishClosure(), f.startLeaf(f.getRelay())
	f.expectDelivered(closure)
	device.kill()
	claim := receipt.Claim{Sender: "zz/jobs", Epoch: 1, First: 1, Last: fileCount, Outcome: receipt.Delivered}
	content := claim.Append(nil)
	digest := sha256.Sum256(content)
	fleettest.RequireSuccess(f.t, os.WriteFile(filepath.Join(f.outputDirectory, ".kernwick", "claims"), append(content, digest[:]...), 0o600))
	for sequence := 1; sequence <= fileCount; sequence++ {
		fleettest.RequireSuccess(f.t, os.WriteFile(filepath.Join(f.outputDirectory, fmt.Sprintf("zz~jobs~%020d~%020d.bin", 1, sequence)), nil, 0o600))
	}
	command := f.buildLeafCommand()
	input, err := command.StdinPipe()
	fleettest.RequireSuccess(f.t, err)
	output, err := command.StdoutPipe()
	fleettest.RequireSuccess(f.t, err)
	fleettest.RequireSuccess(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills the leaf.
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if name, isFile := strings.CutPrefix(lines.Text(), "file "); isFile {
				_, _ = fmt.Fprintln(input, name) // It fails only after the leaf has exited.
			}
		}
	}()
	f.WaitUntilApplied(closure.id)
}

// The zones line exceeds the output pipe, and the application fills the input pipe before it reads that line.
func testLongZoneLine(f *fixture) {
	f.closeManyZones()
	command := f.buildLeafCommand()
	input, err := command.StdinPipe()
	fleettest.RequireSuccess(f.t, err)
	output, err := command.StdoutPipe()
	fleettest.RequireSuccess(f.t, err)
	_, err = unix.FcntlInt(command.Stdout.(*os.File).Fd(), unix.F_SETPIPE_SZ, 4096)
	fleettest.RequireSuccess(f.t, err)
	fleettest.RequireSuccess(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills the leaf.
	for text, character := "", make([]byte, 1); !strings.Contains(text, "fresh ") || character[0] != '\n'; text += string(character) {
		_, err = output.Read(character)
		fleettest.RequireSuccess(f.t, err)
	}
	fleettest.RequireSuccess(f.t, input.(*os.File).SetWriteDeadline(time.Now().Add(30*time.Second)))
	_, err = input.Write(make([]byte, 256<<10))
	fleettest.RequireSuccess(f.t, err)
}

// In packet mode, each read returns one write. The second half of a line could otherwise come from the next start.
func testAtomicZoneLine(f *fixture) {
	fleettest.RequireSuccess(f.t, f.gateways.DeclareZones(f.Context, "s00", []string{"y0", "y1"}))
	f.closeZone("y0")
	f.closeZone("y1")
	descriptors := make([]int, 2)
	fleettest.RequireSuccess(f.t, unix.Pipe2(descriptors, unix.O_DIRECT|unix.O_CLOEXEC))
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	defer reader.Close()
	command := f.buildLeafCommand()
	command.Stdout = writer
	fleettest.RequireSuccess(f.t, errors.Join(command.Start(), writer.Close()))
	f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills the leaf.
	for buffer, text := make([]byte, 4096), ""; !strings.HasPrefix(text, "zones "); {
		length, err := reader.Read(buffer)
		fleettest.RequireSuccess(f.t, err)
		if text = string(buffer[:length]); !strings.HasSuffix(text, "\n") {
			f.t.Fatalf("the leaf wrote the partial line %q", text)
		}
	}
}

func (f *fixture) buildLeafCommand() *exec.Cmd {
	return exec.CommandContext(f.t.Context(), f.program, filepath.Join(filepath.Dir(f.DeviceConfig), "credentials.pem"), f.outputDirectory, f.getRelay())
}
