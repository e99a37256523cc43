package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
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
// `timeout_ms`, but ends once nothing has come for 6 s, or for that time if it is longer. Suites with RSA key exchange are offered last, and none with DHE. If the device asks to renegotiate, the gateway connects afresh, since a write could be held up behind that.
//
//reference:devices Connections
func (d Device) tlsConfig() (config *tls.Config, _ error) {
	if d.CA == "" {
		return config, nil
	}
	var texts [3][]byte
	for i, file := range d.tlsFiles() {
		if file == "" {
			continue
		}
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", [...]string{"ca", "certificate", "key"}[i], err)
		}
		texts[i] = text
	}
	own, err := d.parseTLS(texts)
	if err != nil {
		return nil, err
	}
	name, _, _ := net.SplitHostPort(d.Address) // it has been checked
	return &tls.Config{ServerName: name, RootCAs: own.authorities, Certificates: own.certificates, CipherSuites: suites()}, nil
}

// suites are Go's own, and those that IEEE 1815 and IEC 62351 require, which some devices have alone.
func suites() (ids []uint16) {
	for _, suite := range tls.CipherSuites() {
		ids = append(ids, suite.ID)
	}
	return append(ids, tls.TLS_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_RSA_WITH_AES_128_CBC_SHA256,
		tls.TLS_RSA_WITH_AES_128_CBC_SHA, tls.TLS_RSA_WITH_AES_256_CBC_SHA)
}

func (d Device) tlsFiles() [3]string { return [...]string{d.CA, d.Certificate, d.Key} }

// credentials is what some texts of a profile's files come to.
type credentials struct {
	texts        [3][]byte
	authorities  *x509.CertPool
	certificates []tls.Certificate
}

// parsedCredentials has the last for each set of files, since thousands of connections share one, and each keeps what it is given.
var parsedCredentials sync.Map

func (d Device) parseTLS(texts [3][]byte) (*credentials, error) {
	if last, known := parsedCredentials.Load(d.tlsFiles()); known && slices.EqualFunc(last.(*credentials).texts[:], texts[:], bytes.Equal) {
		return last.(*credentials), nil
	}
	parsed := &credentials{texts: texts, authorities: x509.NewCertPool()}
	if !parsed.authorities.AppendCertsFromPEM(texts[0]) {
		return nil, fmt.Errorf("ca: %s has no certificate in PEM", d.CA)
	}
	if d.Certificate != "" {
		own, err := tls.X509KeyPair(texts[1], texts[2])
		if err != nil {
			return nil, fmt.Errorf("certificate %s and key %s: %w", d.Certificate, d.Key, err)
		}
		parsed.certificates = []tls.Certificate{own}
	}
	parsedCredentials.Store(d.tlsFiles(), parsed)
	return parsed, nil
}

func handshake(ctx context.Context, conn net.Conn, config *tls.Config, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeAnswers*timeout)
	defer cancel()
	watched := &stalling{Conn: conn, limit: max(timeout, device.QuietAnswer)}
	secured := tls.Client(watched, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("starting TLS: %w", err)
	}
	watched.limit = 0
	return secured, conn.SetReadDeadline(time.Time{})
}

// stalling fails a read that brings nothing within a limit, unless that is 0.
type stalling struct {
	net.Conn
	limit time.Duration
}

func (s *stalling) Read(b []byte) (int, error) {
	if s.limit > 0 {
		if err := s.SetReadDeadline(time.Now().Add(s.limit)); err != nil {
			return 0, err
		}
	}
	return s.Conn.Read(b)
}
