package main

import (
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// reserve returns a free loopback address, and one that leads to it with the network's delay.
func reserve(network scenario.Network) (direct, delayed string, err error) {
	probe, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", "", err
	}
	defer func() { _ = probe.Close() }()
	direct = probe.Addr().String()
	if network.Delay+network.Jitter == 0 {
		return direct, direct, nil
	}
	front, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", "", err
	}
	go func() {
		for near, err := front.Accept(); err == nil; near, err = front.Accept() {
			far, err := net.Dial("tcp", direct)
			if err != nil {
				_ = near.Close()
				continue
			}
			go carry(near, far, network)
			go carry(far, near, network)
		}
	}()
	return direct, front.Addr().String(), nil
}

func carry(from, to net.Conn, network scenario.Network) {
	type segment struct {
		due   time.Time
		bytes []byte
	}
	line := make(chan segment, 4096)
	go func() {
		for s := range line {
			sleepUntil(s.due)
			_, _ = to.Write(s.bytes)
		}
		_ = to.Close()
	}()
	defer close(line)
	buffer := make([]byte, 64<<10)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		due := time.Now().Add(network.Delay + rand.N(network.Jitter+1))
		line <- segment{due, append([]byte(nil), buffer[:n]...)}
	}
}

// sleepUntil is precise, where Go's own timers would add up to a millisecond a hop.
func sleepUntil(at time.Time) {
	for wait := time.Until(at); wait > 0; wait = time.Until(at) {
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(wait))), nil)
	}
}
