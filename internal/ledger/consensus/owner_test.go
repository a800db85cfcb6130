package consensus

import (
	"encoding/json"
	"slices"
	"unicode/utf8"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A test node is also the owner of its group: it keeps a charter on its disk, and decides whether the log is eligible.

const testCharterFileName = "charter"

type testCharter struct {
	Number     history.Number
	IsEligible bool
	Founding   *Founding
}

// readCharter gives a node without a charter of the latest history an ineligible log, as joining a leader does.
func (n *node) readCharter() (stored testCharter) {
	latest := history.Number(1 + n.cluster.recoveryCount)
	content, err := store.ReadFile(n.disk, testCharterFileName)
	// A corrupted byte is inverted, and so is not ASCII.
	if err != nil || !utf8.Valid(content) || json.Unmarshal(content, &stored) != nil || stored.Number != latest {
		return testCharter{Number: latest}
	}
	return stored
}

// writeCharter leaves the former charter on a failing disk.
func (n *node) writeCharter(next testCharter) {
	content, err := json.Marshal(next)
	mustSucceed(err)
	if store.ReplaceFile(n.disk, testCharterFileName, content) == nil {
		n.charter = next
	}
}

func (n *node) updateEligibility() {
	switch g := n.group; {
	case g.IsAdmitted() && (!n.charter.IsEligible || n.charter.Founding != nil):
		n.writeCharter(testCharter{Number: n.charter.Number, IsEligible: true})
	case n.charter.IsEligible && (g.HasLostEntries() || n.charter.Founding == nil && g.storage.getLast().term < n.charter.Number.BaseTerm()):
		n.writeCharter(testCharter{Number: n.charter.Number})
	}
	n.group.SetEligible(n.charter.IsEligible)
}

// distrustOutgrownLog handles the old disk of a sole voter whose roster, which outlasts the disk, names later voters.
func (n *node) distrustOutgrownLog() {
	if len(n.group.resumer.findRecoveryQuorum().listVoters()) == 1 && len(n.rosterVoters) > 1 && n.group.storage.getLast().index < n.rosterIndex {
		n.charter = testCharter{Number: n.charter.Number}
		n.writeCharter(n.charter)
	}
}

func findBestLog(nodes []*node) *node {
	return slices.MaxFunc(nodes, func(a, b *node) int { return a.group.storage.getLast().compare(b.group.storage.getLast()) })
}

// recoverHistory restarts the survivors with the charter of the next history, which continues the best of their logs.
func (c *cluster) recoverHistory(survivors ...*node) {
	founding := &Founding{Data: []byte("recover")}
	for _, n := range survivors {
		n.disk.SetSyncError(nil)
		n.disk.SetWriteError(nil)
		n.restartGroup()
		founding.Voters = append(founding.Voters, Voter{Name: n.name})
	}
	last := findBestLog(survivors).group.storage.getLast()
	founding.Base = history.Position{Term: last.term, Index: last.index}
	c.recoveryCount++
	for _, n := range survivors {
		n.cutPower()
		n.writeCharter(testCharter{Number: history.Number(1 + c.recoveryCount), IsEligible: true, Founding: founding})
		n.startGroup()
	}
}
