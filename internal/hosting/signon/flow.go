package signon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// This file has the authorisation code flow, with PKCE. The browser keeps all its state, so any API may restart meanwhile.

// LongestToken is the most that a browser is given to send with each request. It has room for about a thousand groups.
const LongestToken = 60 << 10

// Start is what a browser needs to sign in. It goes to URL, and returns with State and a code that only Verifier redeems.
// If the provider refuses a scope, it tries each of Narrower in turn.
type Start struct {
	URL      string   `json:"url"`
	Narrower []string `json:"narrower,omitempty"`
	State    string   `json:"state"`
	Verifier string   `json:"verifier"`
}

// Start draws one for a browser that is to come back to an address. It fails if that browser would find the provider down.
//
// The provider is told to ask who is there. Desks are shared, and it may remember the last person, who may have used another tab or API.
func (p *Provider) Start(back string) (*Start, error) {
	known := p.askNow()
	if known.trouble != nil {
		return nil, known.trouble
	}
	start, flow := &Start{State: rand.Text(), Verifier: oauth2.GenerateVerifier()}, known.flow
	flow.RedirectURL = back
	var urls []string
	for _, flow.Scopes = range scopeChoices(known.listed) {
		urls = append(urls, flow.AuthCodeURL(start.State, oauth2.S256ChallengeOption(start.Verifier), oauth2.SetAuthURLParam("prompt", "login")))
	}
	start.URL, start.Narrower = urls[0], urls[1:]
	return start, nil
}

// scopeChoices begins with the most scopes. Some providers leave a claim out unless its scope is asked for.
// Others refuse a scope that they lack, or that they list for other clients.
func scopeChoices(listed []string) (choices [][]string) {
	const groups, renewals = "groups", oidc.ScopeOfflineAccess
	for _, optional := range [][]string{{groups, renewals}, {renewals}, {groups}, nil} {
		scopes := []string{oidc.ScopeOpenID}
		for _, scope := range append([]string{"profile", "email"}, optional...) {
			if slices.Contains(listed, scope) {
				scopes = append(scopes, scope)
			}
		}
		if !slices.ContainsFunc(choices, func(tried []string) bool { return slices.Equal(tried, scopes) }) {
			choices = append(choices, scopes)
		}
	}
	return choices
}

// Proof is either a code with its verifier, or an earlier session's renewal.
type Proof struct {
	Code     string `json:"code"`
	Verifier string `json:"verifier"`
	Renewal  string `json:"renewal"`
}

// Session is a token. Renewal gets the next one, if the provider allows that. Subject is the provider's own name for its owner.
type Session struct {
	Token   string  `json:"token"`
	Renewal string  `json:"renewal,omitempty"`
	Subject string  `json:"subject"`
	LastsS  float64 `json:"lasts_s"`
}

// Redeem gets a session from the provider, and refuses one whose token the API would not take.
func (p *Provider) Redeem(ctx context.Context, proof Proof, back string) (*Session, error) {
	given, err := p.exchange(ctx, proof, back)
	if err != nil {
		return nil, fmt.Errorf("the provider gave no token: %w", err)
	}
	token, _ := given.Extra("id_token").(string)
	if token == "" {
		return nil, errors.New("the provider's answer has no ID token")
	}
	verified, said, err := p.verify(ctx, token)
	if err != nil {
		return nil, fmt.Errorf("the provider's token is refused: %w", err)
	}
	if p.isThin(said) {
		token += joint + given.AccessToken
	}
	if len(token) > LongestToken {
		return nil, fmt.Errorf("the provider's token has %d bytes, and the limit is %d; have it list fewer groups", len(token), LongestToken)
	}
	if _, err := p.Identify(ctx, token); err != nil {
		return nil, fmt.Errorf("the provider's token is refused: %w", err)
	}
	return &Session{token, given.RefreshToken, verified.Subject, time.Until(verified.Expiry).Seconds()}, nil
}

// exchange gives ErrDown unless the provider has answered, with tokens or with a refusal.
func (p *Provider) exchange(ctx context.Context, proof Proof, back string) (given *oauth2.Token, err error) {
	known := p.current()
	if known.description == nil {
		return nil, known.trouble
	}
	ctx, flow := oidc.ClientContext(ctx, p.client), known.flow
	flow.RedirectURL = back
	if proof.Renewal != "" {
		given, err = flow.TokenSource(ctx, &oauth2.Token{RefreshToken: proof.Renewal}).Token()
	} else {
		given, err = flow.Exchange(ctx, proof.Code, oauth2.VerifierOption(proof.Verifier))
	}
	answer, answered := errors.AsType[*oauth2.RetrieveError](err)
	if isRefusal := answered && answer.Response.StatusCode < http.StatusInternalServerError; err != nil && !isRefusal {
		return nil, fmt.Errorf("%w: %w", ErrDown, err)
	}
	return given, err
}
