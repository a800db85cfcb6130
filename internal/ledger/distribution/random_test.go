package distribution

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

var (
	firstSeed = flag.Uint64("model.first", 0, "first seed of TestRandomSequencesAgreeWithTheModel")
	seedCount = flag.Uint64("model.seeds", 300, "number of its seeds")
)

const (
	actionCount = 60
	testSoak    = 20 * time.Second
	// maxTestRolloutCount keeps every rollout among those that an artifact remembers.
	maxTestRolloutCount = 16
)

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// randomOperator draws the actions of one sequence.
type randomOperator struct {
	*checkedFleet
	random  *rand.Rand
	backups map[*testSite]testBackup
}

func (o *randomOperator) drawSelector() string {
	site := "site=" + pickOne(o.random, o.sites...).name
	return pickOne(o.random, allDevices, allDevices, allDevices, allDevices+",ring=a", "ring=b", site+","+allDevices)
}

func (o *randomOperator) drawTerms() protocol.RolloutTerms {
	random := o.random
	terms := protocol.RolloutTerms{
		To: o.drawSelector(), Priority: pickOne[int32](random, 0, 0, 0, 1), Soak: pickOne(random, 0, testSoak), MaxFailed: protocol.FailureBudget{Count: random.Uint32N(2)},
		Threshold: protocol.Threshold{Count: random.Uint32N(2)},
	}
	for range random.IntN(3) {
		terms.Waves = append(terms.Waves, pickOne(random, "ring=a", "ring=b", "site="+pickOne(random, o.sites...).name, "name="+pickOne(random, o.devices...).name))
	}
	return terms
}

func (o *randomOperator) changeAssignments() {
	random, version := o.random, pickOne(o.random, testVersions...)
	// The last one is the ID that the next rollout would give its assignment.
	ids := []string{"x", "y", fmt.Sprint("rollout-", o.getRevision(o.origin).Number+2)}
	switch random.IntN(6) {
	case 0, 1:
		o.assignVersion(pickOne(random, "", "", pickOne(random, ids...)), version, o.drawSelector(), pickOne[int32](random, -1, 0, 0, 0, 1))
	case 2:
		o.assignVersion(pickOne(random, ids...), version, "name="+pickOne(random, o.devices...).name, 1)
	case 3, 4:
		for _, assignment := range o.plan.listAssignments() {
			ids = append(ids, assignment.id)
		}
		o.removeAssignment(pickOne(random, ids...))
	case 5:
		if o.deleted[version] {
			o.addTrace("%s is put", version)
			o.putVersion(version)
			delete(o.deleted, version)
		} else {
			o.deleteVersion(version)
		}
	}
}

func (o *randomOperator) changeRollouts() {
	switch random, active := o.random, o.findActiveRollout(); {
	case len(o.rollouts) > 0 && random.IntN(5) == 0:
		_ = o.rollBack(pickOne(random, o.rollouts[len(o.rollouts)-1], pickOne(random, o.rollouts...)))
	case active != nil && random.IntN(4) == 0:
		o.runFor(testSoak)
	case active != nil:
		o.changeRollout(pickOne(random, protocol.PauseRollout, protocol.ResumeRollout, protocol.ResumeRollout, protocol.RetryRollout, protocol.CancelRollout))
	case len(o.rollouts) < maxTestRolloutCount:
		o.startRollout(pickOne(random, testVersions...), o.drawTerms())
	}
}

func (o *randomOperator) changeDevice() {
	random, device, site := o.random, pickOne(o.random, o.devices...), pickOne(o.random, o.sites...)
	switch offer := o.findOffer(device); random.IntN(12) {
	case 0, 1, 2:
		o.setRing(device, pickOne(random, "a", "b", "c"))
	case 3, 4:
		o.setOnline(device, !device.isOnline)
	case 5, 6:
		o.restartDevice(device, random.IntN(2) == 0)
	case 7:
		if version := pickOne(random, testVersions...); version != getVersion(device.message) && device.refusedVersion == "" {
			o.addTrace("%s will refuse %s", device.name, version)
			device.refusedVersion = version
		}
	case 8, 9:
		if device.isOnline && offer != nil {
			o.failDevice(device)
		}
	case 10:
		if site != device.site && !o.hasCutSite() {
			o.transferDevice(device, site)
		}
	case 11:
		if len(o.devices) > 2*devicesPerSite {
			o.removeDevice(device)
		}
	}
}

func (o *randomOperator) changeSite() {
	site, other := pickOne(o.random, o.sites...), pickOne(o.random, o.sites[1:]...)
	switch o.random.IntN(10) {
	case 0, 1, 2:
		o.setCut(other, !other.isCut && o.random.IntN(3) > 0)
	case 3:
		other.refusesLarge = !other.refusesLarge
		o.addTrace("%s refuses the large version: %t", other.name, other.refusesLarge)
		o.runUntilSettled()
	case 4:
		o.backups[other] = o.takeBackup(other)
	case 5, 6:
		o.recoverSite(other, pickOne(o.random, o.backups[other], testBackup{}))
	case 7:
		o.recoverSite(o.origin, o.takeBackup(o.origin))
	case 8:
		o.upgradeSite(site)
	case 9:
		o.addTrace("%s elects a leader", site.name)
		o.electLeader(site)
		o.readyTime = 0
		o.runUntilSettled()
	}
}

func TestRandomSequencesAgreeWithTheModel(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			o := &randomOperator{checkedFleet: newCheckedFleet(t), random: rand.New(rand.NewPCG(seed, 0)), backups: map[*testSite]testBackup{}}
			for range devicesPerSite {
				o.setRing(pickOne(o.random, o.devices...), pickOne(o.random, "a", "b"))
			}
			if o.random.IntN(4) > 0 {
				o.assignVersion("", "v1", allDevices, 0)
			}
			for range actionCount {
				pickOne(o.random, o.changeAssignments, o.changeAssignments, o.changeRollouts, o.changeRollouts, o.changeRollouts, o.changeDevice, o.changeDevice, o.changeDevice, o.changeSite, o.changeSite)()
			}
		})
	}
}
