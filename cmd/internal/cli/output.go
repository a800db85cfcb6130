package cli

import (
	"io"
	"sync/atomic"
)

// checkedOutput remembers the first failed write, so that no command exits with 0 after it has lost output.
type checkedOutput struct {
	destination io.Writer
	firstErr    atomic.Pointer[error]
}

func (o *checkedOutput) Write(data []byte) (int, error) {
	count, err := o.destination.Write(data)
	if err != nil {
		o.firstErr.CompareAndSwap(nil, &err)
	}
	return count, err
}

// UnwrapOutput returns the destination of output, which is that of a command.
func UnwrapOutput(output io.Writer) io.Writer {
	if checked, isChecked := output.(*checkedOutput); isChecked {
		return checked.destination
	}
	return output
}
