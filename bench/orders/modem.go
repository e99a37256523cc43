package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

// A modem sleeps after a time with no packet, and then takes up to another to wake.
const sleepsAfter, longestWaking = 10 * time.Second, 1300 * time.Millisecond

// packet is an IPv4 packet of TCP, with no IP options.
type packet []byte

const finFlag, synFlag, resetFlag = 1, 2, 4

func (p packet) isTCP() bool         { return len(p) >= 40 && p[0] == 0x45 && p[9] == 6 }
func (p packet) fromPort() uint16    { return binary.BigEndian.Uint16(p[20:]) }
func (p packet) toPort() uint16      { return binary.BigEndian.Uint16(p[22:]) }
func (p packet) has(flags byte) bool { return p[33]&flags != 0 }

// turned is a copy with its addresses exchanged, which leaves its checksums right. It comes back to this machine as from the peer.
func (p packet) turned() packet {
	back := bytes.Clone(p)
	copy(back[12:16], p[16:20])
	copy(back[16:20], p[12:16])
	return back
}

// usage is what a carrier bills: every IP byte, either way, whether or not it arrives.
type usage struct{ Bytes, Dials int }

// conditions are what a story does to a modem's link.
type conditions struct {
	dark bool
	// mourning is set while a server is killed. Its kernel then ends its connections, as that of a dead machine would not.
	mourning bool
}

// modem is one device's cellular link. It delays and loses IP packets, so the kernel's own TCP meets all of that.
type modem struct {
	deliver io.Writer

	mutex sync.Mutex
	conditions
	used usage
	// awake is from when it is, and busy when it last had a packet to carry.
	awake, busy time.Time
	// buried is the port of a dead server's connection.
	buried uint16
	queue  []packet
}

func (m *modem) carry(p packet, toDevice bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if toDevice && m.isFromTheDead(p) {
		m.buried = p.fromPort()
		return
	}
	m.used.Bytes += len(p)
	if toDevice && p.has(synFlag) {
		m.used.Dials++
		m.buried = 0
	}
	if m.dark {
		return
	}
	now := time.Now()
	if now.Sub(m.busy) > sleepsAfter {
		m.awake = now.Add(rand.N(longestWaking))
	}
	m.busy = now
	if rand.Float64() >= lte.loss {
		m.queue = append(m.queue, p.turned())
		time.AfterFunc(max(0, m.awake.Sub(now))+lte.delay+rand.N(lte.jitter), m.deliverOldest)
	}
}

func (m *modem) isFromTheDead(p packet) bool {
	if m.mourning && p.has(resetFlag|finFlag) {
		return true
	}
	return p.fromPort() == m.buried && !p.has(synFlag)
}

// deliverOldest keeps the packets in order, as a radio link does, though their delays differ.
func (m *modem) deliverOldest() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, _ = m.deliver.Write(m.queue[0]) // or it is lost
	m.queue = m.queue[1:]
}

// meet changes its conditions, and returns what it has used so far.
func (m *modem) meet(c conditions) usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.conditions = c
	return m.used
}
