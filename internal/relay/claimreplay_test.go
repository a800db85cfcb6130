package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// ticksPerReplay is the number of a gateway's ContinueReplay calls for each periodic ReplayClaims.
const ticksPerReplay = 40

// batchUpstream merges the claims of any member.
type batchUpstream struct {
	Upstream
	batch receipt.Batch
}

func (u *batchUpstream) ReportClaim(_ monotonic.Time, claim *receipt.Claim, member memberset.Index, incarnation receipt.Incarnation, _ bool) {
	u.batch.AddClaim(claim, member, incarnation)
}

// confirmOnDevices opens deviceCount sessions, each of which confirms messageCount messages separately.
func (f *fixture) confirmOnDevices(deviceCount memberset.Index, messageCount uint64) *batchUpstream {
	upstream := &batchUpstream{Upstream: f}
	f.server.config.Upstream = upstream
	f.session.Close()
	var members []memberset.Index
	for member := range deviceCount {
		members = append(members, member)
	}
	for range messageCount {
		f.publish(message.Header{}, 0, members...)
	}
	for _, member := range members {
		f.session = f.openSession(f, member)
		f.attach(messageCount)
		for sequence := range messageCount {
			f.confirm(sequence+1, sequence+1)
		}
	}
	upstream.batch.Take()
	return upstream
}

func TestReplayIsBoundedPerTickAndReachesEveryClaim(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const deviceCount, messageCount, tickCount, maxClaimsPerTick = 100, 2000, 8 * ticksPerReplay, 2 * replayBudget
	for name, injectFault := range map[string]func(f *fixture, tick int){
		"no fault":                 func(*fixture, int) {},
		"path change on each tick": func(f *fixture, _ int) { f.server.ReplayClaims(f.now, testSite) },
		"sessions close during a pass": func(f *fixture, tick int) {
			if tick < deviceCount {
				f.server.sessions[0].Close()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			upstream := f.confirmOnDevices(deviceCount, messageCount)
			confirmed := make([]memberset.Set, messageCount)
			for tick := range tickCount {
				if tick%ticksPerReplay == 0 {
					f.server.ReplayClaims(f.now, "")
				}
				injectFault(f, tick)
				f.server.ContinueReplay(f.now)
				facts, claimCount := upstream.batch.Take(), 0
				for _, fact := range facts {
					confirmed[fact.Last-1].AddAll(fact.Members)
					claimCount += fact.Members.Len()
				}
				if claimCount > maxClaimsPerTick || len(facts) > maxClaimsPerTick/deviceCount {
					t.Fatalf("tick %d has %d claims in %d facts, expected at most %d in %d", tick, claimCount, len(facts), maxClaimsPerTick, maxClaimsPerTick/deviceCount)
				}
			}
			for index, members := range confirmed {
				if members.Len() != deviceCount {
					t.Fatalf("sequence %d was replayed for %d of %d devices", index+1, members.Len(), deviceCount)
				}
			}
		})
	}
}

func TestPathChangeReplaysTheNewestClaimsFirst(t *testing.T) {
	const messageCount = 3000
	f := newFixture(t)
	f.confirmSeparately(messageCount)
	f.countReplayedClaims(1)
	f.reportedClaims = nil
	f.server.ReplayClaims(f.now, testSite)
	f.server.ContinueReplay(f.now)
	newestCount := 0
	for _, claim := range f.reportedClaims {
		if claim.Last > messageCount-maxReplayStepCount {
			newestCount++
		}
	}
	if newestCount != maxReplayStepCount {
		t.Errorf("the first tick has %d of the newest %d claims", newestCount, maxReplayStepCount)
	}
}

func TestRunningPassOmitsAReplacedMember(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		f := newFixture(t)
		f.confirmSeparately(100)
		if isClosed {
			f.session.Close()
		}
		f.server.ReplayClaims(f.now, "")
		f.reportedClaims, f.server.config.GetFingerprint = nil, func(memberset.Index) uint32 { return 1 }
		f.server.ContinueReplay(f.now)
		if len(f.reportedClaims) != 0 {
			t.Errorf("%d claims were replayed with isClosed=%t, expected none", len(f.reportedClaims), isClosed)
		}
	}
}

// A device repeats 64 purged runs on each link, so closing the link for them would never end.
func TestRetainedClaimsDoNotUseTheLimitOfUnmatchedOnes(t *testing.T) {
	const otherSender = "s00/other"
	f := newFixture(t)
	f.confirmSeparately(maxUnmatchedClaimCount + maxUnarchivedClaimCount)
	f.server.ReplayClaims(f.now, "")
	for sequence := range uint64(64) {
		f.receive(wire.Receipt{Claims: []receipt.Claim{{Sender: otherSender, Epoch: 1, First: sequence + 1, Last: sequence + 1}}}.Append(nil))
	}
	if f.session.cursors[otherSender].hasLostClaims {
		t.Errorf("claims of sender %s were dropped", otherSender)
	}
}

func TestPeriodicReplayOfManySessionsTakesSeveralTicks(t *testing.T) {
	const deviceCount = 5 * minStepSessionCount
	f := newFixture(t)
	upstream := f.confirmOnDevices(deviceCount, 1)
	var confirmed memberset.Set
	f.server.ReplayClaims(f.now, "")
	f.server.sessions[deviceCount-1].Close()
	for range maxSessionStepCount {
		previousCount := confirmed.Len()
		for _, fact := range upstream.batch.Take() {
			confirmed.AddAll(fact.Members)
		}
		if count := confirmed.Len() - previousCount; count > minStepSessionCount {
			t.Errorf("one tick repeated the claims of %d devices, expected at most %d", count, minStepSessionCount)
		}
		f.server.ContinueReplay(f.now)
	}
	if confirmed.Len() != deviceCount-1 {
		t.Errorf("the claims of %d devices were repeated, expected those of the %d open sessions", confirmed.Len(), deviceCount-1)
	}
}
