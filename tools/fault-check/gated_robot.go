package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const gatedContentType, gatedZone = "application/x-gated", "a"

// unwritableDiskPrefix makes each sync fail by a tracer, and each write by a file size limit of 0. The files stay readable.
// With -D the node keeps the process ID, and with -I1 a signal detaches the tracer.
var unwritableDiskPrefix = strings.Fields("strace -D -I1 -f -o /dev/null -e trace=fsync,fdatasync,io_submit -e inject=fsync,fdatasync,io_submit:error=EIO prlimit --fsize=0:")

// gatedNode is a robot whose receipts the probe controls: its node confirms a message only after a verdict on the socket.
type gatedNode struct {
	*application
	api *load
	// undecidedIDs has the messages for which the running process has asked a verdict.
	undecidedIDs *sync.Map
	stopDecoder  func()
}

func newGatedRobot(ctx context.Context, l *load) *gatedNode {
	g := &gatedNode{application: connectToNode(openNode(l.options, record.FindMember(record.GatedRobot))), api: l}
	setNodeOption(g.directory, "socket_decoders", "["+gatedContentType+"]")
	g.startWithDecoder(ctx)
	return g
}

func (g *gatedNode) startWithDecoder(ctx context.Context, commandPrefix ...string) {
	g.startNode(ctx, commandPrefix...)
	g.undecidedIDs = new(sync.Map)
	ctx, cancel := context.WithCancel(ctx)
	var decoder sync.WaitGroup
	g.stopDecoder = func() { cancel(); decoder.Wait() }
	decoder.Go(func() {
		for sleepFor(ctx, 20*time.Millisecond) {
			var header frame
			answer := g.sendRequest(ctx, http.MethodPost, "/v1/decode", nil)
			if line, _, _ := bytes.Cut(answer.body, []byte("\n")); answer.code == http.StatusOK && json.Unmarshal(line, &header) == nil {
				g.undecidedIDs.Store(header.ID, true)
			}
		}
	})
}

// acceptMessage reports whether the node was waiting for this verdict.
func (g *gatedNode) acceptMessage(ctx context.Context, id string) bool {
	_, isUndecided := g.undecidedIDs.LoadAndDelete(id)
	return isUndecided && g.sendRequest(ctx, http.MethodPut, "/v1/verdicts/"+id, map[string]bool{"accept": true}).code == http.StatusNoContent
}

func (g *gatedNode) makeDiskWritable() {
	var limit unix.Rlimit
	exitOnError(unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	exitOnError(unix.Prlimit(g.command.Process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", g.command.Process.Pid))
	exitOnError(err)
	match := regexp.MustCompile(`(?m)^TracerPid:\s+([1-9]\d*)$`).FindSubmatch(status)
	if match == nil {
		log.Fatalf("%s has no tracer", g.Name)
	}
	tracerID, err := strconv.Atoi(string(match[1]))
	exitOnError(err)
	exitOnError(syscall.Kill(tracerID, syscall.SIGTERM))
}

// readDataFiles returns the content of each file of the stopped node that contains sample, by path. There must be one.
func (g *gatedNode) readDataFiles(sample []byte) map[string][]byte {
	contents := map[string][]byte{}
	exitOnError(filepath.WalkDir(g.getPath("data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, sample) {
			contents[path] = content
		}
		return err
	}))
	if len(contents) == 0 {
		log.Fatalf("%s has confirmed a message that is not in its data directory", g.Name)
	}
	return contents
}

// damagePayload inverts one byte in each stored copy of the incompressible payload.
func (g *gatedNode) damagePayload(payload []byte) {
	sample, damaged := payload[:16], slices.Clone(payload[:16])
	damaged[15] ^= 0xff
	for path, content := range g.readDataFiles(sample) {
		exitOnError(os.WriteFile(path, bytes.ReplaceAll(content, sample, damaged), 0o600))
	}
}

// isLastSyncProven reports whether a later frame proves that the last gated message was synced. docs/internals/storage.md has the format.
func (g *gatedNode) isLastSyncProven() bool {
	const segmentHeaderBytes, frameHeaderBytes = 12, 25
	var lastSequence uint64
	isProven := true
	for path, content := range g.readDataFiles([]byte(gatedContentType)) {
		messageOffset, provenBytes := 0, 0
		for offset := segmentHeaderBytes; filepath.Ext(path) == ".log" && offset+frameHeaderBytes <= len(content); {
			header := content[offset:]
			end, sequence := min(offset+frameHeaderBytes+int(binary.LittleEndian.Uint32(header[8:])), len(content)), binary.LittleEndian.Uint64(header[16:])
			provenBytes = max(provenBytes, int(binary.LittleEndian.Uint32(header[12:])))
			if sequence >= lastSequence && bytes.Contains(content[offset:end], []byte(gatedContentType)) {
				if sequence > lastSequence {
					isProven = false
				}
				lastSequence, messageOffset = sequence, offset
			}
			offset = end
		}
		isProven = isProven || messageOffset > 0 && messageOffset < provenBytes
	}
	return isProven
}
