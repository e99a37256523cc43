package gateway

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// caller connects to a device. It looks a name up apart from any one attempt, since a dead name server
// takes seconds to pass over, and meanwhile it uses the addresses that the name last had.
type caller struct {
	timeout time.Duration
	lookUp  func(ctx context.Context, network, name string) ([]netip.Addr, error)
	// known are the last that were found. answer is set while a look-up is under way.
	known  []netip.Addr
	answer chan lookedUp
}

type lookedUp struct {
	addresses []netip.Addr
	err       error
}

var errLookingUp = errors.New("its name is still being looked up")

func newCaller(timeout time.Duration) *caller {
	return &caller{timeout: timeout, lookUp: net.DefaultResolver.LookupNetIP}
}

func (c *caller) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: c.timeout, KeepAlive: -1} // polls show a dead link, and keep-alives would double a quiet relay's bill
	name, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(name); err != nil || notIP == nil {
		return dialer.DialContext(ctx, network, address)
	}
	err = c.refresh(ctx, name)
	for _, ip := range c.known {
		var conn net.Conn
		if conn, err = dialer.DialContext(ctx, network, net.JoinHostPort(ip.Unmap().String(), port)); err == nil {
			return conn, nil
		}
	}
	return nil, err
}

// refresh starts a look-up unless one is under way, and waits for it no longer than for a connection.
func (c *caller) refresh(ctx context.Context, name string) error {
	if c.answer == nil {
		answer := make(chan lookedUp, 1)
		c.answer = answer
		go func() {
			addresses, err := c.lookUp(ctx, "ip", name)
			answer <- lookedUp{addresses, err}
		}()
	}
	select {
	case found := <-c.answer:
		c.answer = nil
		if found.err == nil {
			c.known = found.addresses
		}
		return found.err
	case <-time.After(c.timeout):
		return errLookingUp
	}
}
