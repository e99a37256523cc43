package clients_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"html"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/roles"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

type claims = map[string]any

// provider knows Ada and Bo, and remembers who has signed in. Access tokens and renewals are their names.
type provider struct {
	// front is its address for a browser.
	issuer, front string
	key           atomic.Pointer[ecdsa.PrivateKey]
	habits        atomic.Pointer[habits]
	signedIn      atomic.Value
	hung          atomic.Bool
	renewals      atomic.Int32
	// codes has the query that each was asked for with.
	codes sync.Map
}

// habits are ways in which real providers differ.
type habits struct {
	// refuses is a scope that it lists, and that this client may not have.
	refuses string
	// isThin keeps names and groups out of its ID tokens.
	isThin     bool
	moreGroups int
}

func newProvider(t *testing.T, issuer string) *provider {
	p := &provider{issuer: issuer}
	p.key.Store(newKey(t))
	p.habits.Store(&habits{})
	p.signedIn.Store("")
	return p
}

func newKey(t *testing.T) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key
}

func (p *provider) about(person string) claims {
	groups := []string{"canteen", "desk", "chiefs"}
	for i := range p.habits.Load().moreGroups {
		groups = append(groups, fmt.Sprintf("/utility/departments/file-share-%04d", i))
	}
	return claims{"sub": person, "email": person + "@example.com", "email_verified": true, "groups": groups}
}

// token is Ada's, for an hour, but for some claims.
func (p *provider) token(changed claims) string {
	all := claims{"iss": p.issuer, "aud": "relays", "exp": time.Now().Add(time.Hour).Unix(), "jti": rand.Text()}
	maps.Copy(all, p.about("Ada"))
	maps.Copy(all, changed)
	maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
	text, _ := json.Marshal(all)
	return oidctest.SignIDToken(p.key.Load(), "1", oidc.ES256, string(text))
}

func (p *provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if p.hung.Load() {
		<-r.Context().Done()
		return
	}
	w.Header().Set("Content-Type", "application/json")
	switch r.URL.Path {
	case "/.well-known/openid-configuration":
		_ = json.NewEncoder(w).Encode(claims{
			"issuer": p.issuer, "authorization_endpoint": p.front + "/auth", "token_endpoint": p.issuer + "/token", "jwks_uri": p.issuer + "/keys",
			"userinfo_endpoint": p.issuer + "/userinfo", "id_token_signing_alg_values_supported": []string{oidc.ES256},
			"scopes_supported": []string{"openid", "email", "groups", "offline_access"},
		})
	case "/auth":
		p.authorise(w, r)
	case "/token":
		p.redeem(w, r)
	case "/userinfo":
		_ = json.NewEncoder(w).Encode(p.about(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")))
	default:
		(&oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Load().Public(), KeyID: "1", Algorithm: oidc.ES256}}}).ServeHTTP(w, r)
	}
}

func (p *provider) authorise(w http.ResponseWriter, r *http.Request) {
	asked := r.URL.Query()
	back := func(answer string) {
		http.Redirect(w, r, asked.Get("redirect_uri")+"?session_state=x&"+answer+"&state="+asked.Get("state"), http.StatusFound)
	}
	if !asked.Has("person") && asked.Get("prompt") != "login" {
		asked.Set("person", p.signedIn.Load().(string))
	}
	switch person := asked.Get("person"); {
	case slices.Contains(strings.Fields(asked.Get("scope")), p.habits.Load().refuses):
		back("error=invalid_scope")
	case person == "" && asked.Get("prompt") == "none":
		back("error=login_required")
	case person == "":
		w.Header().Set("Content-Type", "text/html")
		for _, name := range []string{"Ada", "Bo"} {
			asked.Set("person", name)
			fmt.Fprintf(w, `<a id="%s" href="/auth?%s">%[1]s</a> `, name, html.EscapeString(asked.Encode()))
		}
	default:
		code := rand.Text()
		p.signedIn.Store(person)
		p.codes.Store(code, asked)
		back("code=" + code)
	}
}

func (p *provider) redeem(w http.ResponseWriter, r *http.Request) {
	stored, _ := p.codes.LoadAndDelete(r.FormValue("code"))
	asked, _ := stored.(url.Values)
	person, renews := asked.Get("person"), strings.Contains(asked.Get("scope"), "offline_access")
	switch renewal := r.FormValue("refresh_token"); {
	case renewal == "Ada" || renewal == "Bo":
		person, renews = renewal, true
		p.renewals.Add(1)
	case asked.Get("code_challenge") != oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")), asked.Get("redirect_uri") != r.FormValue("redirect_uri"):
		w.WriteHeader(http.StatusBadRequest)
		_ = json.NewEncoder(w).Encode(claims{"error": "invalid_grant"})
		return
	}
	about := p.about(person)
	if p.habits.Load().isThin {
		about["email"], about["email_verified"], about["groups"] = nil, nil, nil
	}
	answer := claims{"access_token": person, "token_type": "Bearer", "id_token": p.token(about)}
	if renews {
		answer["refresh_token"] = person
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// newTab returns one that can reach the provider.
func (p *provider) newTab(t *testing.T, c *rig.Cluster) *pagetest.Tab {
	tab := pagetest.NewTab(t)
	p.front = "http://" + tab.Gate(strings.TrimPrefix(p.issuer, "http://"), c.World.Dial)
	return tab
}

func withProvider(t *testing.T, test func(*testing.T, *rig.Cluster, *provider)) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		listener, err := w.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		p := newProvider(t, "http://"+listener.Addr().String())
		server := &http.Server{Handler: p}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
		test(t, rig.DeployedOn(t, w, rig.FourFeeders, func(_ *plan.Plan, inv *inventory.Inventory) {
			inv.APIs[0].SignOn = &roles.SignOn{Issuer: p.issuer, ClientID: "relays", Groups: []roles.Group{
				{Name: "desk", Role: users.Operator, Zones: []string{"F2"}},
				{Name: "chiefs", Role: users.Supervisor, Zones: []string{"F3"}},
				{Name: "audit", Role: users.Reader},
			}}
		}).Run(), p)
	})
}
