package fsm

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// computeFingerprint hashes the parameters that determine the message of a publish.
func computeFingerprint(request *protocol.Publish) uint64 {
	parameters := request.GetStatedParameters()
	parameters.After = ""
	digest := sha256.Sum256(protocol.EncodeCBOR(parameters))
	return binary.LittleEndian.Uint64(digest[:])
}

// publisherMask has the bits of entry.fingerprint that come from Publish.PublisherID instead of computeFingerprint.
const publisherMask = math.MaxUint32

// matchesFingerprint reports whether request repeats the publish with the fingerprint known.
// A resend whose terms are unknown, as one that 0.4.0 has accepted or forwarded, equals one with any terms.
func matchesFingerprint(request *protocol.Publish, known uint64) bool {
	matchesWith := func(terms protocol.ResendTerms) bool {
		variant := *request
		variant.Resend = terms
		return (known^computeFingerprint(&variant))&^publisherMask == 0
	}
	if request.ResendOf == "" || request.Resend.IsStated {
		return matchesWith(request.Resend) || matchesWith(protocol.ResendTerms{})
	}
	for scope := protocol.ResendRefused; scope <= protocol.ResendUnapplied; scope++ {
		for flags := range 4 {
			if matchesWith(protocol.ResendTerms{Scope: scope, KeepsRequired: flags&1 != 0, IsIfLatestStated: flags&2 != 0, IsStated: true}) {
				return true
			}
		}
	}
	return matchesWith(protocol.ResendTerms{})
}

func (s *State) publishMessage(envelope *protocol.Request, limit messages.Capacity, fullSites []string) Result {
	request := envelope.AsPublish()
	key, fingerprint := messages.ComputeKey(envelope), computeFingerprint(request)
	if known := s.FindKey(key); known != nil {
		if !matchesFingerprint(request, known.Fingerprint) || known.Header.Digest != request.Digest {
			return Result{Err: protocol.Errorf(protocol.Invalid, "Idempotency-Key", "Idempotency-Key %q belongs to message %s, which has other content or parameters",
				request.IdempotencyKey, known.GetID())}
		}
		s.recordPublisherStep(request, key)
		s.recordReplayedCall(known, envelope)
		return Result{Entry: known, IsReplay: request.IdempotencyKey != ""}
	}
	if err := s.checkPredecessor(request); err != nil {
		return Result{Err: err}
	}
	targets, err := s.SelectTargets(request)
	if err != nil {
		return Result{Err: err}
	}
	if err := cmp.Or(checkTargets(request, targets), s.CheckIfLatest(request), s.CheckSeries(request),
		s.CheckCapacity(request, limit), s.CheckFullSites(request, targets, fullSites)); err != nil {
		return Result{Err: err}
	}
	e := s.AcceptMessage(core.WithResendThreshold(request, targets), targets, key, fingerprint&^publisherMask|request.PublisherID&publisherMask)
	s.RecordPublish(e, envelope)
	s.recordAcceptedCall(envelope)
	return Result{Entry: e}
}

// checkTargets leaves what depends on an unresolved site to entry.findSelectionFailure.
func checkTargets(request *protocol.Publish, targets []protocol.SiteTargets) *protocol.Error {
	requiredCount := 0
	for _, inSite := range targets {
		if inSite.CanRequire {
			return nil
		}
		requiredCount += inSite.Required.Len()
	}
	switch {
	case len(targets) == 0:
		return protocol.Errorf(protocol.Invalid, "to", "to %q matches no member", request.To)
	case requiredCount == 0 && !request.AllowEmptyRequire:
		return protocol.Errorf(protocol.Invalid, "require", "require %q matches none of the targets; set allow_empty_require to accept that", request.Require)
	case request.Threshold.ComputeCount(requiredCount) > int64(requiredCount):
		return protocol.Errorf(protocol.Invalid, "threshold", "threshold %d exceeds the %d required targets", request.Threshold.Count, requiredCount)
	default:
		return nil
	}
}
