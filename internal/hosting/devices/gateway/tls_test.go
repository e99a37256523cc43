package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

// certified writes a new certificate for 127.0.0.1, and its key.
func certified(t *testing.T) (certificate, key string) {
	dir := t.TempDir()
	certificate, key = filepath.Join(dir, "crt"), filepath.Join(dir, "key")
	public, private := hosttest.Certificate(t)
	require.NoError(t, os.WriteFile(certificate, public, 0o600))
	require.NoError(t, os.WriteFile(key, private, 0o600))
	return certificate, key
}

// overTLS connects to a device that asks for the node's certificate, and calls use with both ends.
func overTLS(t *testing.T, adapt func(*Device), use func(ours connection, device *tls.Conn) error) error {
	d := Device{TimeoutMS: 5000}
	d.Certificate, d.Key = certified(t)
	deviceCertificate, deviceKey := certified(t)
	own, err := tls.LoadX509KeyPair(deviceCertificate, deviceKey)
	require.NoError(t, err)
	nodes, err := tls.LoadX509KeyPair(d.Certificate, d.Key)
	require.NoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{own}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
	config.ClientCAs.AddCert(nodes.Leaf)

	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	accepted := make(chan *tls.Conn, 1)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_ = conn.(*tls.Conn).Handshake() // the node's end says why it failed
			accepted <- conn.(*tls.Conn)
		}
	}()
	d.Address, d.CA = listener.Addr().String(), deviceCertificate
	adapt(&d)
	dialer := newDialer(Host{Log: slog.New(slog.DiscardHandler)}, d)
	return dialer.once(t.Context(), func(ours connection) error {
		device := <-accepted
		defer func() { _ = device.NetConn().Close() }()
		return use(ours, device)
	})
}

func sound(*Device) {}

func echoes(ours connection, device *tls.Conn) error {
	go func() { _, _ = io.Copy(device, device) }()
	return ours.write(time.Minute, func() error {
		_, _ = ours.Write([]byte("w")) // the read says why it failed
		_, err := ours.Read(make([]byte, 1))
		return err
	})
}

func TestTLSNeedsTheRightCertificateAtEachEnd(t *testing.T) {
	require.NoError(t, overTLS(t, sound, echoes))
	stranger, _ := certified(t)
	for want, adapt := range map[string]func(*Device){
		"unknown authority":         func(d *Device) { d.CA = stranger },
		"wanted to match localhost": func(d *Device) { _, port, _ := net.SplitHostPort(d.Address); d.Address = "localhost:" + port },
		"certificate required":      func(d *Device) { d.Certificate, d.Key = "", "" },
		"has no certificate in PEM": func(d *Device) { d.CA = d.Key },
		"ca: open":                  func(d *Device) { d.CA += ".missing" },
		"does not match":            func(d *Device) { d.Certificate = stranger },
	} {
		require.ErrorContains(t, overTLS(t, adapt, echoes), want)
	}
}

func TestConnectionsShareTheirCredentialsUntilThoseAreRenewed(t *testing.T) {
	d := Device{Address: "relay:1"}
	d.CA, _ = certified(t)
	config := func() *tls.Config {
		c, err := d.tlsConfig()
		require.NoError(t, err)
		return c
	}
	first := config()
	require.Same(t, first.RootCAs, config().RootCAs)
	renewed, _ := certified(t)
	require.NoError(t, os.Rename(renewed, d.CA))
	require.False(t, first.RootCAs.Equal(config().RootCAs))
}

func TestAProfileWithHalfOfTLSIsRefused(t *testing.T) {
	require.ErrorContains(t, Device{Address: "relay:1", CA: "ca", Key: "key"}.checkConnection(), "it and key go together")
	require.ErrorContains(t, Device{Address: "relay:1", Certificate: "crt", Key: "key"}.checkConnection(), "ca: none is given")
}

func TestALostWriteIsNeverSentAgainUnderTLS(t *testing.T) {
	require.NoError(t, overTLS(t, sound, func(ours connection, device *tls.Conn) error {
		tcp := device.NetConn().(*net.TCPConn)
		lose(t, tcp, true)
		require.NoError(t, ours.SetDeadline(time.Now().Add(10*time.Second)))
		require.ErrorIs(t, exchange(ours, 0), errUnacknowledged)
		lose(t, tcp, false)
		require.NoError(t, device.SetDeadline(time.Now().Add(time.Second)))
		_, err := device.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		return nil
	}))
}

// A confirmation's record is longer than its text.
func TestUnderTLSAConfirmationNeitherHidesAWriteNorEndsOne(t *testing.T) {
	for _, arrives := range []bool{false, true} {
		require.NoError(t, overTLS(t, sound, func(ours connection, device *tls.Conn) error {
			tcp := device.NetConn().(*net.TCPConn)
			if !arrives {
				lose(t, tcp, true)
			}
			_, err := ours.Write([]byte("w"))
			if arrives {
				require.Eventually(t, func() bool { return !ours.unacknowledged() }, time.Minute, time.Millisecond)
				lose(t, tcp, true)
			}
			_, _ = aside{ours}.Write([]byte("confirm"))
			require.Equal(t, !arrives, ours.unacknowledged())
			return err
		}))
	}
}
