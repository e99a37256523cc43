package signon

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/epochrelay/epochrelay/internal/hosting/users"
)

// joint follows an ID token that lacks a name or groups. The access token with which to ask for those comes after it.
const joint = "~"

type claims map[string]json.RawMessage

// Resembles reports whether a token begins with the three parts of a provider's.
func Resembles(token string) bool {
	idToken, _, _ := strings.Cut(token, joint)
	return strings.Count(idToken, ".") == 2
}

// Identify checks a token, and returns its owner.
func (p *Provider) Identify(ctx context.Context, token string) (*users.User, error) {
	idToken, accessToken, _ := strings.Cut(token, joint)
	verified, said, err := p.verify(ctx, idToken)
	if err != nil {
		return nil, err
	}
	if accessToken != "" && p.isThin(said) {
		more, err := p.userInfo(ctx, verified, accessToken)
		if err != nil {
			return nil, err
		}
		maps.Copy(said, more)
	}
	return p.ownerOf(said)
}

func (p *Provider) verify(ctx context.Context, idToken string) (*oidc.IDToken, claims, error) {
	known := p.current()
	if known.description == nil {
		return nil, nil, known.trouble
	}
	if _, err := known.keys.VerifySignature(ctx, idToken); err != nil { // its key may be new
		if known = p.askNow(); known.trouble != nil {
			return nil, nil, known.trouble
		}
	}
	verified, err := known.verifier.Verify(ctx, idToken)
	if err != nil {
		return nil, nil, err
	}
	var said claims
	if err := verified.Claims(&said); err != nil {
		return nil, nil, err
	}
	var client string
	if party, named := said["azp"]; named && (json.Unmarshal(party, &client) != nil || client != p.settings.ClientID) {
		return nil, nil, fmt.Errorf("it was issued to another client, %s", party)
	}
	return verified, said, nil
}

func (p *Provider) claimNames() (name, groups string) {
	return cmp.Or(p.settings.NameClaim, "email"), cmp.Or(p.settings.GroupsClaim, "groups")
}

// isThin reports whether an ID token lacks a claim that is needed.
func (p *Provider) isThin(said claims) bool {
	name, groups := p.claimNames()
	return said[name] == nil || said[groups] == nil
}

func (p *Provider) ownerOf(said claims) (*users.User, error) {
	nameClaim, groupsClaim := p.claimNames()
	var name string
	if json.Unmarshal(said[nameClaim], &name) != nil {
		return nil, fmt.Errorf("it has no text in the claim %q, which name_claim names", nameClaim)
	}
	if verified, says := said["email_verified"]; nameClaim == "email" && says && strings.Trim(string(verified), `"`) != "true" {
		return nil, fmt.Errorf("the provider has not verified the address %q", name)
	}
	// Some providers give a lone group as text.
	groups := []string{""}
	if json.Unmarshal(said[groupsClaim], &groups[0]) != nil && json.Unmarshal(said[groupsClaim], &groups) != nil {
		return nil, fmt.Errorf("it lists no groups in the claim %q, which groups_claim names", groupsClaim)
	}
	return users.Member(p.settings, name, groups)
}
