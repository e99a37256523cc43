package live

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// server is a device's network port.
type server interface {
	Start() error
	Stop() error
}

// reopen starts a port again. A child that was forked before it stopped holds its socket until the child has
// executed its program, and nothing else can, since the address is in the audit's own block.
func reopen(port server) (err error) {
	_ = await(context.Background(), "a port", func() bool { // err tells
		err = port.Start()
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	return err
}

// points are a relay or switchgear as a port has it. Signals and bits have the emulators' numbers.
type points interface {
	// inputs is how many signals it has, and signals reads some at one instant.
	inputs() int
	signals(numbers ...int) []bool
	// peek gives what an event would carry, and what to call once that has been confirmed.
	peek() (signals []bool, group int, confirmed func())
	active() int
	// choose and pulse report whether the write is accepted.
	choose(group int) bool
	pulse(bit int) bool
}

// span lists count numbers.
func span(first, count int) (numbers []int) {
	for i := range count {
		numbers = append(numbers, first+i)
	}
	return numbers
}

// tcpPort serves each connection with a function, and cuts them all when it stops.
type tcpPort struct {
	address string
	serve   func(net.Conn)
	stop    context.CancelFunc
}

func (p *tcpPort) Start() error {
	listener, err := net.Listen("tcp", p.address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.stop = func() { cancel(); _ = listener.Close() }
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			go func() {
				p.serve(conn)
				_ = conn.Close()
			}()
		}
	}()
	return nil
}

func (p *tcpPort) Stop() error {
	if p.stop != nil {
		p.stop()
	}
	return nil
}
