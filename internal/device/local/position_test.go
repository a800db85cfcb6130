package local

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// socketProgram keeps its cursor as text, like a program in another language.
type socketProgram struct {
	*fleettest.Fleet
	t        *testing.T
	path     string
	client   *Client
	stopNode func()
}

func startSocketProgram(t *testing.T) *socketProgram {
	t.Parallel()
	p := &socketProgram{Fleet: fleettest.Start(t, "{}"), t: t, path: filepath.Join(t.TempDir(), "socket")}
	p.startNode()
	return p
}

func (p *socketProgram) startNode() {
	node, err := OpenNode(p.DeviceConfig, kernwick.WithLogger(fleettest.NewLogger(p.t)))
	fleettest.RequireSuccess(p.t, err)
	listener, err := Listen(p.path)
	fleettest.RequireSuccess(p.t, err)
	p.client = NewClient(p.path)
	p.t.Cleanup(p.client.Close)
	p.stopNode = p.RunInBackground(func(ctx context.Context) error {
		defer node.Close()
		return NewServer(node, NewDecoders(ctx)).Serve(ctx, listener)
	})
}

// receiveFrames subscribes from cursor, and publishes and reads count messages.
func (p *socketProgram) receiveFrames(cursor string, count int) (ids []message.ID, frames []Description) {
	body, err := sendJSON(p.Context, p.client, http.MethodPost, "/v1/subscribe", map[string]string{"cursor": cursor})
	fleettest.RequireSuccess(p.t, err)
	defer body.Close()
	decoder, frames := json.NewDecoder(body), make([]Description, count)
	for index := range frames {
		ids = append(ids, p.Publish(protocol.Publish{}, nil))
		fleettest.RequireSuccess(p.t, decoder.Decode(&frames[index]))
	}
	return ids, frames
}

func (p *socketProgram) putCursor(path string, elements ...string) {
	fleettest.RequireSuccess(p.t, putJSON(p.Context, p.client, path, map[string]string{"cursor": strings.Join(elements, ",")}))
}

// requireApplied waits for the last of ids, and compares the receipts of all of them.
func (p *socketProgram) requireApplied(ids []message.ID, expected ...bool) {
	p.t.Helper()
	p.WaitUntilApplied(ids[len(ids)-1])
	var actual []bool
	for _, id := range ids {
		actual = append(actual, p.GetPeer(id).Applied)
	}
	if !slices.Equal(actual, expected) {
		p.t.Errorf("applied = %v, expected %v", actual, expected)
	}
}

func TestCommitOfAPositionAppliesTheEarlierFrames(t *testing.T) {
	p := startSocketProgram(t)
	ids, frames := p.receiveFrames("", 3)
	laterIDs, frames := p.receiveFrames(frames[2].Position, 2)
	p.putCursor("/v1/commit", frames[1].Position)
	p.requireApplied(append(ids, laterIDs...), true, true, true, true, true)
	for index, frame := range frames {
		if expected := frame.Sequence - 1; frame.PreviousSequence != expected {
			t.Errorf("previous_sequence of frame %d = %d, expected %d", index, frame.PreviousSequence, expected)
		}
	}
}

func TestCommitOfAPositionAppliesNoFrameThatTheProgramExcludes(t *testing.T) {
	// Each function returns the elements that the program keeps next to a later position.
	for name, excludeFrame := range map[string]func(*socketProgram, Description) string{
		"release": func(p *socketProgram, f Description) string { p.putCursor("/v1/release", f.Position); return "" },
		"skip": func(p *socketProgram, f Description) string {
			p.putCursor("/v1/commit", f.ID.String()+":skipped")
			return ""
		},
		"later ID": func(p *socketProgram, f Description) string {
			f.ID.Sequence++
			p.putCursor("/v1/commit", f.ID.String())
			return ""
		},
		"ID:released": func(_ *socketProgram, f Description) string { return f.ID.String() + ":released" },
		"ID:skipped":  func(_ *socketProgram, f Description) string { return f.ID.String() + ":skipped" },
	} {
		t.Run(name, func(t *testing.T) {
			p := startSocketProgram(t)
			ids, frames := p.receiveFrames("", 3)
			p.putCursor("/v1/commit", excludeFrame(p, frames[0]), frames[2].Position)
			p.requireApplied(ids, false, true, true)
		})
	}
}

func TestStoredPositionDoesNotApplyAReleasedFrameAfterAWipe(t *testing.T) {
	p := startSocketProgram(t)
	ids, frames := p.receiveFrames("", 2)
	p.putCursor("/v1/release", frames[0].Position)
	laterIDs, frames := p.receiveFrames(frames[1].Position, 1)
	p.stopNode()
	fleettest.RequireSuccess(t, os.RemoveAll(filepath.Join(filepath.Dir(p.DeviceConfig), "data")))
	p.startNode()
	p.putCursor("/v1/commit", frames[0].Position)
	p.requireApplied(append(ids, laterIDs...), false, true, true)
}

func TestPositionStaysBoundedAcrossSubscriptions(t *testing.T) {
	const subscriptionCount = 4 * keptRangeCount
	keyword, position := newReadKeywords(), ""
	for index := range uint64(subscriptionCount) {
		body := subscribeBody{Cursor: &cursorText{}}
		fleettest.RequireSuccess(t, body.Cursor.UnmarshalText([]byte(position)))
		builder, err := newPositionBuilder(&body, keyword, "1", nil)
		fleettest.RequireSuccess(t, err)
		for offset := range uint64(2) {
			position = builder.addEntry(kernwick.Entry{ID: kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: 2*index + offset + 1}}).Position
		}
	}
	if count := len(splitElements(position)) + strings.Count(position, "+"); count != 2*keptRangeCount+2 {
		t.Errorf("the position has %d ranges: %s", count, position)
	}
}

func TestPositionKeepsEveryUncommittedFrame(t *testing.T) {
	var committed kernwick.Cursor
	positions, err := newPositionBuilder(&subscribeBody{Cursor: &cursorText{}}, newReadKeywords(), "1", func() (kernwick.Cursor, []byte) { return committed, nil })
	fleettest.RequireSuccess(t, err)
	addFrame := func(sequence uint64) []string {
		id := kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: sequence, GapStart: sequence * (1 - sequence%2)}
		return splitElements(positions.addEntry(kernwick.Entry{ID: id}).Position)
	}
	for sequence := range uint64(100) {
		if elements := addFrame(sequence + 1); len(elements) != int(sequence+1) {
			t.Fatalf("position = %s, expected %d elements", elements, sequence+1)
		}
	}
	committed.Advance(kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: 100})
	addFrame(101)
	if elements := addFrame(102); len(elements) != keptRangeCount+1 {
		t.Errorf("position after the commit = %s, expected %d elements", elements, keptRangeCount+1)
	}
}

func TestStoredPositionAppliesItsEarlierFramesAfterARestart(t *testing.T) {
	p := startSocketProgram(t)
	ids, frames := p.receiveFrames("", 3)
	p.stopNode()
	p.startNode()
	p.putCursor("/v1/commit", frames[2].Position)
	p.requireApplied(ids, true, true, true)
}

func TestRestoredTokenFileDoesNotApplyASkippedFrame(t *testing.T) {
	p := startSocketProgram(t)
	ids, frames := p.receiveFrames("", 2)
	backup, err := os.ReadFile(p.path + tokenFileSuffix)
	sealBackup, sealErr := os.ReadFile(p.path + tokenFileSuffix + sealFileSuffix)
	fleettest.RequireSuccess(t, errors.Join(err, sealErr))
	p.putCursor("/v1/commit", frames[0].ID.String()+":skipped")
	p.stopNode()
	fleettest.RequireSuccess(t, os.RemoveAll(filepath.Join(filepath.Dir(p.DeviceConfig), "data")))
	fleettest.RequireSuccess(t, os.WriteFile(p.path+tokenFileSuffix, backup, 0o600))
	fleettest.RequireSuccess(t, os.WriteFile(p.path+tokenFileSuffix+sealFileSuffix, sealBackup, 0o600))
	p.startNode()
	p.putCursor("/v1/commit", frames[1].Position)
	p.requireApplied(ids, false, true)
}

func TestPositionStatesTheFramesThatItsTextOmits(t *testing.T) {
	const frameCount = 4001
	keywords, position := newReadKeywords(), ""
	builder, err := newPositionBuilder(&subscribeBody{Cursor: &cursorText{}}, keywords, "1", func() (cursor kernwick.Cursor, _ []byte) { return cursor, nil })
	fleettest.RequireSuccess(t, err)
	var expected kernwick.Cursor
	for sequence := uint64(1); sequence <= frameCount; sequence++ {
		id := kernwick.ID{Sender: "s/" + strings.Repeat("a", 60), Epoch: 1, Sequence: sequence, GapStart: sequence * (1 - sequence%2)}
		position = builder.addEntry(kernwick.Entry{ID: id}).Position
		expected.Advance(id)
	}
	resolved, err := resolveCursor(&cursorText{text: position}, keywords, []*positionBuilder{builder})
	if err != nil || strings.ReplaceAll(resolved.String(), "@1", "") != expected.String() || len(position) > maxDescriptionBytes*3/4 {
		t.Errorf("a position of %d bytes states %d of %d frames, with error %v", len(position), len(splitElements(resolved.String())), frameCount, err)
	}
}

func TestStoredPositionAppliesItsEarlierFramesAfterASkipAndARestart(t *testing.T) {
	p := startSocketProgram(t)
	ids, frames := p.receiveFrames("", 3)
	p.putCursor("/v1/commit", frames[0].ID.String()+":skipped")
	p.stopNode()
	p.startNode()
	p.putCursor("/v1/commit", frames[2].Position)
	p.requireApplied(ids, false, true, true)
}

func TestStoredPositionKeepsItsExclusionsAcrossAWipe(t *testing.T) {
	p := startSocketProgram(t)
	ids, frames := p.receiveFrames("", 5)
	p.putCursor("/v1/release", frames[0].ID.String())
	p.putCursor("/v1/commit", frames[2].ID.String()+":skipped") // It waits for the frame before it.
	p.stopNode()
	fleettest.RequireSuccess(t, os.RemoveAll(filepath.Join(filepath.Dir(p.DeviceConfig), "data")))
	p.startNode()
	p.putCursor("/v1/commit", frames[4].Position)
	p.requireApplied(ids, false, true, false, true, true)
}

func TestReleaseAfterTheLastStoredCursorOutlastsAWipeInTheSameBoot(t *testing.T) {
	p := startSocketProgram(t)
	ids, frames := p.receiveFrames("", 3)
	p.putCursor("/v1/commit", frames[0].ID.String())
	p.putCursor("/v1/release", frames[1].ID.String())
	stored := frames[2].ID.String() + ":handled=1-3"
	p.stopNode()
	fleettest.RequireSuccess(t, os.RemoveAll(filepath.Join(filepath.Dir(p.DeviceConfig), "data")))
	p.startNode()
	p.receiveFrames(stored, 1)
	p.putCursor("/v1/commit", stored)
	p.requireApplied(ids, true, false, true)
}

func TestFullTokenFileEndsItsToken(t *testing.T) {
	keywords, socketPath := newReadKeywords(), filepath.Join(t.TempDir(), "socket")
	keywords.loadFileToken(socketPath)
	keywords.createFileToken()
	element := "s/a~1~1" + keywords.getKeyword()
	for count := 1; count <= maxExclusionCount+1; count++ {
		fleettest.RequireSuccess(t, keywords.storeExclusions([]exclusion{{Last: kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: uint64(count)}}}))
		restarted := newReadKeywords()
		restarted.loadFileToken(socketPath)
		if _, _, _, isResolved := restarted.cutKeyword(element); isResolved != (count <= maxExclusionCount) {
			t.Fatalf("isResolved = %t after %d exclusions", isResolved, count)
		}
	}
}

// Without its seal, the token file is in the state that a reboot leaves.
func TestStoredPositionAppliesItsEarlierFramesAfterAReboot(t *testing.T) {
	p := startSocketProgram(t)
	ids, frames := p.receiveFrames("", 2)
	p.stopNode()
	fleettest.RequireSuccess(t, os.Remove(p.path+tokenFileSuffix+sealFileSuffix))
	p.startNode()
	p.putCursor("/v1/commit", frames[1].Position)
	p.WaitUntilApplied(ids[1])
	var symptom error
	if !p.GetPeer(ids[0]).Applied {
		symptom = errors.New("the handled message is not applied")
	}
	knownbug.ExpectFailure(t, "stored-position", symptom)
}
