package scada

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
)

// handshakeWithin is how long a caller has to show its certificate. acceptPause follows a failure to take a connection.
const handshakeWithin, acceptPause = 10 * time.Second, 100 * time.Millisecond

// Options say where the outstation is, and who may be its master.
type Options struct {
	Listen                 string
	Address, MasterAddress uint16
	// Allow has the masters' IP addresses.
	Allow []string
	// These are PEM files. A master's own certificate must be signed by one in MasterCA.
	Certificate, Key, MasterCA string
}

// Door is Options that have been checked.
type Door struct {
	Options
	allowed []netip.Addr
	tls     *tls.Config
}

// Door refuses options that would lend the token to any caller. On loopback, that is every user of the machine.
func (o Options) Door() (*Door, error) {
	d, secured := &Door{Options: o}, o.Certificate+o.Key+o.MasterCA != ""
	_, err := netip.ParseAddrPort(o.Listen)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--listen: %q is not an IP address and a port, such as 10.0.0.5:20000", o.Listen)
	case max(o.Address, o.MasterAddress) > dnp3.LastAddress || o.Address == o.MasterAddress:
		return nil, fmt.Errorf("--address and --master-address must differ, and be at most %d", dnp3.LastAddress)
	case !secured && len(o.Allow) == 0:
		return nil, fmt.Errorf("anyone who reaches %s could give orders: give --certificate, --key and --master-ca, or name each master with --allow", o.Listen)
	}
	for _, text := range o.Allow {
		address, err := netip.ParseAddr(text)
		if err != nil || address.IsUnspecified() {
			return nil, fmt.Errorf("--allow: %q is not the IP address of one master", text)
		}
		d.allowed = append(d.allowed, address.Unmap())
	}
	if secured {
		d.tls, err = o.mutualTLS()
	}
	return d, err
}

func (o Options) mutualTLS() (*tls.Config, error) {
	if slices.Contains([]string{o.Certificate, o.Key, o.MasterCA}, "") {
		return nil, errors.New("TLS needs all of --certificate, --key and --master-ca")
	}
	own, err := tls.LoadX509KeyPair(o.Certificate, o.Key)
	if err != nil {
		return nil, fmt.Errorf("certificate %s and key %s: %w", o.Certificate, o.Key, err)
	}
	signers, err := api.ReadAuthority(o.MasterCA)
	return &tls.Config{Certificates: []tls.Certificate{own}, ClientCAs: signers, ClientAuth: tls.RequireAndVerifyClientCert}, err
}

// admit returns the connection on which to speak DNP3, if the caller is a master.
func (d *Door) admit(ctx context.Context, conn net.Conn, from netip.Addr) (net.Conn, error) {
	if d.allowed != nil && !slices.Contains(d.allowed, from) {
		return nil, errors.New("it is not in --allow")
	}
	if d.tls == nil {
		return conn, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeWithin)
	defer cancel()
	secured := tls.Server(conn, d.tls)
	return secured, secured.HandshakeContext(ctx)
}

// masters has each one's seat, by its IP address.
type masters struct {
	mutex sync.Mutex
	at    map[netip.Addr]*master
}

type master struct {
	seat *dnp3.Seat
	conn net.Conn
	left chan struct{}
}

// sit ends a master's earlier connection, which may be dead without our knowing, and hands its seat on.
func (all *masters) sit(from netip.Addr, conn net.Conn, station *dnp3.Station) *master {
	all.mutex.Lock()
	m, before := &master{station.NewSeat(), conn, make(chan struct{})}, all.at[from]
	if before != nil {
		m.seat = before.seat
	}
	all.at[from] = m
	all.mutex.Unlock()
	if before != nil {
		_ = before.conn.Close()
		<-before.left
	}
	return m
}

// Serve answers masters until the context ends, and closes the listener.
func (o *Outstation) Serve(ctx context.Context, listener net.Listener, door *Door) {
	var running sync.WaitGroup
	defer running.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	running.Go(func() { o.watch(ctx) })
	running.Go(func() { o.seek(ctx) })
	all := &masters{at: map[netip.Addr]*master{}}
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err == nil {
			running.Go(func() { o.attend(ctx, conn, door, all) })
		} else if ctx.Err() == nil {
			o.log.Error("cannot take a connection", "error", err)
			time.Sleep(acceptPause)
		}
	}
}

func (o *Outstation) attend(ctx context.Context, conn net.Conn, door *Door, all *masters) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // it is TCP's
	from := remote.Addr().Unmap()
	admitted, err := door.admit(ctx, conn, from)
	if err != nil {
		o.log.Warn("caller refused", "from", from, "error", err)
		return
	}
	station := &dnp3.Station{
		Address: door.Address, MasterAddress: door.MasterAddress,
		Select:  func(latches []dnp3.Latch) []dnp3.Status { return o.selectable(ctx, latches) },
		Operate: func(latches []dnp3.Latch) []dnp3.Status { return o.operate(ctx, from.String(), latches) },
		Points: func() *dnp3.Table {
			o.current()
			return &o.table
		},
	}
	m := all.sit(from, conn, station)
	defer close(m.left)
	o.log.Info("master connected", "master", from)
	err = station.Serve(admitted, m.seat)
	o.log.Info("master gone", "master", from, "error", err)
}
