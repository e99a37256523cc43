package main

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// link is what a datagram meets, one way.
type link struct {
	delay, jitter time.Duration
	loss          float64
}

// These are the benchmark's.
var (
	fibre = link{2 * time.Millisecond, time.Millisecond, 0}
	lte   = link{20 * time.Millisecond, 40 * time.Millisecond, 0.01}
)

const (
	// A machine listens on its host, and the others know it by the one that is so much higher.
	frontOffset = 124
	// An API takes a machine's first port, and serve its second.
	firstPort, ports = 7000, 2
	headers          = 28
)

// carrier is the network between the machines. It needs no privilege, as the kernel's own delays would.
type carrier struct {
	fronts [][ports]*net.UDPConn
	// cut has the machines that reach only each other.
	cut []atomic.Bool
	// wired counts the first machines, which have fibre between them.
	wired int
	// carried counts the bytes that were sent, with their IP and UDP headers.
	carried atomic.Int64
}

func (d *deployment) front(m int) string { return d.host(frontOffset + m) }

func (c *carrier) open(d *deployment, wired int) (err error) {
	c.wired = wired
	c.fronts, c.cut = make([][ports]*net.UDPConn, centres+d.yards), make([]atomic.Bool, centres+d.yards)
	at := func(host string, port int) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr(host), uint16(firstPort+port))
	}
	for m := range c.fronts {
		for port := range ports {
			if c.fronts[m][port], err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(at(d.front(m), port))); err != nil {
				return err
			}
			_ = c.fronts[m][port].SetReadBuffer(8 << 20) // a smaller one only loses more
		}
	}
	for m := range c.fronts {
		for port, front := range c.fronts[m] {
			go c.carry(front, m, at(d.host(m), port))
		}
	}
	return nil
}

// carry passes on what comes for a machine, from the front of its sender.
func (c *carrier) carry(front *net.UDPConn, to int, address netip.AddrPort) {
	buffer := make([]byte, 1<<16)
	for {
		size, source, err := front.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		from, port := int(source.Addr().As4()[3]-1), int(source.Port()-firstPort)
		known := from < len(c.fronts) && port < ports
		if !known || c.cut[from].Load() != c.cut[to].Load() {
			continue
		}
		c.carried.Add(int64(size + headers))
		way := lte
		if max(from, to) < c.wired {
			way = fibre
		}
		if rand.Float64() >= way.loss {
			datagram := bytes.Clone(buffer[:size])
			time.AfterFunc(way.delay+rand.N(way.jitter), func() { passOn(c.fronts[from][port], datagram, address) })
		}
	}
}

// passOn loses a datagram rather than wait. A UDPConn's own writes take turns, and would queue without bound behind a busy server.
func passOn(front *net.UDPConn, datagram []byte, to netip.AddrPort) {
	raw, err := front.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(socket uintptr) {
		_ = unix.Sendto(int(socket), datagram, 0, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
	})
}

func (c *carrier) close() {
	for m := range c.fronts {
		for _, front := range c.fronts[m] {
			if front != nil {
				_ = front.Close()
			}
		}
	}
}
