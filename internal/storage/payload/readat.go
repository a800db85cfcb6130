package payload

import (
	"io"
	"sort"
)

// ReadAt implements io.ReaderAt, but like Read only for one goroutine at a time, and not mixed with Read. It keeps the last extent in memory.
func (r *Reader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) && r.err == nil {
		position := offset + int64(count)
		index := sort.Search(len(r.extents), func(index int) bool { return int64(r.extents[index].end) > position })
		if position < 0 || index == len(r.extents) {
			return count, io.EOF
		}
		// Here nextIndex is the extent in buffer, or the one that has failed, as Close expects.
		if r.buffer == nil || r.nextIndex != index {
			r.nextIndex = index
			if r.buffer, r.err = r.snapshot.Read(index, r.buffer); r.err != nil {
				break
			}
		}
		found := r.extents[index]
		count += copy(buffer[count:], found.trimPrefix(r.buffer)[position-int64(found.start):])
	}
	return count, r.err
}
