package aio

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadAt is file.ReadAt. It reads inline what is in the page cache. file must stay open during the call.
func ReadAt(file *os.File, buffer []byte, offset int64) (int, error) {
	inlineCount := transferInline(unix.SYS_PREADV2, unix.RWF_NOWAIT, file, buffer, offset)
	count, err := file.ReadAt(buffer[inlineCount:], offset+int64(inlineCount))
	return inlineCount + count, err
}

// WriteAt is file.WriteAt. See AllowInlineWrites. file must stay open during the call.
func WriteAt(file *os.File, data []byte, offset int64) (int, error) {
	inlineCount := 0
	if allowsInlineWrites.Load() {
		inlineCount = transferInline(unix.SYS_PWRITEV, 0, file, data, offset)
	}
	count, err := file.WriteAt(data[inlineCount:], offset+int64(inlineCount))
	return inlineCount + count, err
}

// transferInline returns the number of bytes that a raw preadv2 or pwritev
// transferred. The caller's ordinary call does the rest, and reports any error.
func transferInline(trap, flags uintptr, file *os.File, data []byte, offset int64) int {
	if len(data) == 0 || len(data) > maxInlineBytes || offset < 0 {
		return 0
	}
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	// A 64-bit kernel ignores the high half of the offset.
	count, _, errno := unix.RawSyscall6(trap, file.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), flags)
	runtime.KeepAlive(file)
	if errno != 0 {
		return 0
	}
	return int(count)
}
