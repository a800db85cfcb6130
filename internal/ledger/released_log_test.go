package ledger

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"os"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/feed"
)

// releasedLogsPath has logs that the second release applied, with their effects there. record_test.go in its directory wrote it.
const releasedLogsPath = "testdata/second-release/logs.cbor.gz"

// recordedEntry is a command, a resumption or, without either, an election.
type recordedEntry struct {
	_          struct{} `cbor:",toarray"`
	Command    []byte
	Resumption *consensus.Resumption
	Effects    entryEffects
}

// entryEffects has what must be equal on all voters after an entry. The snapshot includes the feeds and the IDs of the pages.
type entryEffects struct {
	Result           string `cbor:"1,keyasint,omitempty"`
	AuditChecksum    uint32 `cbor:"2,keyasint,omitempty"`
	PayloadChecksum  uint32 `cbor:"3,keyasint,omitempty"`
	SnapshotChecksum uint32 `cbor:"4,keyasint,omitempty"`
}

// logReplayer applies recorded entries to an empty state, whose observer it is.
type logReplayer struct {
	payloadCounter
	state   *state
	pages   memoryPages
	effects entryEffects
}

func newLogReplayer() *logReplayer {
	p := &logReplayer{pages: memoryPages{}}
	p.state = newState(p.getStateConfig())
	return p
}

func (p *logReplayer) getStateConfig() stateConfig {
	return stateConfig{siteName: "s00", observer: p, pages: p.pages, cacheBytes: 1 << 20}
}

func (p *logReplayer) handleAuditEvent(event *audit.Event) {
	p.effects.AuditChecksum = crc32.Update(p.effects.AuditChecksum, crc32.IEEETable, encodeCBOR(event))
}

func (p *logReplayer) retainPayload(_ *feed.Header, inline []byte) {
	p.effects.PayloadChecksum = crc32.Update(p.effects.PayloadChecksum, crc32.IEEETable, inline)
}

func (p *logReplayer) applyEntry(t testingT, recorded *recordedEntry) entryEffects {
	p.effects = entryEffects{}
	switch {
	case recorded.Resumption != nil:
		p.state.applyResumption(*recorded.Resumption)
	case recorded.Command == nil:
		machine{&Replica{state: p.state}}.ApplyElection()
	default:
		decoded, err := decodeCBOR[command](recorded.Command)
		if err != nil {
			t.Fatalf("decode command: %v", err)
		}
		p.effects.Result = formatResult(p.state.applyCommand(decoded))
	}
	p.effects.SnapshotChecksum = crc32.ChecksumIEEE(serializeView(t, p.state.captureSnapshot()))
	return p.effects
}

func (p *logReplayer) reloadSnapshot(t testingT) {
	restored, err := restoreState(bytes.NewReader(serializeView(t, p.state.captureSnapshot())), p.getStateConfig(), p.pages, &snapshotView{})
	if err != nil {
		t.Fatalf("restore: %v", err)
	}
	p.state = restored.finishRestore()
}

func formatResult(outcome result) string {
	switch {
	case outcome.err != nil:
		return fmt.Sprintln(outcome.err.Code, outcome.err.Parameter, outcome.err.Detail)
	case outcome.entry != nil:
		return fmt.Sprintln(outcome.entry.getID(), outcome.isReplay)
	case outcome.registered != nil:
		return fmt.Sprintln(outcome.registered.Accepted, outcome.registered.Incarnation)
	default:
		return ""
	}
}

func loadReleasedLogs(t *testing.T) [][]recordedEntry {
	data, err := os.ReadFile(releasedLogsPath)
	if err != nil {
		t.Fatal(err)
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	var logs [][]recordedEntry
	if err := decodingMode.NewDecoder(reader).Decode(&logs); err != nil || len(logs) == 0 {
		t.Fatalf("%s has %d logs: %v", releasedLogsPath, len(logs), err)
	}
	if testing.Short() {
		return logs[:2]
	}
	return logs
}

// A difference means that voters diverge during a rolling upgrade. Make the change depend on hasRevisedRules.
func TestSecondReleaseLogReplaysUnchanged(t *testing.T) {
	for seed, entries := range loadReleasedLogs(t) {
		for _, reloadInterval := range []int{len(entries), 7} {
			t.Run(fmt.Sprintf("seed %d reload interval %d", seed, reloadInterval), func(t *testing.T) {
				t.Parallel()
				replayer := newLogReplayer()
				for index, recorded := range entries {
					if actual := replayer.applyEntry(t, &recorded); actual != recorded.Effects {
						var decoded any
						_ = decodingMode.Unmarshal(recorded.Command, &decoded) // An election has no command.
						t.Fatalf("entry %d (%v) has the effects %+v, expected %+v", index, decoded, actual, recorded.Effects)
					}
					// The checksum shows that the release wrote the same snapshot. It omits zoneTable.urgent.
					if index%reloadInterval == 0 && replayer.state.zones.urgent.IsEmpty() {
						replayer.reloadSnapshot(t)
					}
				}
			})
		}
	}
}
