package httpserver

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync"
	"syscall"
)

// anonymousShareDivisor gives the part of a full table up to which anonymous connections replace idle ones.
// Every connection is anonymous until its first request, so new ones would otherwise evict each other.
const anonymousShareDivisor = 4

// connectionTable keeps the API's connections from taking the file descriptors that the node's storage needs.
type connectionTable struct {
	maxCount int

	mutex   sync.Mutex
	entries map[net.Conn]*connectionEntry
	// anonymous has the connections that have not presented a valid token, and idle the others without a request. The oldest is first.
	anonymous, idle list.List
}

type connectionEntry struct {
	isAuthorized bool
	// element is in anonymous, in idle or in no list.
	element *list.Element
}

type connectionKey struct{}

// computeConnectionLimit leaves a quarter of the process's descriptors to files.
func computeConnectionLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return int(min(limit.Cur, math.MaxInt32) / 4 * 3), nil
}

// addConnection closes the oldest idle or anonymous connection if the table is full, or else the new one.
func (t *connectionTable) addConnection(ctx context.Context, connection net.Conn) context.Context {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	oldest := cmp.Or(t.anonymous.Front(), t.idle.Front())
	if t.anonymous.Len() < t.maxCount/anonymousShareDivisor {
		oldest = cmp.Or(t.idle.Front(), oldest)
	}
	added := t.anonymous.PushBack(connection)
	t.entries[connection] = &connectionEntry{element: added}
	if len(t.entries) > t.maxCount {
		evicted := cmp.Or(oldest, added).Value.(net.Conn)
		t.unlistEntry(t.entries[evicted])
		delete(t.entries, evicted)
		go evicted.Close() // TLS may block on its last write.
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

func (t *connectionTable) unlistEntry(entry *connectionEntry) {
	t.anonymous.Remove(entry.element)
	t.idle.Remove(entry.element)
}

// markAuthorized takes the context of a request with a valid token.
func (t *connectionTable) markAuthorized(ctx context.Context) {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[connection]; entry != nil {
		entry.isAuthorized = true
		t.anonymous.Remove(entry.element)
	}
}

func (t *connectionTable) handleStateChange(connection net.Conn, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch entry := t.entries[connection]; {
	case entry == nil:
	case state == http.StateClosed || state == http.StateHijacked:
		t.unlistEntry(entry)
		delete(t.entries, connection)
	case entry.isAuthorized:
		t.unlistEntry(entry)
		if state == http.StateIdle {
			entry.element = t.idle.PushBack(connection)
		}
	}
}
