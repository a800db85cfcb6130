package consensus

import (
	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// jobRunner submits the long jobs of a group.
type jobRunner struct {
	submit   job.Submit
	isClosed bool
}

// runJob submits a job whose finish is skipped after Close.
func (j *jobRunner) runJob(run func(), finish func(now monotonic.Time)) {
	j.submit(job.Job{Run: run, IsLong: true, Finish: func(now monotonic.Time) {
		if !j.isClosed {
			finish(now)
		}
	}})
}
