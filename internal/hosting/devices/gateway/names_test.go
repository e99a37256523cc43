package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

// A device's name is looked up at each attempt to connect, for as long as that takes. Meanwhile its last addresses are used.
func TestANameIsLookedUpApartFromTheDialAndItsLastAddressIsKept(t *testing.T) {
	listener, err := net.Listen("tcp", hosttest.Subnet(t)+"1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	there := netip.MustParseAddrPort(listener.Addr().String())
	_, port, _ := net.SplitHostPort(there.String())

	answers := make(chan lookedUp, 1)
	defer close(answers)
	c := newCaller(time.Second)
	c.lookUp = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		answer := <-answers
		return answer.addresses, errors.Join(answer.err, ctx.Err())
	}
	call := func() error {
		conn, err := c.dial(t.Context(), "tcp", "relay.test:"+port)
		if err != nil {
			return err
		}
		return conn.Close()
	}

	require.ErrorIs(t, call(), errLookingUp)
	answers <- lookedUp{addresses: []netip.Addr{there.Addr().Next(), there.Addr()}}
	require.NoError(t, call(), "the look-up outlasts the attempt that began it, and each address is tried")
	require.NoError(t, call(), "the name server is silent")
	answers <- lookedUp{err: errors.New("no such host")}
	require.NoError(t, call(), "the name server fails")
}

func TestADriverDialsANameThatWay(t *testing.T) {
	usual := net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		<-t.Context().Done() // a name server that is silent, and is sent nothing
		return nil, net.ErrClosed
	}}
	d := newDialer(Host{Log: slog.New(slog.DiscardHandler)}, Device{Address: "relay.test:502", TimeoutMS: 10})
	defer func() { net.DefaultResolver = usual }()
	require.ErrorIs(t, d.once(t.Context(), nil), errLookingUp)
}
