package signon

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// By the standard, a provider may keep names and groups out of an ID token, and give them only at its UserInfo address.

// userInfos keeps each such answer for as long as its ID token lasts, just as if the token had held it.
type userInfos struct {
	mu      sync.Mutex
	answers map[issue]claims
}

// issue tells one person's ID tokens apart.
type issue struct {
	subject string
	expiry  int64
}

func (u *userInfos) find(of issue) claims {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.answers[of]
}

func (u *userInfos) keep(of issue, said claims) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.answers == nil {
		u.answers = map[issue]claims{}
	}
	maps.DeleteFunc(u.answers, func(old issue, _ claims) bool { return old.expiry < time.Now().Unix() })
	u.answers[of] = said
}

// userInfo returns what the provider says of the owner of an ID token.
func (p *Provider) userInfo(ctx context.Context, verified *oidc.IDToken, accessToken string) (claims, error) {
	of := issue{verified.Subject, verified.Expiry.Unix()}
	said := p.people.find(of)
	if said != nil {
		return said, nil
	}
	access := oauth2.StaticTokenSource(&oauth2.Token{AccessToken: accessToken})
	info, err := p.known.Load().endpoints.UserInfo(oidc.ClientContext(ctx, p.client), access)
	if err != nil {
		// The library gives a status only as the start of its message.
		if _, unreached := errors.AsType[*url.Error](err); unreached || strings.HasPrefix(err.Error(), "5") {
			err = fmt.Errorf("%w: %w", ErrDown, err)
		}
		return nil, fmt.Errorf("it lacks a name or groups, and UserInfo gave none: %w", err)
	}
	if info.Subject != verified.Subject {
		return nil, errors.New("its access token is another person's")
	}
	if err := info.Claims(&said); err != nil {
		return nil, err
	}
	p.people.keep(of, said)
	return said, nil
}
