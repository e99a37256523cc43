package signon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// This file has the authorisation code flow, with PKCE. The browser keeps all its state, so any API may restart meanwhile.

// Start is what a browser needs to sign in. It goes to URL, and returns with State and a code that only Verifier redeems.
type Start struct {
	URL      string `json:"url"`
	State    string `json:"state"`
	Verifier string `json:"verifier"`
}

// Start draws one for a browser that is to come back to an address.
func (p *Provider) Start(back string) (*Start, error) {
	d, err := p.describe()
	if err != nil {
		return nil, err
	}
	start, flow := &Start{State: rand.Text(), Verifier: oauth2.GenerateVerifier()}, d.flow
	flow.RedirectURL = back
	start.URL = flow.AuthCodeURL(start.State, oauth2.S256ChallengeOption(start.Verifier))
	return start, nil
}

// Proof is either a code with its verifier, or an earlier session's renewal.
type Proof struct {
	Code     string `json:"code"`
	Verifier string `json:"verifier"`
	Renewal  string `json:"renewal"`
}

// Session is an ID token. Renewal gets the next one, if the provider allows that.
type Session struct {
	Token   string  `json:"token"`
	Renewal string  `json:"renewal,omitempty"`
	LastsS  float64 `json:"lasts_s"`
}

// Redeem gets a session from the provider, and refuses one whose token the API would not take.
func (p *Provider) Redeem(ctx context.Context, proof Proof, back string) (*Session, error) {
	d, err := p.describe()
	if err != nil {
		return nil, err
	}
	ctx, flow := oidc.ClientContext(ctx, p.client), d.flow
	flow.RedirectURL = back
	var given *oauth2.Token
	if proof.Renewal != "" {
		given, err = flow.TokenSource(ctx, &oauth2.Token{RefreshToken: proof.Renewal}).Token()
	} else {
		given, err = flow.Exchange(ctx, proof.Code, oauth2.VerifierOption(proof.Verifier))
	}
	if err != nil {
		return nil, fmt.Errorf("the provider gave no token: %w", err)
	}
	token, _ := given.Extra("id_token").(string)
	if token == "" {
		return nil, errors.New("the provider's answer has no ID token")
	}
	_, expiry, err := p.Identify(ctx, token)
	if err != nil {
		return nil, fmt.Errorf("the provider's token is refused: %w", err)
	}
	return &Session{token, given.RefreshToken, time.Until(expiry).Seconds()}, nil
}
