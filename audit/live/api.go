package live

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
)

// This file reaches the API, over TLS and with ctl, and replaces what lets it in.

func (c *cluster) apiFile(name string) string { return c.path("deployed", "machines", "one", name) }

const apiPort = 6470

func (c *cluster) apiHost(via int) string {
	if c.Part == Machines {
		return c.fleet.API
	}
	return fmt.Sprint(c.subnet, 1+via)
}

func (c *cluster) apiAddress(via int) string {
	return fmt.Sprintf("https://%s:%d", c.apiHost(via), apiPort)
}

// apis gives every API's address, as --api takes them.
func (c *cluster) apis() string {
	if c.twoCentres() {
		return c.apiAddress(0) + "," + c.apiAddress(1)
	}
	return c.apiAddress(0)
}

func (c *cluster) token(access string) string {
	header, _ := c.tokens.Load(access)
	return header.(string)
}

func (c *cluster) readTokens() error {
	return errors.Join(c.readToken("read", c.apiFile("read.token")), c.readToken("operate", c.apiFile("operate.token")))
}

func (c *cluster) readToken(name, file string) error {
	token, err := os.ReadFile(file)
	c.tokens.Store(name, "Bearer "+strings.TrimSpace(string(token)))
	return err
}

// certificates are the API's, and another for later.
var certificates = []string{"api", "next"}

func (c *cluster) trustCertificates() error {
	trusted := x509.NewCertPool()
	c.client = http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64, TLSClientConfig: &tls.Config{RootCAs: trusted}}}
	for _, name := range certificates {
		text, err := os.ReadFile(c.apiFile(name + ".crt"))
		if err != nil {
			return err
		}
		trusted.AppendCertsFromPEM(text)
	}
	return nil
}

func (c *cluster) writeCertificates() error {
	for _, name := range certificates {
		public, private, _ := ed25519.GenerateKey(nil) // the system's source does not fail
		template := &x509.Certificate{NotAfter: c.start.Add(24 * time.Hour), DNSNames: []string{c.apiHost(0)}}
		if ip := net.ParseIP(c.apiHost(0)); ip != nil {
			template.DNSNames, template.IPAddresses = nil, []net.IP{ip, net.ParseIP(c.apiHost(1))}
		}
		template.Subject.CommonName = name
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		key, keyErr := x509.MarshalPKCS8PrivateKey(private)
		text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
		if err = errors.Join(err, keyErr, os.WriteFile(c.apiFile(name+".crt"), text, 0o644),
			os.WriteFile(c.apiFile(name+".key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)); err != nil {
			return err
		}
	}
	return c.shareCertificate("deployed")
}

// shareCertificate puts the first API's in each API's part of a deployment's folder.
func (c *cluster) shareCertificate(folder string) (err error) {
	for _, node := range c.targets("api") {
		for _, name := range []string{"api.crt", "api.key"} {
			err = errors.Join(err, mirror(c.apiFile(name), c.path(folder, "machines", c.machineOf(node), name)))
		}
	}
	return err
}

// newRequest takes a method and a path, which starts at /v1 and may climb out of it.
func (c *cluster) newRequest(ctx context.Context, via int, target, body string, header ...string) (*http.Request, error) {
	method, rest, _ := strings.Cut(target, " ")
	rest, query, _ := strings.Cut(rest, "?")
	request, err := http.NewRequestWithContext(ctx, method, c.apiAddress(via)+path.Join("/v1", rest), strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.URL.RawQuery = query
	request.Header.Set("Authorization", c.token("operate"))
	if len(header) == 2 {
		request.Header.Set(header[0], header[1])
	}
	return request, nil
}

// request writes a call and its reply in the diary, and returns the answer if it was a good one.
// An order gives the call's number as its reason, unless it has one: a hold that is repeated must keep its words.
func (c *cluster) request(call diary.Entry, body string, header ...string) *diary.Answer {
	return c.converse(call, func(id int) (int, []byte) { return c.transmit(id, call, body, header...) })
}

func (c *cluster) transmit(id int, call diary.Entry, body string, header ...string) (code int, answer []byte) {
	request, err := c.newRequest(context.Background(), call.Via, call.Path, body, header...)
	if err != nil {
		return 0, nil
	}
	if request.Method != http.MethodGet && !request.URL.Query().Has("reason") {
		request.URL.RawQuery = strings.TrimPrefix(fmt.Sprint(request.URL.RawQuery, "&reason=", id), "&")
	}
	if request.Method != http.MethodGet {
		ticket, answered := c.ticket(call.Via)
		if !answered {
			return 0, nil // an API that started just now would refuse it for that alone
		}
		request.Header.Set(ticketHeader, ticket)
	}
	if path := request.URL.Path; strings.HasPrefix(path, "/v1/transfers/") || strings.HasPrefix(path, "/v1/islands/") {
		request.Header.Set("Epochrelay-Given", "0") // switchgear that has been stopped takes no other order
	}
	return c.exchange(request)
}

const ticketHeader = "Epochrelay-Ticket"

// ticket asks for a new one, so that each order is a single request in the API's log. An API that is down gives none.
func (c *cluster) ticket(via int) (ticket string, answered bool) {
	response, err := c.client.Get(c.apiAddress(via) + "/healthz")
	if err != nil {
		return "", false
	}
	defer func() { _ = response.Body.Close() }()
	_, _ = io.Copy(io.Discard, response.Body) // so that the connection is used again
	return response.Header.Get(ticketHeader), true
}

// byCommand is request for a command that prints what the API would answer. Its failure counts as no answer.
func (c *cluster) byCommand(ctx context.Context, call diary.Entry, args ...string) *diary.Answer {
	call.Path = strings.Join(args, " ")
	return c.converse(call, func(int) (int, []byte) {
		if status, output := c.run(context.WithoutCancel(ctx), args...); status == 0 {
			return http.StatusOK, output
		}
		return 0, nil
	})
}

func (c *cluster) converse(call diary.Entry, ask func(id int) (code int, body []byte)) *diary.Answer {
	call.Kind, call.ID = diary.Call, int(c.calls.Add(1))
	c.note(call)
	reply := diary.Entry{Kind: diary.Reply, ID: call.ID}
	if reply.Code, reply.Body = ask(call.ID); !json.Valid(reply.Body) {
		reply.Body = quoted(reply.Body)
	}
	c.note(reply)
	answer := new(diary.Answer)
	if reply.Code != http.StatusOK || json.Unmarshal(reply.Body, answer) != nil {
		return nil
	}
	return answer
}

func (c *cluster) exchange(request *http.Request) (code int, body []byte) {
	response, err := c.client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

// ctl gives a ctl command that is let in, unless its own flags say otherwise.
func (c *cluster) ctl(args ...string) []string {
	return append([]string{"ctl", "--api", c.apis(), "--ca", c.apiFile("api.crt"), "--token-file", c.apiFile("operate.token")}, args...)
}

// replaceTokens replaces both tokens and the certificate as docs/reference/security.md says, under an open stream.
// A first try, with a token that others can read, must change nothing.
func (c *cluster) replaceTokens(ctx context.Context, _ time.Duration) error {
	const check = "tls and tokens"
	c.replacing.Lock()
	defer c.replacing.Unlock()
	err := c.awaitLine(ctx, "o0", "started")
	for _, move := range [][2]string{
		{"operate.token", "old-operate.token"}, {"read.token", "old-read.token"}, {"api.crt", "old.crt"}, {"next.crt", "api.crt"}, {"next.key", "api.key"},
	} {
		err = cmp.Or(err, os.Rename(c.apiFile(move[0]), c.apiFile(move[1])))
	}
	if err = cmp.Or(err, c.deployAgain(), os.Chmod(c.apiFile("read.token"), 0o644), c.rollOut(ctx, "o0"), os.Chmod(c.apiFile("read.token"), 0o600)); err != nil {
		return err
	}
	oldCA, oldToken := "--ca="+c.apiFile("old.crt"), "--token-file="+c.apiFile("old-operate.token")
	c.ran(ctx, outcome{check, 0, `"operate"`}, c.ctl("utility", oldCA, oldToken)...)
	c.ran(ctx, outcome{check, 2, "valid token"}, c.ctl("utility", oldCA)...)

	ended, filter := make(chan struct{}), `/events/stream.*"access":"operate"`
	streams := c.timesInLog("o0", filter)
	go func() {
		defer close(ended)
		c.ran(ctx, outcome{check, 3, "ended the stream"}, c.ctl("events", oldCA, oldToken)...)
	}()
	defer func() { <-ended }()
	err = await(ctx, "ctl to open a stream", func() bool { return c.timesInLog("o0", filter) > streams })
	if err = cmp.Or(err, c.hangUp(ctx, "o0"), c.readTokens()); err != nil {
		return err
	}
	c.ran(ctx, outcome{check, 0, `"operate"`}, c.ctl("utility")...)
	c.ran(ctx, outcome{check, 2, "valid token"}, c.ctl("utility", oldToken)...)
	c.ran(ctx, outcome{check, 2, "valid token"}, c.ctl("utility", "--token-file", c.apiFile("old-read.token"))...)
	c.ran(ctx, outcome{check, 3, "certificate"}, c.ctl("utility", oldCA)...)
	c.ran(ctx, outcome{check, 3, "400"}, c.ctl("utility", "--api", strings.Replace(c.apiAddress(0), "https", "http", 1))...)

	reading, zone := "--token-file="+c.apiFile("read.token"), c.plan.Zones[0]
	c.ran(ctx, outcome{"ctl", 0, `"read"`}, c.ctl("utility", reading)...)
	c.ran(ctx, outcome{"ctl", 2, "only read"}, c.ctl("hold", "zone", zone.Name, reading)...)
	c.ran(ctx, outcome{"ctl", 0, zone.Relays[0].Name}, c.ctl("show", "zone", zone.Name)...)
	c.ran(ctx, outcome{"ctl", 2, "a/b c"}, c.ctl("show", "relay", "a/b c")...)
	for _, site := range c.plan.Sites {
		if c.inverters[fmt.Sprint("s", site.Index)] != nil {
			c.ran(ctx, outcome{"ctl", 2, "own equipment"}, c.ctl("report", site.Name, "off", "--wait", "15s")...)
		}
	}
	return nil
}
