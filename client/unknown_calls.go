package client

import (
	"errors"
	"net/http"
	"slices"
	"sync"
)

// maxUnknownCallCount is the number of latest calls with an unknown outcome that a Client always remembers.
const maxUnknownCallCount = 1 << 15

// callIdentity is equal in a call and in each later one with which the caller repeats it: a publish with the
// same idempotency key, or a release of the same closure. The zero value stands for a call that nothing repeats.
type callIdentity struct{ scopeName, key string }

// unknownCalls has the call ID of each call whose outcome no final answer has decided. A call stays after its
// cancellation, which only prevents further effects. The zero value is ready to use.
type unknownCalls struct {
	mutex sync.Mutex
	// previous is the former current, which was full.
	current, previous map[callIdentity]string
}

func (u *unknownCalls) findCallID(identity callIdentity) (callID string, found bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if callID, found = u.current[identity]; !found {
		callID, found = u.previous[identity]
	}
	return callID, found
}

// recordResult follows a call that has ended with err. An error that is not final says nothing about an earlier call.
func (u *unknownCalls) recordResult(call *request, err error) {
	if call.identity == (callIdentity{}) {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !errors.Is(err, ErrOutcomeUnknown) {
		// These rejections of a publish can be about other content than the earlier call had.
		isAboutContent := slices.Contains([]int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, GetStatusCode(err))
		if isFinal(err) && (call.isRepeatable || !isAboutContent) {
			delete(u.current, call.identity)
			delete(u.previous, call.identity)
		}
		return
	}
	if u.current == nil || len(u.current) == maxUnknownCallCount {
		u.current, u.previous = map[callIdentity]string{}, u.current
	}
	u.current[call.identity] = call.callID
}

// explainUnsent returns cause, for which a call was not sent. It adds ErrOutcomeUnknown if that call repeats a remembered one.
func (u *unknownCalls) explainUnsent(identity callIdentity, cause error) error {
	callID, found := u.findCallID(identity)
	if !found || errors.Is(cause, ErrOutcomeUnknown) {
		return cause
	}
	return (&request{idempotencyKey: identity.key, callID: callID}).wrapUnknownOutcome(cause)
}
