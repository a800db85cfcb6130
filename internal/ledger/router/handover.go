package router

import "github.com/kernwick/kernwick/internal/base/monotonic"

// HandOver transfers the leadership of the hosted ledgers before a planned stop. It is called until it returns true.
func (r *Router) HandOver(now monotonic.Time) (isComplete bool) {
	r.now, isComplete = now, true
	for _, hosted := range r.hosted {
		isComplete = hosted.replica.HandOver(now) && isComplete
	}
	return isComplete
}
