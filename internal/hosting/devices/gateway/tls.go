package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"time"
)

// handshakeAnswers is how many answers' time a handshake gets. It has two round trips, and a small device is slow to sign.
const handshakeAnswers = 8

func (d Device) checkTLS() error {
	switch {
	case (d.Certificate == "") != (d.Key == ""):
		return errors.New("certificate: it and key go together")
	case d.Certificate != "" && d.CA == "":
		return errors.New("ca: none is given, so anything could pass for the device")
	}
	return nil
}

// tlsConfig is nil for a device that is reached in the clear.
//
// With `ca`, the gateway uses TLS 1.2 or 1.3, and reads its files again for each connection. The handshake may take eight times
// `timeout_ms`. If the device asks to renegotiate, the gateway connects afresh, since a write could be held up behind that.
//
//reference:devices Connections
func (d Device) tlsConfig() (config *tls.Config, _ error) {
	if d.CA == "" {
		return config, nil
	}
	authorities, err := os.ReadFile(d.CA)
	if err != nil {
		return nil, fmt.Errorf("ca: %w", err)
	}
	name, _, _ := net.SplitHostPort(d.Address) // it has been checked
	config = &tls.Config{ServerName: name, RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("ca: %s has no certificate in PEM", d.CA)
	}
	if d.Certificate == "" {
		return config, nil
	}
	own, err := tls.LoadX509KeyPair(d.Certificate, d.Key)
	if err != nil {
		return nil, fmt.Errorf("certificate %s and key %s: %w", d.Certificate, d.Key, err)
	}
	config.Certificates = []tls.Certificate{own}
	return config, nil
}

func handshake(ctx context.Context, conn net.Conn, config *tls.Config, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeAnswers*timeout)
	defer cancel()
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("starting TLS: %w", err)
	}
	return secured, nil
}
