package api

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/parallelism"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// minPoolBytes keeps concurrent uploads possible under a low payload limit.
	minPoolBytes = 16 << 20
	// smallBodyReserveBytes is the part of each pool that only bodies up to protocol.MaxInlinePayload may use.
	smallBodyReserveBytes = 8 << 20
	// mediumBodyReserveBytes keeps one slow upload of the maximum size from excluding bodies up to maxMediumBodyBytes.
	mediumBodyReserveBytes = 4 << 20
	maxMediumBodyBytes     = 512 << 10
	// minParallelBodyBytes is the size of a body that takes about a millisecond of CPU time.
	minParallelBodyBytes = 256 << 10
)

// pool selects an independent memory budget: a message.Priority, or controlPool.
type pool uint8

const (
	controlPool = pool(message.Bulk) + 1
	poolCount   = controlPool + 1
)

func (p pool) String() string {
	if p == controlPool {
		return "control"
	}
	return message.Priority(p).String()
}

// uploadBudget bounds the memory of request bodies. Each pool has room for one
// body of the maximum size, so uploads of one priority cannot starve another.
type uploadBudget struct {
	mutex     sync.Mutex
	usedBytes [poolCount]int64
}

// resizeReservation changes one body's reservation, unless the pool would exceed its capacity.
func (b *uploadBudget) resizeReservation(pool pool, oldSize, newSize, capacity int64) bool {
	if newSize <= maxMediumBodyBytes {
		capacity += mediumBodyReserveBytes
	}
	if newSize <= protocol.MaxInlinePayload {
		capacity += smallBodyReserveBytes
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if newSize > oldSize && b.usedBytes[pool]+newSize-oldSize > capacity {
		return false
	}
	b.usedBytes[pool] += newSize - oldSize
	return true
}

func (b *uploadBudget) getUsedBytes(pool pool) int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes[pool]
}

// upload is one request body that is being read.
type upload struct {
	*exchange
	requestID            string
	pool                 pool
	limit, reservedBytes int64
	startedAt            time.Time
	body                 []byte
	// progress is the time.Duration from startedAt to the last read or, if that is shorter, the duration of body at minUploadBytesPerSecond.
	progress atomic.Int64
	// receivedBytes is the length of body, for other goroutines.
	receivedBytes atomic.Int64
	deadline      time.Time
	isEvicted     atomic.Bool
	// releaseProcessors is nil unless the body is large enough for its copying and hashing to delay other requests.
	releaseProcessors func()
}

// readBody reads at most limit bytes. Unless it fails, the caller must call release when it has finished with the body.
func (x *exchange) readBody(pool pool, limit int64) (body []byte, release func(), err error) {
	if size := x.request.ContentLength; size > limit {
		return nil, nil, newProblem(http.StatusRequestEntityTooLarge, "Content-Length", strconv.FormatInt(size, 10), "exceeds the limit of %d bytes", limit)
	}
	upload := &upload{exchange: x, requestID: x.request.Header.Get(client.RequestIDHeader), pool: pool, limit: limit, startedAt: time.Now()}
	x.activeUploads.addUpload(upload)
	if x.request.ContentLength >= 0 {
		err = upload.readKnownSize()
	} else {
		err = upload.readUnknownSize()
	}
	x.activeUploads.removeUpload(upload)
	if upload.isEvicted.Load() {
		err = newGeneralProblem(http.StatusTooManyRequests, "body stalled after %d bytes while other %s requests needed its resources; retry", len(upload.body), pool)
	} else if err == nil {
		err = x.checkTokenIsCurrent(x.gateway.GetRosters()) // An upload can take minutes.
	}
	if err != nil {
		upload.releaseBody()
		return nil, nil, err
	}
	// The deadline would otherwise end a later wait.
	_ = http.NewResponseController(x.writer).SetReadDeadline(time.Time{})
	return upload.body, upload.releaseBody, nil
}

func (u *upload) readKnownSize() error {
	if err := u.growBody(u.request.ContentLength); err != nil {
		return err
	}
	for len(u.body) < cap(u.body) {
		if err := u.readChunk(); err != nil && len(u.body) < cap(u.body) {
			return u.convertReadError(err)
		}
	}
	return nil
}

// readChunk reads once into the free capacity of body.
func (u *upload) readChunk() error {
	deadline := u.startedAt.Add(time.Duration(u.progress.Load()) + uploadBaseTimeout)
	if deadline.Sub(u.deadline) > stallTimeout {
		u.deadline = deadline
		_ = http.NewResponseController(u.writer).SetReadDeadline(deadline)
	}
	// That may have replaced the deadline of an eviction.
	if u.isEvicted.Load() {
		return os.ErrDeadlineExceeded
	}
	count, err := u.request.Body.Read(u.body[len(u.body):cap(u.body)])
	u.body = u.body[:len(u.body)+count]
	u.receivedBytes.Store(int64(len(u.body)))
	u.progress.Store(int64(min(time.Since(u.startedAt), time.Duration(len(u.body))*time.Second/minUploadBytesPerSecond)))
	return err
}

func (u *upload) readUnknownSize() error {
	// One byte beyond the limit tells a body of the maximum size from a larger one.
	for int64(len(u.body)) <= u.limit {
		if len(u.body) == cap(u.body) {
			if err := u.growBody(min(max(2*int64(len(u.body)), protocol.MaxInlinePayload), u.limit+1)); err != nil {
				return err
			}
		}
		err := u.readChunk()
		if errors.Is(err, io.EOF) && int64(len(u.body)) <= u.limit {
			return nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return u.convertReadError(err)
		}
	}
	return newProblem(http.StatusRequestEntityTooLarge, "body", "", "of at least %d bytes exceeds the limit of %d bytes", len(u.body), u.limit)
}

// growBody reserves and allocates size bytes.
func (u *upload) growBody(size int64) error {
	largestBodyBytes := u.limit
	if u.pool != controlPool {
		largestBodyBytes = max(u.limit, int64(u.limits.MaxPayloadBytes))
	}
	reserveMemory := func() bool {
		return u.uploads.resizeReservation(u.pool, u.reservedBytes, size, max(largestBodyBytes+1, minPoolBytes))
	}
	if !u.activeUploads.acquireOrEvict(u.pool, reserveMemory) {
		return newGeneralProblem(http.StatusTooManyRequests,
			"%s uploads in progress leave no memory for a body of %d bytes on this gateway; retry, or use another gateway", u.pool, size)
	}
	u.reservedBytes = size
	if size >= minParallelBodyBytes && u.releaseProcessors == nil {
		u.releaseProcessors = parallelism.Reserve()
	}
	u.body = append(make([]byte, 0, size), u.body...)
	return nil
}

func (u *upload) releaseBody() {
	u.uploads.resizeReservation(u.pool, u.reservedBytes, 0, 0)
	if u.releaseProcessors != nil {
		u.releaseProcessors()
	}
	u.reservedBytes, u.body, u.releaseProcessors = 0, nil, nil
}

func (u *upload) convertReadError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return newGeneralProblem(http.StatusRequestTimeout, "body arrived at less than %d bytes per second", minUploadBytesPerSecond)
	}
	// Not a 400, which says that every copy of the request is malformed.
	return wrapProblem(http.StatusRequestTimeout, "body", "", err)
}

// limitUnreadBodies bounds the time for which HTTP/1 discards a body that next does not read. readBody replaces the deadline.
func limitUnreadBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 1 && request.ContentLength != 0 {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(uploadBaseTimeout))
		}
		next.ServeHTTP(writer, request)
	})
}
