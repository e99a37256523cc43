package gateway

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func TestAHandshakeThatHasStalledEndsAsARequestDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, modem := net.Pipe()
		defer func() { require.NoError(t, ours.Close()) }()
		go func() { _, _ = io.Copy(io.Discard, modem) }()
		began := time.Now()
		_, err := handshake(t.Context(), ours, &tls.Config{ServerName: "relay"}, device.QuietAnswer)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, device.QuietAnswer, time.Since(began))
	})
}

func TestTheStandardsSuiteIsOfferedAfterThoseWithForwardSecrecy(t *testing.T) {
	d := Device{Address: "relay:1"}
	d.CA, _ = certified(t)
	config, err := d.tlsConfig()
	require.NoError(t, err)
	ours, theirs := net.Pipe()
	go func() { _ = tls.Client(ours, config).Handshake() }()
	var offered []uint16
	require.Error(t, tls.Server(theirs, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered = hello.CipherSuites
		return nil, ours.Close()
	}}).Handshake())
	require.Contains(t, offered[1:], tls.TLS_RSA_WITH_AES_128_CBC_SHA)
	require.Contains(t, tls.CipherSuiteName(offered[0]), "ECDHE")
}
