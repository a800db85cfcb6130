package sim

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// diskJob runs a job as a coroutine that is suspended before each sync, for as
// long as the sync takes. A fault can therefore strike between any two syncs.
type diskJob struct {
	job.Job
	process *process
	// resume runs the job until its next sync or its end, and stop to its end.
	resume  func() (struct{}, bool)
	stop    func()
	suspend func(struct{}) bool
}

func (p *process) startJob(submittedJob job.Job) {
	s := p.node.sim
	s.scheduleEvent(s.now.Add(s.drawJobDelay()), &diskJob{Job: submittedJob, process: p})
}

func (j *diskJob) handleEvent() {
	p := j.process
	if n := p.node; n.sim.now < n.diskStalledUntil {
		n.sim.scheduleEvent(n.diskStalledUntil, j)
		return
	}
	p.handleInput(func() { p.dueJobs = append(p.dueJobs, j) })
}

func (j *diskJob) resumeJob() {
	p := j.process
	if j.resume == nil {
		j.resume, j.stop = iter.Pull(j.runJob)
		p.jobs = append(p.jobs, j)
	}
	p.runningJob = j
	_, isSyncing := j.resume()
	p.runningJob = nil
	if isSyncing {
		p.syncingJobs = append(p.syncingJobs, j)
		return
	}
	p.jobs = slices.DeleteFunc(p.jobs, func(other *diskJob) bool { return other == j })
	j.Finish(p.getTime())
}

func (j *diskJob) runJob(suspend func(struct{}) bool) {
	// iter.Pull passes a panic on without the coroutine's stack.
	defer func() {
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	j.suspend = suspend
	j.Run()
}

// waitForSync is the disk's hook. A sync outside a job, as during recovery, takes no time.
func (p *process) waitForSync(operation store.Operation, _ string) {
	if p.runningJob != nil && (operation == store.OperationSync || operation == store.OperationSyncDirectory) {
		p.runningJob.suspend(struct{}{})
	}
}

// abandonJobs ends the coroutines of the node's process.
func (n *node) abandonJobs() {
	if p := n.process; p != nil {
		p.runningJob = nil
		for _, started := range p.jobs {
			started.stop()
		}
		p.jobs = nil
	}
}
