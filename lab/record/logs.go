package record

import (
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Logs holds every line of the application logs of one machine. It loses only
// the order between different senders, about which nothing is promised.
type Logs struct {
	// Lines has each distinct line once, ordered by sender and sequence.
	Lines []Line
	Nodes []NodeLog
}

// Line is one distinct line.
type Line struct {
	checker.Handoff
	// Payload, if positive, replaces Handoff.SHA256: it is one more than the index of a publish whose payload has that digest.
	Payload int
}

// NodeLog is the log of one node, as runs of consecutive entries of Logs.Lines.
type NodeLog struct {
	Node int
	Runs []Run
}

// Run is Length lines. The first is Skip entries after the end of the previous run; Skip may be negative.
type Run struct {
	Skip, Length int32
}

// ReadLogFunc calls visit for each line of the log of node. It is called concurrently.
type ReadLogFunc func(node int, visit func(checker.Handoff)) error

// lineTable numbers the distinct lines in the order of their first use. It is safe for concurrent use.
type lineTable struct {
	mutex   sync.RWMutex
	numbers map[checker.Handoff]int32
}

func (t *lineTable) internLine(handoff checker.Handoff) int32 {
	t.mutex.RLock()
	number, isKnown := t.numbers[handoff]
	t.mutex.RUnlock()
	if isKnown {
		return number
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isKnown := t.numbers[handoff]; !isKnown {
		t.numbers[handoff] = int32(len(t.numbers))
	}
	return t.numbers[handoff]
}

// CollectLogs reads the logs of nodes. After an error, the result has the lines before it.
func CollectLogs(s *scenario.Scenario, plan *scenario.Plan, nodes []int, read ReadLogFunc) (Logs, error) {
	table := lineTable{numbers: map[checker.Handoff]int32{}}
	numbers, errs := make([][]int32, len(nodes)), make([]error, len(nodes))
	runOnAllCores(len(nodes), func(position int) {
		errs[position] = read(nodes[position], func(handoff checker.Handoff) {
			numbers[position] = append(numbers[position], table.internLine(handoff))
		})
	})
	payloads := map[string]int{}
	for index, digest := range computeDigests(s, plan) {
		payloads[digest] = index + 1
	}
	logs, indexes := Logs{Nodes: make([]NodeLog, len(nodes))}, make([]int32, len(table.numbers))
	for index, handoff := range slices.SortedFunc(maps.Keys(table.numbers), compareHandoffs) {
		indexes[table.numbers[handoff]] = int32(index)
		line := Line{Handoff: handoff, Payload: payloads[handoff.SHA256]}
		if line.Payload > 0 {
			line.SHA256 = ""
		}
		logs.Lines = append(logs.Lines, line)
	}
	runOnAllCores(len(nodes), func(position int) {
		log := numbers[position]
		for offset, number := range log {
			log[offset] = indexes[number]
		}
		slices.SortStableFunc(log, func(a, b int32) int { return cmp.Compare(logs.Lines[a].Sender, logs.Lines[b].Sender) })
		logs.Nodes[position] = NodeLog{Node: nodes[position], Runs: listRuns(log)}
	})
	return logs, errors.Join(errs...)
}

func compareHandoffs(a, b checker.Handoff) int {
	return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(b.Reason, a.Reason), cmp.Compare(a.FirstSequence, b.FirstSequence), cmp.Compare(a.LastSequence, b.LastSequence))
}

func listRuns(indexes []int32) (runs []Run) {
	var end int32
	for _, index := range indexes {
		if len(runs) == 0 || index != end {
			runs = append(runs, Run{Skip: index - end})
		}
		runs[len(runs)-1].Length++
		end = index + 1
	}
	return runs
}

// computeDigests returns the digest of the payload of each publish.
func computeDigests(s *scenario.Scenario, plan *scenario.Plan) []string {
	digests := make([]string, len(plan.Publishes))
	runOnAllCores(len(digests), func(index int) {
		digests[index] = message.ComputeDigest(s.BuildPayload(&plan.Publishes[index])).String()
	})
	return digests
}

// checkDevices replays every line of every log through the checker.
func (l *Logs) checkDevices(check *checker.Checker, digests []string) {
	handoffs := make([]checker.Handoff, len(l.Lines))
	for index, line := range l.Lines {
		handoffs[index] = line.Handoff
		if line.Payload > 0 {
			handoffs[index].SHA256 = digests[line.Payload-1]
		}
	}
	runOnAllCores(len(l.Nodes), func(position int) {
		device := check.CheckDevice(l.Nodes[position].Node)
		var end int32
		for _, run := range l.Nodes[position].Runs {
			end += run.Skip + run.Length
			for _, handoff := range handoffs[end-run.Length : end] {
				device.CheckHandoff(handoff)
			}
		}
		device.Finish()
	})
}

// runOnAllCores calls work with each index below count.
func runOnAllCores(count int, work func(index int)) {
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for first := range workerCount {
		workers.Go(func() {
			for index := first; index < count; index += workerCount {
				work(index)
			}
		})
	}
	workers.Wait()
}
