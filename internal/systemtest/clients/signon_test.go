package clients_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/roles"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

type claims = map[string]any

// provider signs Ada in without a question.
type provider struct {
	// front is its address for a browser.
	issuer, front string
	key           crypto.Signer
	hung          atomic.Bool
	renewals      atomic.Int32
	// codes has the query that each was asked for with.
	codes sync.Map
}

func newKey(t *testing.T) crypto.Signer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key
}

// token is Ada's, for an hour, but for some claims.
func (p *provider) token(changed claims) string {
	all := claims{
		"iss": p.issuer, "aud": "relays", "sub": "17", "exp": time.Now().Add(time.Hour).Unix(), "jti": rand.Text(),
		"email": "Ada@example.com", "email_verified": true, "groups": []string{"canteen", "desk", "chiefs"},
	}
	maps.Copy(all, changed)
	maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
	text, _ := json.Marshal(all)
	return oidctest.SignIDToken(p.key, "1", oidc.ES256, string(text))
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
			"id_token_signing_alg_values_supported": []string{oidc.ES256},
		})
	case "/auth":
		code, asked := rand.Text(), r.URL.Query()
		p.codes.Store(code, asked)
		http.Redirect(w, r, asked.Get("redirect_uri")+"?session_state=x&code="+code+"&state="+asked.Get("state"), http.StatusFound)
	case "/token":
		stored, _ := p.codes.LoadAndDelete(r.FormValue("code"))
		asked, _ := stored.(url.Values)
		switch {
		case r.FormValue("refresh_token") == "again":
			p.renewals.Add(1)
		case asked.Get("code_challenge") != oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")), asked.Get("redirect_uri") != r.FormValue("redirect_uri"):
			http.Error(w, `{"error":"invalid_grant"}`, http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(w).Encode(claims{"access_token": "unused", "token_type": "Bearer", "id_token": p.token(nil), "refresh_token": "again"})
	default:
		(&oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Public(), KeyID: "1", Algorithm: oidc.ES256}}}).ServeHTTP(w, r)
	}
}

func withProvider(t *testing.T, test func(*testing.T, *rig.Cluster, *provider)) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		listener, err := w.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		p := &provider{issuer: "http://" + listener.Addr().String(), key: newKey(t)}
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

func bearing(c *rig.Cluster, token string) *rig.Cluster {
	return &rig.Cluster{T: c.T, URL: c.URL, HTTP: c.HTTP, Tokens: map[api.Access]string{api.Operate: token}}
}

func TestEachOfAProvidersGroupsGivesItsRoleOnlyInItsOwnZones(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		ada := bearing(c, p.token(nil))
		require.Contains(t, string(ada.Must("PUT", "/v1/zones/F2/hold?id=own", "")), `"user:ada@example.com"`)
		require.Contains(t, ada.Forbids("PUT", "/v1/zones/F4/hold?id=own", ""), "outside the zones")
		for _, zone := range []string{"F2", "F3"} {
			c.Must("PUT", "/v1/zones/"+zone+"/hold?id=crew&by=Bo", "")
		}
		require.Contains(t, ada.Forbids("DELETE", "/v1/zones/F2/hold?id=crew&anyones=true", ""), "as a supervisor")
		ada.Must("DELETE", "/v1/zones/F3/hold?id=crew&anyones=true", "")
		c.Must("PUT", "/v1/orders/fire?by=Bo&wait=30s", `{"mode":"fast-trip","zones":["F2","F3"]}`)
		ada.Forbids("DELETE", "/v1/orders/fire?anyones=true", "")

		reader := bearing(c, p.token(claims{"groups": "audit", "email": "o'neil+audit@example.com"}))
		reader.Must("GET", "/v1/zones/F4", "")
		reader.Forbids("PUT", "/v1/zones/F2/hold?id=more", "")
	})
}

func TestAProvidersTokenIsRefusedWithItsCause(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		for cause, token := range map[string]string{
			"expired":               p.token(claims{"exp": time.Now().Unix() - 1}),
			"expected audience":     p.token(claims{"aud": "payroll"}),
			"different provider":    p.token(claims{"iss": "https://example.com"}),
			"has not verified":      p.token(claims{"email_verified": false}),
			"name_claim":            p.token(claims{"email": nil}),
			"cannot be a name":      p.token(claims{"email": "user:аda"}),
			"groups_claim":          p.token(claims{"groups": nil}),
			"none of the 1 groups":  p.token(claims{"groups": []string{"Desk"}}),
			"failed to verify":      (&provider{issuer: p.issuer, key: newKey(t)}).token(nil),
			"unexpected signature ": "eyJhbGciOiJub25lIn0." + strings.Split(p.token(nil), ".")[1] + ".",
		} {
			refusal := bearing(c, token).TurnedDown("GET", "/v1/zones/F2", "")
			require.EqualValues(t, "unauthenticated", refusal.Code, cause)
			require.Contains(t, refusal.Message, cause)
		}
	})
}

func TestTokensWorkWhileTheProviderHangs(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		ada := bearing(c, p.token(nil))
		ada.Must("PUT", "/v1/zones/F2/hold?id=first", "")
		p.hung.Store(true)
		c.ReloadEveryAPI()
		ada.Must("PUT", "/v1/zones/F2/hold?id=second", "")

		c.Restart(rig.Operator)
		local := c.Hire("ada@example.com", users.Operator, "F2")
		local.Must("DELETE", "/v1/zones/F2/hold?id=first", "")
		ada = bearing(c, p.token(nil))
		require.EqualValues(t, "not_ready", ada.TurnedDown("GET", "/v1/zones/F2", "").Code)
		require.NotEmpty(t, rig.Decoded[api.SignOnOffer](c, "GET", "/v1/sign-on", "").Trouble)

		p.hung.Store(false)
		ada.Must("DELETE", "/v1/zones/F2/hold?id=second", "")
	})
}

func TestTheConsoleSignsInThroughTheProviderAndStaysSignedIn(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		tab := pagetest.NewTab(t)
		p.front = "http://" + tab.Gate(strings.TrimPrefix(p.issuer, "http://"), c.World.Dial)
		c.Open(tab, "#signed-on&code=planted&state=guessed")
		tab.Await(rig.Shows("This tab did not begin that sign-on") + " && " + rig.Shows("company account"))
		tab.Eval(`location.hash = 'feeder=F2'`)
		tab.Reach(`document.querySelector('button[type=button]')`)
		tab.Press("Enter")
		tab.Await(rig.Shows("ada@example.com, supervisor") + ` && location.hash === '#feeder=F2' && document.querySelector('#diagram')`)

		first := tab.Eval(`sessionStorage.getItem('token')`)
		tab.Eval(`sessionStorage.setItem('renewAt', '1')`)
		tab.Await(fmt.Sprintf(`sessionStorage.getItem('token') !== %q`, first))
		require.EqualValues(t, 1, p.renewals.Load())

		tab.Eval(fmt.Sprintf(`location.hash = 'token=%s'`, c.Tokens[api.Read]))
		tab.Await(rig.Shows("reading only"))
		require.Empty(t, tab.Eval(`sessionStorage.getItem('renewal')`), "a renewal would put Ada's token in place of this one")
	})
}
