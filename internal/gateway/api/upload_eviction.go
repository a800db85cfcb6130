package api

import (
	"net/http"
	"sync"
	"time"
)

// activeUploads has the request bodies that are being read. The zero value is ready to use.
type activeUploads struct {
	mutex   sync.Mutex
	uploads map[*upload]struct{}
}

func (a *activeUploads) addUpload(newUpload *upload) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.uploads == nil {
		a.uploads = map[*upload]struct{}{}
	}
	a.uploads[newUpload] = struct{}{}
}

func (a *activeUploads) removeUpload(oldUpload *upload) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.uploads, oldUpload)
}

// findReceivedBytes returns the progress of the upload with requestID.
func (a *activeUploads) findReceivedBytes(requestID string) (byteCount int64, isFound bool) {
	if requestID == "" {
		return 0, false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for active := range a.uploads {
		if active.requestID == requestID {
			return active.receivedBytes.Load(), true
		}
	}
	return 0, false
}

// acquireOrEvict calls acquire. If that fails, it evicts the stalled uploads of pool and, if there are any, tries again.
func (a *activeUploads) acquireOrEvict(pool pool, acquire func() bool) bool {
	if acquire() {
		return true
	}
	if !a.evictStalled(pool) {
		return false
	}
	for range evictionTimeout / evictionPollInterval {
		time.Sleep(evictionPollInterval)
		if acquire() {
			return true
		}
	}
	return false
}

func (a *activeUploads) evictStalled(pool pool) (hasEvicted bool) {
	now := time.Now()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for active := range a.uploads {
		if active.pool != pool || now.Sub(active.startedAt) < time.Duration(active.progress.Load())+stallTimeout {
			continue
		}
		hasEvicted = true
		if !active.isEvicted.Swap(true) {
			// A deadline in the past ends the blocked read.
			_ = http.NewResponseController(active.writer).SetReadDeadline(active.startedAt)
		}
	}
	return hasEvicted
}
