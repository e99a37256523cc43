package deploy

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
)

// LocalAPI gives each API's address on its own machine, with commas between, and the file of their reading token.
func (d *Deployment) LocalAPI() (addresses, tokenFile string, err error) {
	var each []string
	for _, id := range d.APIs() {
		machine := d.machineOf(id)
		c, err := nodeconfig.Load(d.ConfigFile(machine, id))
		if err != nil {
			return "", "", err
		}
		each = append(each, localAddress(c))
	}
	if each == nil {
		return "", "", errors.New("the deployment has no API")
	}
	return strings.Join(slices.Compact(each), ","), filepath.Join(d.apiFolders()[0], api.Read.TokenFile()), nil
}

func localAddress(c *nodeconfig.Config) string {
	if c.API.Certificate == "" {
		return "http://" + c.API.Listen
	}
	host, port, _ := net.SplitHostPort(c.API.Listen)
	hosts := []string{host}
	if ip, _ := netip.ParseAddr(host); ip.IsUnspecified() {
		hosts = []string{"localhost", "127.0.0.1"}
	}
	return "https://" + net.JoinHostPort(certified(c.Path(c.API.Certificate), hosts), port)
}

// certified returns the first of some hosts that a certificate is for, or else the first that it names.
func certified(file string, hosts []string) string {
	text, _ := os.ReadFile(file) // it may be on the API's machine alone
	block, _ := pem.Decode(text)
	if block == nil {
		return hosts[0]
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return hosts[0]
	}
	hosts = append(hosts, certificate.DNSNames...)
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts[max(0, slices.IndexFunc(hosts, func(host string) bool { return !strings.Contains(host, "*") && certificate.VerifyHostname(host) == nil }))]
}
