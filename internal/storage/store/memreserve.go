package store

import "syscall"

// memSpace is the capacity of a MemFS. Its zero value is unlimited, and has no Reserve.
type memSpace struct {
	reserve                      *Reserve
	capacityBytes, reservedBytes int64
	// overstatedBytes is the argument of OverstateFreeSpace.
	overstatedBytes int64
}

// SetCapacity makes a write fail with syscall.ENOSPC if the files and the reserve would exceed capacityBytes,
// also after Clone and Crash. Only such a MemFS has a Reserve, so the first call must precede its use.
func (m *MemFS) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.space.capacityBytes = capacityBytes; m.space.reserve == nil {
		m.space.reserve = &Reserve{disk: m}
	}
}

// Fill lowers the capacity to what is in use, as if another program had taken the rest.
func (m *MemFS) Fill() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.space.capacityBytes -= m.computeFreeBytes()
}

// OverstateFreeSpace adds byteCount to the measured free space, as if the capacity were a quota.
func (m *MemFS) OverstateFreeSpace(byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.space.overstatedBytes = byteCount
}

// GetReserve implements FS.
func (m *MemFS) GetReserve() *Reserve { return m.space.reserve }

// copyFor returns the space as the next process finds it on the disk copied.
func (s memSpace) copyFor(copied *MemFS) memSpace {
	if s.reserve != nil {
		s.reserve = &Reserve{disk: copied}
	}
	return s
}

// computeFreeBytes requires the mutex.
func (m *MemFS) computeFreeBytes() int64 {
	if m.space.reserve == nil {
		return unlimitedBytes
	}
	return max(m.space.capacityBytes-m.space.reservedBytes-m.sumFileBytes(), 0)
}

func (m *MemFS) measureFreeBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.computeFreeBytes() + m.space.overstatedBytes
}

func (m *MemFS) resizeReserve(deltaBytes int64) (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if deltaBytes > m.computeFreeBytes() {
		return m.space.reservedBytes, syscall.ENOSPC
	}
	m.space.reservedBytes += deltaBytes
	return m.space.reservedBytes, nil
}
