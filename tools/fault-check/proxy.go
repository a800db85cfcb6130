package main

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const (
	// slotCount bounds the nodes of ProfileSite. A node's slot is its port minus FirstSitePort.
	slotCount       = 18
	lossProbability = 0.01
)

// proxy carries all datagrams between the nodes of ProfileSite, loses some of them, and cuts links.
// A node listens on its port, and its peers see it at that port plus PublicPortOffset.
type proxy struct {
	sockets [slotCount]*net.UDPConn
	// cutCounts has the number of active cuts, by source and destination.
	cutCounts [slotCount][slotCount]atomic.Int32
}

func getLoopbackAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(port))
}

// startProxy returns a proxy that runs until this process ends.
func startProxy() *proxy {
	p := &proxy{}
	for slot := range p.sockets {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(getLoopbackAddress(record.FirstSitePort+record.PublicPortOffset+slot)))
		exitOnError(err)
		exitOnError(socket.SetReadBuffer(4 << 20))
		p.sockets[slot] = socket
	}
	for slot := range p.sockets {
		go p.forwardDatagrams(slot)
	}
	return p
}

func (p *proxy) forwardDatagrams(destination int) {
	for buffer := make([]byte, 1<<16); ; {
		size, from, err := p.sockets[destination].ReadFromUDPAddrPort(buffer)
		exitOnError(err)
		source := int(from.Port()) - record.FirstSitePort
		if source >= 0 && source < slotCount && p.cutCounts[source][destination].Load() == 0 && rand.Float64() >= lossProbability {
			_, _ = p.sockets[source].WriteToUDPAddrPort(buffer[:size], getLoopbackAddress(record.FirstSitePort+destination)) // The datagram is lost.
		}
	}
}

// cutLinks drops what all other nodes send to nodes, and the reverse unless isOneWay, until undo is called.
func (p *proxy) cutLinks(isOneWay bool, nodes ...*node) (undo func()) {
	var isInside [slotCount]bool
	for _, n := range nodes {
		isInside[n.Port-record.FirstSitePort] = true
	}
	addCuts := func(increment int32) {
		for source := range slotCount {
			for destination := range slotCount {
				if isInside[source] != isInside[destination] && (isInside[destination] || !isOneWay) {
					p.cutCounts[source][destination].Add(increment)
				}
			}
		}
	}
	addCuts(1)
	return func() { addCuts(-1) }
}
