package store

import (
	"syscall"
	"testing"
)

func TestProbeFailsWithEveryErrorExceptARefusalToWrite(t *testing.T) {
	for err, expected := range map[error]bool{
		nil: false, syscall.ENOSPC: false, syscall.EDQUOT: false, syscall.EROFS: false, syscall.EACCES: false,
		syscall.EIO: true, syscall.ETIMEDOUT: true, syscall.ENOTCONN: true, syscall.EMFILE: true,
	} {
		files := NewMemFS()
		files.SetWriteError(err)
		if actual := IsDiskFailing(files); actual != expected {
			t.Errorf("IsDiskFailing is %t with the write error %v, expected %t", actual, err, expected)
		}
	}
}
