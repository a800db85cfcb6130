package ledger

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
)

// applySwitch commits the revised rules after the last entry, and the settings if the ledger has none.
// The wall clock then jumps ahead, so that the resumption that follows corrects the end of a loss of the current epoch.
func (p *logReplayer) applySwitch(t *testing.T) (effects []entryEffects) {
	for _, c := range []*command{{Revision: earlierReleasesExcluded}, {Revision: rulesRevised}, {Upgrade: new(newZoneSettings(stateReader))}} {
		c.Stamp = p.state.Stamp
		effects = append(effects, p.applyEntry(t, &recordedEntry{Command: encodeCBOR(c)}))
	}
	expectEqual(t, "the revised rules apply", true, p.state.hasRevisedRules())
	corrected := p.state.Stamp
	corrected.Wall += wallTime(time.Hour)
	return append(effects,
		p.applyEntry(t, &recordedEntry{Command: encodeCBOR(&command{Stamp: corrected})}), p.applyEntry(t, &recordedEntry{Resumption: &consensus.Resumption{}}))
}

// Before the switch, each snapshot has the checksum of the one that the second release wrote.
func TestSwitchHasOneResultAfterAReplayAndAfterASnapshotOfTheSecondRelease(t *testing.T) {
	for seed, entries := range loadReleasedLogs(t) {
		for _, entryCount := range []int{100, 350} {
			t.Run(fmt.Sprintf("seed %d after %d entries", seed, entryCount), func(t *testing.T) {
				t.Parallel()
				replayed, restored := newLogReplayer(), newLogReplayer()
				for index, recorded := range entries[:entryCount] {
					replayed.applyEntry(t, &recorded)
					expectEqual(t, "effects before the switch", recorded.Effects, restored.applyEntry(t, &recorded))
					if (entryCount-1-index)%25 == 0 && restored.state.zones.urgent.IsEmpty() {
						restored.reloadSnapshot(t)
					}
				}
				if expected, actual := replayed.applySwitch(t), restored.applySwitch(t); !slices.Equal(expected, actual) {
					t.Fatalf("the switch has the effects %+v after a snapshot, expected %+v", actual, expected)
				}
				restored.reloadSnapshot(t)
				listFields := func(s *state) []any {
					return []any{s.members.states, s.PositionFeed, s.PositionSources, s.Losses, s.History.ResumedAt}
				}
				if expected, actual := listFields(replayed.state), listFields(restored.state); !reflect.DeepEqual(expected, actual) {
					t.Fatalf("the restored state has\n%+v, expected\n%+v", actual, expected)
				}
			})
		}
	}
}
