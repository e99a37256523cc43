// Package signon lets the API take people's names and groups from an OpenID Connect provider.
package signon

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/epochrelay/epochrelay/internal/hosting/roles"
)

// patience is shorter than the console's, so that a provider's silence is not taken for the API's.
const patience = 3 * time.Second

// ErrDown says nothing about a token, which another API may take.
var ErrDown = errors.New("the provider cannot be asked")

// Provider is one that is first called when somebody needs it, so an API starts and runs without it.
type Provider struct {
	settings *roles.SignOn
	secret   string
	client   *http.Client
	asking   singleflight.Group
	known    atomic.Pointer[knowledge]
	people   *userInfos
}

// New returns a provider that is reached through dial. A public client has no secret.
func New(settings *roles.SignOn, secret string, dial func(ctx context.Context, network, address string) (net.Conn, error)) *Provider {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dial, DisableKeepAlives: true}
	p := &Provider{settings: settings, secret: secret, client: &http.Client{Transport: onlySecure{transport}, Timeout: patience}, people: &userInfos{}}
	p.known.Store(&knowledge{})
	return p
}

// Follow takes over what was known of the provider before a reload, if it is the same one, in case it is down.
// Either may be nil.
func (p *Provider) Follow(old *Provider) {
	if p == nil || old == nil {
		return
	}
	if p.settings.Issuer == old.settings.Issuer && p.settings.ClientID == old.settings.ClientID && p.secret == old.secret {
		p.known.Store(old.known.Load())
		p.people = old.people
	}
}

// onlySecure keeps a provider's description, or a redirect, from sending us for keys in the clear.
type onlySecure struct{ http.RoundTripper }

func (t onlySecure) RoundTrip(r *http.Request) (*http.Response, error) {
	if !roles.IsSecure(r.URL.String()) {
		return nil, errors.New("that address is not https")
	}
	return t.RoundTripper.RoundTrip(r)
}
