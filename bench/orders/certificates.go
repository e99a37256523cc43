package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"
)

// Each of these holds a certificate. The last two hold its key as well.
const authorityFile, serverFile, recloserFile = "ca.pem", "server.pem", "recloser.pem"

// writeCertificates makes an authority, and has it sign one certificate for the servers and one for the reclosers at some addresses.
func writeCertificates(dir string, addresses []net.IP) error {
	var authority *x509.Certificate
	var signer *ecdsa.PrivateKey
	for _, name := range []string{authorityFile, serverFile, recloserFile} {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return err
		}
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().AddDate(1, 0, 0), BasicConstraintsValid: true}
		switch name {
		case authorityFile:
			template.IsCA, authority, signer = true, template, key
		case recloserFile:
			template.IPAddresses = addresses
		}
		signed, unsigned := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), signer)
		private, err := x509.MarshalPKCS8PrivateKey(key)
		text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
		if !template.IsCA {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
		}
		if err := errors.Join(unsigned, err, os.WriteFile(filepath.Join(dir, name), text, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// recloserTLS lets in only a server with a certificate.
func recloserTLS(dir string) (*tls.Config, error) {
	authority, unread := os.ReadFile(filepath.Join(dir, authorityFile))
	own, err := tls.LoadX509KeyPair(filepath.Join(dir, recloserFile), filepath.Join(dir, recloserFile))
	config := &tls.Config{Certificates: []tls.Certificate{own}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
	config.ClientCAs.AppendCertsFromPEM(authority)
	return config, errors.Join(unread, err)
}
