package link

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// The runtime never ends the main thread, so a namespace on it would last as long as the process. This keeps other goroutines off it.
func init() { runtime.LockOSThread() }

// namespace is an unnamed network namespace, held by one thread. The kernel removes it
// with the last of that thread and its sockets and processes, also after a crash.
type namespace struct {
	actions chan func()
}

func createNamespace() (*namespace, error) {
	n := &namespace{actions: make(chan func())}
	go func() {
		runtime.LockOSThread() // Without an unlock, the thread ends with this goroutine.
		for action := range n.actions {
			action()
		}
	}()
	if err := n.Enter(func() error { return unix.Unshare(unix.CLONE_NEWNET) }); err != nil {
		n.release()
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	return n, nil
}

// Enter runs action on the namespace's thread.
func (n *namespace) Enter(action func() error) error {
	result := make(chan error)
	n.actions <- func() { result <- action() }
	return <-result
}

func (n *namespace) release() { close(n.actions) }
