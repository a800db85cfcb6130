package store

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// The reserve takes at most one in reserveDivisor bytes of the space that it finds.
	reserveDivisor = 4
	// One in floorDivisor bytes of the reserve is only for a compaction, which frees more than it writes, and for the next start.
	floorDivisor = 4
	// The reserve is whole only with one in marginDivisor bytes of its size, up to maxMarginBytes, free besides it.
	// The next small write would otherwise make the disk full again.
	marginDivisor, maxMarginBytes = 16, 256 << 10
	// A write releases metadataBytes for the file system, and space for up to successorCount like ones within maxMarginBytes.
	// More would go to another program that keeps filling the disk.
	metadataBytes, successorCount = 2 * pageBytes, 8
	// minLimitedSegmentBytes is the smallest segment size that a small reserve imposes.
	minLimitedSegmentBytes = 256 << 10
)

// IsNoSpace reports whether err means that the disk or the quota is full.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// reserveDisk is the space behind a Reserve.
type reserveDisk interface {
	// measureFreeBytes excludes the reserve. It returns unlimitedBytes if the file system does not tell.
	measureFreeBytes() int64
	// resizeReserve changes the allocated size by deltaBytes, and returns the size, also after an error.
	resizeReserve(deltaBytes int64) (int64, error)
}

const unlimitedBytes = math.MaxInt64 / 2

// Reserve is preallocated space of an FS. A write that finds the disk full takes what it needs from it, so a writer
// whose data can wait first calls Replenish. It holds no data, and is safe for concurrent use. A nil Reserve has no space.
type Reserve struct {
	disk reserveDisk
	// sharerCount is the result of ShareDisk, and constant from Allocate on.
	sharerCount int64
	// mutex orders the changes, and is held during I/O. The core reads only the atomic fields.
	mutex sync.Mutex
	// sizeBytes <= targetBytes, which is the largest size in this run. It does not grow beyond maxBytes.
	sizeBytes, targetBytes, maxBytes atomic.Int64
	// isReported lets only one of the logs on a disk say that it is full.
	isReported atomic.Bool
}

// Allocate adopts the reserve of an earlier run, and extends it towards maxBytes as far as the disk allows. It blocks.
func (r *Reserve) Allocate(maxBytes int64) {
	if r != nil {
		r.maxBytes.Store(maxBytes)
		r.mutex.Lock()
		r.resize(0)
		r.mutex.Unlock()
		r.Replenish()
	}
}

// IsInUse reports whether writes have taken space that the disk has not returned yet.
func (r *Reserve) IsInUse() bool { return r != nil && r.sizeBytes.Load() < r.targetBytes.Load() }

// getUrgentBytes returns what is left of the part that ClassUrgent may use.
func (r *Reserve) getUrgentBytes() int64 { return max(r.sizeBytes.Load()-r.targetBytes.Load()/2, 0) }

// limitSegmentBytes keeps the live records of a segment small enough to be copied into a reserve that is below its maximum.
func (r *Reserve) limitSegmentBytes(segmentBytes int64) int64 {
	if r == nil || r.targetBytes.Load() >= r.maxBytes.Load() {
		return segmentBytes
	}
	return min(segmentBytes, max(r.targetBytes.Load()/2, minLimitedSegmentBytes))
}

// Replenish moves free space to the reserve, and returns the bytes that remain for data that can wait. It blocks.
func (r *Reserve) Replenish() (availableBytes int64) {
	if r == nil {
		return unlimitedBytes
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	freeBytes, sizeBytes := r.disk.measureFreeBytes(), r.sizeBytes.Load()
	goalBytes := max(r.targetBytes.Load(), min(r.maxBytes.Load(), (freeBytes+sizeBytes)/(reserveDivisor*(r.sharerCount+1))))
	marginBytes, missingBytes := min(goalBytes/marginDivisor, maxMarginBytes), goalBytes-sizeBytes
	if freeBytes < missingBytes+marginBytes {
		missingBytes -= pageBytes
	}
	if deltaBytes := min(missingBytes, freeBytes-metadataBytes); deltaBytes > 0 {
		r.resize(deltaBytes)
	}
	freeBytes -= r.sizeBytes.Load() - sizeBytes + marginBytes
	if r.IsInUse() {
		return 0
	}
	return max(freeBytes, 0)
}

// resize requires the mutex.
func (r *Reserve) resize(deltaBytes int64) {
	sizeBytes, err := r.disk.resizeReserve(deltaBytes)
	r.sizeBytes.Store(sizeBytes)
	// A reserve that cannot grow for another reason than a full disk must not make the disk count as full.
	if sizeBytes > r.targetBytes.Load() || err != nil && !IsNoSpace(err) {
		r.targetBytes.Store(sizeBytes)
	}
}

// releaseSpace frees space for a write of byteCount bytes, and reports whether the reserve had any.
func (r *Reserve) releaseSpace(byteCount int, mayUseFloor bool) bool {
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sizeBytes := r.sizeBytes.Load()
	usableBytes := sizeBytes
	if !mayUseFloor {
		usableBytes -= r.targetBytes.Load() / floorDivisor
	}
	if usableBytes > 0 {
		r.resize(-min(int64(byteCount+min(successorCount*byteCount, maxMarginBytes)+metadataBytes), usableBytes))
	}
	return r.sizeBytes.Load() < sizeBytes
}

// shouldRetry reports whether a write of byteCount bytes has failed with err for lack of space that is now released.
func (r *Reserve) shouldRetry(err error, byteCount int) bool {
	return err != nil && IsNoSpace(err) && r.releaseSpace(byteCount, false)
}

// WithoutReserve returns a view of files whose writes fail instead of using the reserve.
func WithoutReserve(files FS) FS { return unreservedFS{files} }

type unreservedFS struct{ FS }

func (u unreservedFS) Create(name string) (File, error) {
	file, err := u.FS.Create(name)
	return u.wrapFile(name, file, err)
}

func (u unreservedFS) Open(name string) (File, error) {
	file, err := u.FS.Open(name)
	return u.wrapFile(name, file, err)
}

func (u unreservedFS) wrapFile(name string, file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return unreservedFile{File: file, name: name, reserve: u.GetReserve()}, nil
}

type unreservedFile struct {
	File
	name    string
	reserve *Reserve
}

func (f unreservedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.reserve.Replenish() < int64(len(data)) {
		return 0, newPathError(OperationWrite, f.name, syscall.ENOSPC)
	}
	return f.File.WriteAt(data, offset)
}
