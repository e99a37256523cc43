package clients_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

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
			"another client":        p.token(claims{"aud": []string{"relays", "payroll"}, "azp": "payroll"}),
			"different provider":    p.token(claims{"iss": "https://example.com"}),
			"has not verified":      p.token(claims{"email_verified": false}),
			"name_claim":            p.token(claims{"email": nil}),
			"cannot be a name":      p.token(claims{"email": "user:аda"}),
			"groups_claim":          p.token(claims{"groups": nil}),
			"none of the 1 groups":  p.token(claims{"groups": []string{"Desk"}}),
			"failed to verify":      newProvider(t, p.issuer).token(nil),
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
		tab := p.newTab(t, c)
		c.Open(tab, "#signed-on&code=planted&state=guessed")
		tab.Await(rig.Shows("This tab did not begin that sign-on") + " && " + rig.Shows("company account"))
		tab.Eval(`location.hash = 'feeder=F2'`)
		signInAs(tab, "Ada")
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

func TestAKeyThatTheProviderHasWithdrawnIsRefusedWithinMinutes(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		thief := bearing(c, p.token(nil))
		thief.Must("GET", "/v1/zones/F2", "")
		p.key.Store(newKey(t))
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, "unauthenticated", thief.TurnedDown("GET", "/v1/zones/F2", "").Code)

		thief = bearing(c, p.token(nil))
		thief.Must("GET", "/v1/zones/F2", "")
		p.key.Store(newKey(t))
		c.ReloadEveryAPI()
		time.Sleep(time.Second)
		require.EqualValues(t, "unauthenticated", thief.TurnedDown("GET", "/v1/zones/F2", "").Code, "a reload asks at once")
	})
}

func TestKeysOutlastTheProvidersOutageAndDelayNoOrder(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		ada := bearing(c, p.token(nil))
		ada.Must("GET", "/v1/zones/F2", "")
		p.hung.Store(true)
		for _, idle := range []time.Duration{70 * time.Second, 6 * time.Minute} {
			time.Sleep(idle)
			asked := time.Now()
			ada.Must("GET", "/v1/zones/F2", "")
			require.Less(t, time.Since(asked), time.Second)
		}

		p.key.Store(newKey(t))
		require.EqualValues(t, "not_ready", bearing(c, p.token(nil)).TurnedDown("GET", "/v1/zones/F2", "").Code, "another API may have the new key")
	})
}

func TestAHoldStaysAPersonsWhenTheirOwnTokenSpellsThemOtherwise(t *testing.T) {
	withProvider(t, func(_ *testing.T, c *rig.Cluster, p *provider) {
		for _, id := range []string{"first", "second"} {
			bearing(c, p.token(nil)).Must("PUT", "/v1/zones/F2/hold?id="+id, "")
		}
		c.Hire("Ada@Example.com", users.Operator, "F2").Must("DELETE", "/v1/zones/F2/hold?id=first", "")
		bearing(c, p.token(nil)).Must("DELETE", "/v1/zones/F2/hold?id=second", "")
	})
}

// signInAs waits for the provider to ask who is there.
func signInAs(tab *pagetest.Tab, person string) {
	tab.Await(rig.Shows("company account"))
	tab.Reach(`document.querySelector('button[type=button]')`)
	tab.Press("Enter")
	answerAs(tab, person)
}

func signOut(tab *pagetest.Tab) {
	tab.Reach(`[...document.querySelectorAll('button')].find(b => b.textContent === 'Sign out')`)
	tab.Press("Enter")
}

func answerAs(tab *pagetest.Tab, person string) {
	tab.Await(fmt.Sprintf(`document.getElementById(%q)`, person))
	tab.Eval(fmt.Sprintf(`setTimeout(() => document.getElementById(%q).click())`, person))
}

func TestAfterASignOutTheProviderAsksWhoIsThere(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		tab := p.newTab(t, c)
		c.Open(tab, "")
		signInAs(tab, "Ada")
		tab.Await(rig.Shows("ada@example.com"))
		signOut(tab)
		signInAs(tab, "Bo")
		tab.Await(rig.Shows("bo@example.com"))
	})
}

// A tab that was on another page has its session still, and has heard nothing.
func TestASignOutEndsASessionThatATabComesBackWith(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		tab := p.newTab(t, c)
		c.Open(tab, "")
		signInAs(tab, "Ada")
		tab.Await(rig.Shows("ada@example.com"))
		kept := tab.Eval(`JSON.stringify(sessionStorage)`)
		signOut(tab)
		tab.Await(rig.Shows("company account"))

		tab.Eval(fmt.Sprintf(`Object.assign(sessionStorage, %s); window.isLeft = true; setTimeout(() => location.reload())`, kept))
		tab.Await("!window.isLeft && " + rig.Shows("company account"))
		signInAs(tab, "Ada")
		tab.Await(rig.Shows("ada@example.com"))
	})
}

func TestOrdinaryProvidersLetPeopleIn(t *testing.T) {
	for name, habits := range map[string]habits{
		"a scope that is another client's": {refuses: "groups"},
		"no renewals for this client":      {refuses: "offline_access"},
		"names only at UserInfo":           {isThin: true},
		"hundreds of groups":               {moreGroups: 500},
	} {
		t.Run(name, func(t *testing.T) {
			withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
				p.habits.Store(&habits)
				tab := p.newTab(t, c)
				c.Open(tab, "")
				signInAs(tab, "Ada")
				tab.Await(rig.Shows("ada@example.com, supervisor"))
				require.Equal(t, habits.refuses != "offline_access", tab.Eval(`sessionStorage.getItem('renewal')`) != "")
			})
		})
	}
}

func TestATokenThatIsTooLongToSendIsRefusedWithItsCause(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		p.habits.Store(&habits{moreGroups: 5000})
		tab := p.newTab(t, c)
		c.Open(tab, "")
		signInAs(tab, "Ada")
		tab.Await(rig.Shows("fewer groups"))
	})
}

func TestAThinTokenTakesOnlyItsOwnersName(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		thin := p.token(claims{"sub": "Bo", "email": nil, "groups": nil})
		require.Contains(t, bearing(c, thin+"~Ada").TurnedDown("GET", "/v1/zones/F2", "").Message, "another person")
		require.Contains(t, string(bearing(c, thin+"~Bo").Must("PUT", "/v1/zones/F2/hold?id=own", "")), `"user:bo@example.com"`)
		p.hung.Store(true)
		bearing(c, thin+"~Bo").Must("GET", "/v1/zones/F2", "")
	})
}

func TestAConsoleWithNoRenewalGoesThroughTheProviderAndStaysTheSamePersons(t *testing.T) {
	withProvider(t, func(t *testing.T, c *rig.Cluster, p *provider) {
		tab := p.newTab(t, c)
		c.Open(tab, "#feeder=F2")
		signInAs(tab, "Ada")
		tab.Await(rig.Shows("ada@example.com"))

		first := tab.Eval(`sessionStorage.getItem('token')`)
		tab.Eval(`sessionStorage.setItem('renewal', 'withdrawn'); sessionStorage.setItem('renewAt', '1')`)
		tab.Await(fmt.Sprintf(`location.hash === '#feeder=F2' && sessionStorage.getItem('token') !== %q && %s`, first, rig.Shows("ada@example.com")))

		p.signedIn.Store("Bo") // in another tab
		tab.Eval(`sessionStorage.setItem('renewal', ''); sessionStorage.setItem('renewAt', '1')`)
		tab.Await("!sessionStorage.getItem('asked') && " + rig.Shows("has not been renewed") + " && " + rig.Shows("ada@example.com"))
	})
}
