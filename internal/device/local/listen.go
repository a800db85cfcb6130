package local

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
)

// maxSocketPathLength is the least that the supported systems allow.
const maxSocketPathLength = 103

// Listen creates a Unix socket that only its owner and group can use. It replaces one that a killed node left behind.
func Listen(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if IsListening(path) {
			return nil, fmt.Errorf("socket %s belongs to a running process", path)
		}
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("socket %s: %w", path, err)
		}
	}
	var listener *net.UnixListener
	err := useShortPath(path, func(shortPath string) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: shortPath})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("socket %s: %w", path, err)
	}
	listener.SetUnlinkOnClose(false)
	result := &socketListener{Listener: listener, path: path}
	if err := os.Chmod(path, 0o660); err != nil {
		return nil, errors.Join(err, result.Close())
	}
	return result, nil
}

// socketListener removes its socket by the full path.
type socketListener struct {
	net.Listener
	path string
}

func (l *socketListener) Close() error {
	if err := l.Listener.Close(); err != nil {
		return err
	}
	return os.Remove(l.path)
}

// IsListening reports whether a process accepts connections on the socket at path.
func IsListening(path string) bool {
	connection, err := dialSocket(path)
	if err == nil {
		_ = connection.Close()
	}
	return err == nil
}

func dialSocket(path string) (connection net.Conn, err error) {
	err = useShortPath(path, func(shortPath string) error {
		connection, err = net.Dial("unix", shortPath)
		return err
	})
	return connection, err
}

// useShortPath calls use with a name of path that fits a socket address. A long
// path is reached through a descriptor of its directory, which needs Linux.
func useShortPath(path string, use func(shortPath string) error) error {
	if len(path) <= maxSocketPathLength {
		return use(path)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path)))
}
