package signon

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"
)

// RefreshEvery is how often Refresh should be called, and so how long a key that the provider has withdrawn still works.
const RefreshEvery = time.Minute

// description is what a provider says of itself, with its keys.
type description struct {
	endpoints *oidc.Provider
	keys      *oidc.StaticKeySet
	verifier  *oidc.IDTokenVerifier
	flow      oauth2.Config
	// listed are all the provider's scopes, which need not all be this client's.
	listed []string
}

// knowledge is the last description that was fetched, if any was, and how the last try went.
type knowledge struct {
	*description
	trouble error
}

// Refresh has the keys fetched again, if anybody has needed them. No request waits for that, so a silent provider delays no order.
// The provider may be nil.
func (p *Provider) Refresh() {
	if p != nil && p.known.Load().description != nil {
		p.asking.DoChan("", p.ask)
	}
}

// current returns what is known, and asks only if nothing is. A provider that is down keeps its last keys.
func (p *Provider) current() *knowledge {
	if known := p.known.Load(); known.description != nil {
		return known
	}
	return p.askNow()
}

// askNow waits for the provider's answer, or for its failure.
func (p *Provider) askNow() *knowledge {
	<-p.asking.DoChan("", p.ask)
	return p.known.Load()
}

// ask leaves its outcome in known.
func (p *Provider) ask() (any, error) {
	fetched, err := p.discover()
	if err != nil {
		fetched, err = p.known.Load().description, fmt.Errorf("%w: %w", ErrDown, err)
	}
	p.known.Store(&knowledge{fetched, err})
	return nil, err
}

func (p *Provider) discover() (*description, error) {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(context.Background(), p.client), patience)
	defer cancel()
	found, err := oidc.NewProvider(ctx, p.settings.Issuer)
	if err != nil {
		return nil, err
	}
	var said struct {
		Keys       string   `json:"jwks_uri"`
		Scopes     []string `json:"scopes_supported"`
		Algorithms []string `json:"id_token_signing_alg_values_supported"`
	}
	if err := found.Claims(&said); err != nil {
		return nil, fmt.Errorf("its description: %w", err)
	}
	keys, err := p.fetchKeys(ctx, said.Keys)
	if err != nil {
		return nil, fmt.Errorf("its keys: %w", err)
	}
	return &description{
		endpoints: found, keys: keys, listed: said.Scopes,
		verifier: oidc.NewVerifier(p.settings.Issuer, keys, &oidc.Config{ClientID: p.settings.ClientID, SupportedSigningAlgs: said.Algorithms}),
		flow:     oauth2.Config{ClientID: p.settings.ClientID, ClientSecret: p.secret, Endpoint: found.Endpoint()},
	}, nil
}

// fetchKeys stands in for the library's own set of keys, which never forgets one, and does not say when a fetch has failed.
func (p *Provider) fetchKeys(ctx context.Context, address string) (*oidc.StaticKeySet, error) {
	const mostBytes = 1 << 20
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the answer is %s", response.Status)
	}
	var set struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, mostBytes)).Decode(&set); err != nil {
		return nil, err
	}
	keys := &oidc.StaticKeySet{}
	for _, text := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) == nil && key.IsPublic() { // a set may have kinds of key that nobody here needs
			keys.PublicKeys = append(keys.PublicKeys, key.Key)
		}
	}
	return keys, nil
}
