// Package signon lets the API take people's names and groups from an OpenID Connect provider.
package signon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"github.com/epochrelay/epochrelay/internal/hosting/roles"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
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
	known    atomic.Pointer[description]
}

// description is what a provider says of itself. Its verifier keeps the keys, and fetches them again if none fits a token.
type description struct {
	verifier *oidc.IDTokenVerifier
	flow     oauth2.Config
}

// New returns a provider that is reached through dial. A public client has no secret.
func New(settings *roles.SignOn, secret string, dial func(ctx context.Context, network, address string) (net.Conn, error)) *Provider {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dial, DisableKeepAlives: true}
	return &Provider{settings: settings, secret: secret, client: &http.Client{Transport: onlySecure{transport}, Timeout: patience}}
}

// Follow takes over the keys of the provider before a reload, if it is the same one, since they cannot be fetched while it is down.
// Either may be nil.
func (p *Provider) Follow(old *Provider) {
	if p == nil || old == nil {
		return
	}
	if p.settings.Issuer == old.settings.Issuer && p.settings.ClientID == old.settings.ClientID && p.secret == old.secret {
		p.known.Store(old.known.Load())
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

func (p *Provider) describe() (*description, error) {
	if known := p.known.Load(); known != nil {
		return known, nil
	}
	_, err, _ := p.asking.Do("", func() (any, error) { return nil, p.discover() })
	return p.known.Load(), err
}

func (p *Provider) discover() error {
	found, err := oidc.NewProvider(oidc.ClientContext(context.Background(), p.client), p.settings.Issuer)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDown, err)
	}
	var offered struct {
		Scopes []string `json:"scopes_supported"`
	}
	if err := found.Claims(&offered); err != nil {
		return fmt.Errorf("the provider's description: %w", err)
	}
	// Some providers leave a claim out unless its scope is asked for, and others refuse a scope that they lack.
	scopes := []string{oidc.ScopeOpenID}
	for _, scope := range []string{"profile", "email", "groups", oidc.ScopeOfflineAccess} {
		if slices.Contains(offered.Scopes, scope) {
			scopes = append(scopes, scope)
		}
	}
	p.known.Store(&description{
		verifier: found.Verifier(&oidc.Config{ClientID: p.settings.ClientID}),
		flow:     oauth2.Config{ClientID: p.settings.ClientID, ClientSecret: p.secret, Endpoint: found.Endpoint(), Scopes: scopes},
	})
	return nil
}

// Resembles reports whether a token has the three parts of a provider's.
func Resembles(token string) bool { return strings.Count(token, ".") == 2 }

// Identify checks an ID token, and returns its owner and when it expires.
func (p *Provider) Identify(ctx context.Context, token string) (*users.User, time.Time, error) {
	d, err := p.describe()
	if err != nil {
		return nil, time.Time{}, err
	}
	verified, err := d.verifier.Verify(ctx, token)
	if err != nil {
		return nil, time.Time{}, err
	}
	var claims map[string]json.RawMessage
	if err := verified.Claims(&claims); err != nil {
		return nil, time.Time{}, err
	}
	user, err := p.ownerOf(claims)
	return user, verified.Expiry, err
}

func (p *Provider) ownerOf(claims map[string]json.RawMessage) (*users.User, error) {
	nameClaim, groupsClaim := cmp.Or(p.settings.NameClaim, "email"), cmp.Or(p.settings.GroupsClaim, "groups")
	var name string
	if json.Unmarshal(claims[nameClaim], &name) != nil {
		return nil, fmt.Errorf("it has no text in the claim %q, which name_claim names", nameClaim)
	}
	if verified, said := claims["email_verified"]; nameClaim == "email" && said && strings.Trim(string(verified), `"`) != "true" {
		return nil, fmt.Errorf("the provider has not verified the address %q", name)
	}
	// Some providers give a lone group as text.
	groups := []string{""}
	if json.Unmarshal(claims[groupsClaim], &groups[0]) != nil && json.Unmarshal(claims[groupsClaim], &groups) != nil {
		return nil, fmt.Errorf("it lists no groups in the claim %q, which groups_claim names", groupsClaim)
	}
	return users.Member(p.settings, name, groups)
}
