package httpserver

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
)

type namedConnection struct {
	net.Conn
	name        string
	closedNames *[]string
}

func (c namedConnection) Close() error {
	*c.closedNames = append(*c.closedNames, c.name)
	return nil
}

func TestFullConnectionTableClosesAnonymousThenIdleThenNewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &connectionTable{maxCount: 3, entries: map[net.Conn]*connectionEntry{}}
		var closedNames []string
		openConnection := func(name string, isAuthorized bool, state http.ConnState) {
			connection := namedConnection{name: name, closedNames: &closedNames}
			if ctx := table.addConnection(t.Context(), connection); isAuthorized {
				table.markAuthorized(ctx)
			}
			table.handleStateChange(connection, state)
			synctest.Wait()
		}
		openConnection("ended", true, http.StateClosed)
		openConnection("stream 1", true, http.StateActive)
		openConnection("idle", true, http.StateIdle)
		openConnection("anonymous", false, http.StateIdle)
		for _, name := range []string{"stream 2", "stream 3", "stream 4"} {
			openConnection(name, true, http.StateActive)
		}
		if expected := []string{"anonymous", "idle", "stream 4"}; !slices.Equal(closedNames, expected) {
			t.Errorf("the table closed %q, expected %q", closedNames, expected)
		}
	})
}

func TestIdleConnectionsLeaveAQuarterOfTheTableToNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &connectionTable{maxCount: 12, entries: map[net.Conn]*connectionEntry{}}
		var closedNames []string
		for index := range table.maxCount {
			connection := namedConnection{name: fmt.Sprint("idle ", index), closedNames: &closedNames}
			table.markAuthorized(table.addConnection(t.Context(), connection))
			table.handleStateChange(connection, http.StateIdle)
		}
		for index := range 5 {
			table.addConnection(t.Context(), namedConnection{name: fmt.Sprint("new ", index), closedNames: &closedNames})
			synctest.Wait()
		}
		if expected := []string{"idle 0", "idle 1", "idle 2", "new 0", "new 1"}; !slices.Equal(closedNames, expected) {
			t.Errorf("the table closed %q, expected %q", closedNames, expected)
		}
	})
}
