package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/signon"
)

// signedOnPath is where the provider sends a browser back to.
const signedOnPath = "/signed-on"

// longestProof has room for the longest renewals that providers give.
const longestProof = 16 << 10

// longestHeaders has room for the longest token that a browser is given.
const longestHeaders = signon.LongestToken + 4<<10

// providerOf is nil for a deployment without corporate sign-on.
func providerOf(c *nodeconfig.Config) (*signon.Provider, error) {
	settings := c.API.SignOn
	if settings == nil {
		return nil, nil
	}
	if err := settings.Check(); err != nil {
		return nil, fmt.Errorf("sign_on: %w", err)
	}
	var secret []string
	if settings.SecretFile != "" {
		var err error
		secret, err = files.ReadSecret(c.Path(settings.SecretFile), "client's secret")
		if err != nil {
			return nil, fmt.Errorf("sign_on: %w", err)
		}
	}
	return signon.New(settings, strings.Join(secret, " "), host.OrLinux(c.World).Dial), nil
}

func (s *Server) keepKeysFresh(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(signon.RefreshEvery):
			s.credentials.Load().provider.Refresh()
		}
	}
}

// signedOn is the bearer of a provider's token.
func (c *credentials) signedOn(ctx context.Context, token string) bearer {
	user, err := c.provider.Identify(ctx, token)
	if errors.Is(err, signon.ErrDown) {
		return bearer{refusal: reply.Refuse(notReady, "%v", err)}
	}
	if err != nil {
		return bearer{refusal: reply.Refuse(unauthenticated, "the provider's token is refused: %v", err)}
	}
	// Their holds must stay theirs however the name is spelt, and when they fall back on a local token.
	user.Name = strings.ToLower(user.Name)
	if i := c.people.Index(user.Name); i >= 0 {
		user.Name = c.people[i].Name
	}
	return bearerFor(user)
}

// SignOnOffer says how to sign in through the provider, or why that cannot be done now. It is empty if there is none.
type SignOnOffer struct {
	Start   *signon.Start `json:"start,omitempty"`
	Trouble string        `json:"trouble,omitempty"`
}

func (s *Server) offerSignOn(c *call) (any, error) {
	provider := s.credentials.Load().provider
	if provider == nil {
		return SignOnOffer{}, nil
	}
	start, err := provider.Start(ownOrigin(c.request) + signedOnPath)
	if err != nil {
		return SignOnOffer{Trouble: err.Error()}, nil
	}
	return SignOnOffer{Start: start}, nil
}

func (s *Server) signOn(c *call) (any, error) {
	provider := s.credentials.Load().provider
	if provider == nil {
		return nil, reply.Refuse(reply.NotFound, "the inventory has no [sign_on]")
	}
	var proof signon.Proof
	if err := c.decode(&proof); err != nil {
		return nil, err
	}
	session, err := provider.Redeem(c, proof, ownOrigin(c.request)+signedOnPath)
	if errors.Is(err, signon.ErrDown) {
		return nil, reply.Refuse(notReady, "%v", err)
	}
	if err != nil {
		return nil, reply.Refuse(unauthenticated, "%v", err)
	}
	return session, nil
}

// backToConsole hands the provider's answer to the console, which alone knows whether it asked for it.
func backToConsole(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Location", "./#signed-on&"+r.URL.Query().Encode())
	w.WriteHeader(http.StatusSeeOther)
}
