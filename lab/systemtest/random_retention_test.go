package systemtest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/lab/scenario"
)

var retentionSeedCount = flag.Uint64("retention.seeds", 1, "the number of further seeds of TestLongHistorySurvivesRandomFaults")

// retentionRun is a site whose small caches keep keys, payload locations and indexes in pages. Its messages wait for robot1.
type retentionRun struct {
	*testFleet
	choices   *rand.Rand
	gateways  []string
	publishes []protocol.Publish
	ids       []message.ID
}

// publishBatch mixes retained messages with brief ones, some of which release a reference to the payload of a retained one.
func (r *retentionRun) publishBatch(count int) {
	for range count {
		template := protocol.Publish{To: "class=robot", Priority: message.Normal, Size: 100, IdempotencyKey: fmt.Sprint("key", len(r.ids))}
		if len(r.ids) > 0 && r.choices.IntN(3) == 0 {
			template.Payload = r.publishes[r.choices.IntN(len(r.ids))].Payload
		}
		if r.choices.IntN(3) == 0 {
			template.Sender, template.To, template.IdempotencyKey = "s00/brief", "name="+robot2, ""
			template.Retention = time.Duration(1+r.choices.IntN(40)) * time.Second
			r.publishMessage(template)
			continue
		}
		publish := *r.buildPublish(template)
		r.publishes, r.ids = append(r.publishes, publish), append(r.ids, r.publishMessage(publish))
	}
}

func (r *retentionRun) requireReplay(index int) {
	if id := r.publishMessage(r.publishes[index]); id != r.ids[index] {
		r.t.Fatalf("t=%v: the repetition of %s is %s", r.Now(), r.ids[index], id)
	}
}

func (r *retentionRun) runBriefly() {
	r.Run(time.Duration(r.choices.IntN(1<<r.choices.IntN(13))) * time.Millisecond)
}

// runFault restarts one gateway or all, and mostly adds a second fault while they count their references.
func (r *retentionRun) runFault() {
	name, restartKind, faultKind := r.gateways[r.choices.IntN(len(r.gateways))], r.choices.IntN(4), r.choices.IntN(6)
	r.t.Logf("t=%v: restart %d and fault %d of %s", r.Now(), restartKind, faultKind, name)
	switch restartKind {
	case 0:
		r.cutPower(r.gateways...)()
	case 1:
		r.injectFault(scenario.ActionWipe, name)()
	default:
		restart := r.cutPower(name)
		r.publishBatch(r.choices.IntN(30))
		r.Run(time.Duration(r.choices.IntN(20)) * time.Second)
		restart()
	}
	r.runBriefly()
	undo := func() {}
	switch disk := r.GetDisk(name); faultKind {
	case 0:
		undo = r.injectFault(scenario.ActionDiskFull, name)
	case 1:
		disk.SetReadError(syscall.EIO)
		r.faultCounts[name]++
		undo = func() {
			disk.SetReadError(nil)
			r.faultCounts[name]--
		}
	case 2:
		undo = r.cutPower(name)
	case 3:
		undo = r.injectFault(scenario.ActionIsolate, name)
	}
	if restartKind != 0 { // A cold start needs every voter.
		r.publishBatch(20)
		for range 10 {
			r.requireReplay(r.choices.IntN(len(r.ids)))
		}
	}
	r.Run(time.Duration(r.choices.IntN(1<<r.choices.IntN(8))) * time.Second)
	undo()
	r.Run(time.Second) // The leader may not have noticed the restart yet.
	r.waitUntilRedundant(time.Minute)
}

// requireStoredPayloads opens what a power cut would leave of each voter's payloads.
func (r *retentionRun) requireStoredPayloads() {
	for _, name := range r.gateways {
		stored, err := payload.OpenStore(1, payload.StoreConfig{FS: r.GetDisk(name).Crash(nil), Submit: func(job.Job) {}})
		requireNoError(r.t, err)
		stored.ListStored()
		for index := range r.publishes {
			if blob := stored.Find(r.publishes[index].Digest); blob == nil || blob.ReadAll() == nil {
				r.t.Fatalf("t=%v: %s lacks the payload of %s", r.Now(), name, r.ids[index])
			}
		}
	}
}

func TestLongHistorySurvivesRandomFaults(t *testing.T) {
	t.Parallel()
	// With this seed, a wiped voter cannot read a page, whose payloads then expire before it has pulled them.
	seeds := []uint64{63}
	for index := range *retentionSeedCount {
		seeds = append(seeds, 1000+index)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			limits := protocol.Limits{MessageCacheBytes: 1, History: []time.Duration{5 * time.Second, time.Hour}[seed%2]}
			r := &retentionRun{choices: rand.New(rand.NewPCG(seed, 0))}
			r.testFleet = startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 2}"}, limits: limits})
			r.gateways = r.listNodes("s00-gateway")
			start := r.injectFault(scenario.ActionKill, robot1)
			for range 6 {
				r.publishBatch(100)
				r.Run(6 * time.Second)
			}
			for range 6 {
				r.runFault()
				r.Run(time.Duration(r.choices.IntN(2)) * longOutage)
			}
			r.Run(2 * longOutage)
			r.requireStoredPayloads()
			for index, id := range r.ids {
				r.requireReplay(index)
				r.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
			}
			start()
			r.waitUntil(time.Minute, robot1+" has every message", func() bool {
				r.Run(time.Second)
				return len(r.readApplicationLog(robot1)) >= len(r.ids)
			})
			r.requireLog(formatIDs(r.ids...), robot1)
			r.waitUntilComplete(time.Second, r.ids[len(r.ids)-1])
		})
	}
}
