package main

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// delay joins each connection that comes to front to an address, across the network.
func delay(front net.Listener, address string, network scenario.Network) {
	for near, err := front.Accept(); err == nil; near, err = front.Accept() {
		far, err := net.Dial("tcp", address)
		if err != nil {
			_ = near.Close()
			continue
		}
		go carry(near, far, network)
		go carry(far, near, network)
	}
}

// carry keeps segments in order, as TCP does. One that is lost comes a round trip later, which is the soonest that TCP could mend it.
func carry(from, to net.Conn, network scenario.Network) {
	type segment struct {
		due   time.Time
		bytes []byte
	}
	line := make(chan segment, 1024)
	go func() {
		clock := newAlarm()
		for s := range line {
			clock.sleepUntil(s.due)
			_, _ = to.Write(s.bytes)
		}
		_, _ = to.Close(), clock.Close()
	}()
	defer close(line)
	buffer := make([]byte, 64<<10)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		due := time.Now().Add(network.Delay + rand.N(network.Jitter+1))
		if rand.Float64() < network.Loss {
			due = due.Add(2*network.Delay + network.Jitter)
		}
		line <- segment{due, bytes.Clone(buffer[:n])}
	}
}

// alarm is precise, where Go's own timers would add up to a millisecond a hop, and holds no thread while it waits.
type alarm struct {
	*os.File
	fd int
}

func newAlarm() alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		panic(os.NewSyscallError("timerfd_create", err))
	}
	return alarm{os.NewFile(uintptr(fd), "alarm"), fd}
}

func (a alarm) sleepUntil(at time.Time) {
	if wait := time.Until(at); wait > 0 {
		var expiries [8]byte
		_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil)
		_, _ = a.Read(expiries[:])
	}
}
