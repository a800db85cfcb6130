package local

import "time"

// For decoders.go.
const (
	// programTimeout is how long a message waits for a program to request it, before the node turns to other messages.
	programTimeout = time.Second
	// verdictTimeout is how long the program then has to read it and answer.
	verdictTimeout = 30 * time.Second
)

// For server.go.
const (
	readHeaderTimeout = 10 * time.Second
)

// For zones.go.
const (
	maxZoneWait = time.Minute
)
