package clients_test

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/signon"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestRefusedRequestsChangeNothing(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		refused := func(code reply.Code, method, path, body string, headers ...string) {
			t.Helper()
			a := c.Call(method, path, body, headers...)
			require.Equal(t, code, a.Code, "%s %.80s %.80s %v", method, path, body, headers)
			require.Equal(t, api.StatusOf(code), a.Status)
		}
		named := map[string]string{"zones": c.Zone, "relays": c.Relay, "sites": c.Site, "transfers": rig.There, "islands": "/v1/islands/none"}
		for _, line := range rig.Routes() {
			words := strings.Fields(line)
			method, path, access, body := words[0], words[1], words[2], ""
			if access == "public" {
				continue
			}
			if before, after, ok := strings.Cut(path, "/{name}"); ok {
				path = cmp.Or(named[strings.TrimPrefix(before, "/v1/")], before+"/any") + strings.Replace(after, "{drill}", "fault", 1)
			}
			if strings.HasSuffix(line, "true") {
				body = rig.Full
			}
			for _, wrong := range []string{"", "Bearer", "Bearer " + c.Tokens[api.Operate] + "x", "Basic " + c.Tokens[api.Operate]} {
				refused("unauthenticated", method, path, body, "Authorization", wrong)
			}
			if access == "operate" {
				refused("forbidden", method, path, body, "Authorization", "Bearer "+c.Tokens[api.Read])
			}
			for _, origin := range []string{"http://127.0.0.1:1", "null", strings.Replace(c.URL, "http", "https", 1)} {
				refused("cross_origin", method, path, body, "Origin", origin)
			}
			refused("cross_origin", method, path, body, "Sec-Fetch-Site", "cross-site")
			refused("too_large", method, path, body+strings.Repeat(" ", map[bool]int{false: 5000, true: 1<<18 + 1}[body != "" && slices.Contains([]string{"/v1/begin", "/v1/mode", "/v1/preview", "/v1/list", "/v1/orders/any", "/v1/abnormal", "/v1/totals.csv"}, path)]))
			refused("too_large", method, path+"?reason="+strings.Repeat("x", 3000), body)
			refused("bad_request", method, path+"?wiat=1s", body)
			refused("bad_request", method, path+"?wait=1h", body)
			refused("bad_request", method, path, `{"held": false}`)
		}
		for _, body := range []string{
			"", "{", "null", "[]", rig.Full + "{}", rig.Full + "}", `{"connected": true}`, `{"output": 1}`, `{"connected": "yes", "output": 1}`,
			`{"connected": true, "output": 80}`, `{"connected": true, "output": 1e999}`, `{"connected": false, "output": 1}`, `{"connected": true, "output": 1, "x": 1}`,
		} {
			refused("bad_request", "PUT", c.Site+"/status", body)
		}
		refused("not_found", "PUT", "/v1/sites/F1-to-F2/status", rig.Full)
		refused("not_found", "PUT", "/v1/zones/0/hold", "")
		refused("not_found", "POST", c.Zone+"/drills/fault", "")
		refused("not_found", "GET", "/v2", "")
		refused("bad_request", "GET", c.Relay+"/record?at=1990-01-01T00:00:00%2B24:00", "")
		refused("method_not_allowed", "POST", c.Zone+"/hold", "")
		refused("method_not_allowed", "OPTIONS", c.Zone+"/hold", "")
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, c.Call("PUT", c.Zone+"/hold", "", "Cookie", strings.Repeat("x", signon.LongestToken+20_000)).Status)

		require.False(t, rig.Decoded[sites.Standing](c, "GET", c.Site, "").Connected)
		require.False(t, rig.Decoded[sites.Standing](c, "GET", rig.There, "").Connected)
		require.Zero(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Holds)
		c.AwaitGroups(c.Fastest())
		require.Equal(t, http.StatusOK, c.Call("GET", c.Zone, "", "Origin", c.URL, "Authorization", "bearer "+c.Tokens[api.Read]).Status)
	})
}

func TestTokensNeverCrossANetworkInTheClear(t *testing.T) {
	for _, listen := range []string{"0.0.0.0:6470", "[::]:6470", "192.0.2.1:6470", ":6470"} {
		require.Error(t, (&inventory.API{Listen: listen}).Check(), listen)
	}
	require.NoError(t, (&inventory.API{Listen: "0.0.0.0:6470", Certificate: "c", Key: "k"}).Check())
	_, err := api.NewClient("http://192.0.2.1:6470", "token", "")
	require.ErrorContains(t, err, "in the clear")
}

// To replace a shared token that has not leaked, delete it from `site`, run `deploy` again, and copy and reload. A reload takes
// new tokens and a new certificate.
func TestTLSAndNewTokens(t *testing.T) {
	t.Parallel()
	c := rig.Deployed(t, host.Linux{}, func(_ *plan.Plan, inv *inventory.Inventory) {
		inv.APIs[0].Certificate, inv.APIs[0].Key = "tls.crt", "tls.key"
	})
	trusted, key := hosttest.Certificate(t)
	write := func(name string, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(c.Folder, name), content, 0o600))
	}
	write("tls.crt", trusted)
	write("tls.key", key)
	c.Start(rig.Operator)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(trusted)
	c.HTTP.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	response, err := c.HTTP.Get(c.URL + "/healthz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, 1, response.ProtoMajor, "on HTTP/2 an order that was given up could not be told")

	require.Equal(t, http.StatusOK, c.Call("GET", "/healthz", "", "Authorization", "").Status)
	require.Equal(t, reply.Code("not_ready"), c.Call("GET", "/readyz", "", "Authorization", "").Code)
	client, err := api.NewClient(c.URL, c.Tokens[api.Read], filepath.Join(c.Folder, "tls.crt"))
	require.NoError(t, err)
	body, err := client.Do(t.Context(), "GET", "/v1/utility", nil)
	require.NoError(t, err)
	require.NoError(t, body.Close())

	next := rand.Text()
	write(api.Operate.TokenFile(), []byte(next+"\r\n"))
	_ = c.Operator.Reload(rig.Operator)
	c.Await("the old token's end", func() bool { return c.Call("GET", "/v1/utility", "").Code == "unauthenticated" })
	c.Tokens[api.Operate] = next
	c.Must("GET", "/v1/utility", "")
	c.URL = strings.Replace(c.URL, "https", "http", 1)
	require.Equal(t, http.StatusBadRequest, c.Call("GET", "/v1/utility", "").Status)
}

func TestAReloadWithABadTokenChangesNoKey(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		config, err := nodeconfig.Load(c.Files[rig.Operator])
		require.NoError(t, err)
		// No peer knows this key, so the API is cut off as soon as it takes it.
		require.NoError(t, os.Remove(config.Key))
		require.NoError(t, keys.Generate(rig.Operator).Save(config.Key))
		reloadWith := func(token string) {
			require.NoError(t, os.WriteFile(filepath.Join(c.Folder, api.Read.TokenFile()), []byte(token), 0o600))
			_ = c.Operator.Reload(rig.Operator)
			done := make(chan struct{})
			c.Operator.Node.Post(func(node.Time) { close(done) })
			<-done
		}
		reloadWith("short")
		c.Must("PUT", c.Site+"/status?wait=30s", `{"connected": true, "output": 0.1}`)
		reloadWith(rand.Text())
		require.Equal(t, reply.Code("unreachable"), c.Call("PUT", c.Site+"/status?wait=1s", `{"connected": false}`).Code)
	})
}

func TestEverySeriesThatAnAlertRestsOnIsExplainedWhileAllIsWell(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		metrics := string(c.Must("GET", "/metrics", ""))
		for _, name := range regexp.MustCompile(`epochrelay_\w+`).FindAll(c.Must("GET", "/alerts.yaml", ""), -1) {
			require.True(t, strings.Contains(metrics, "# HELP "+string(name)+" "), "%s", name)
		}
	})
}

func TestPrometheusAcceptsTheMetricsAndRules(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Weakened(t, w, rig.Reclosing(0)) // so that it has a shortfall to show
		c.Call("PUT", "/v1/mode"+rig.LongWait, rig.FastTrip)
		c.Must("GET", "/readyz", "")
		metrics, rules := c.Must("GET", "/metrics", ""), c.Must("GET", "/alerts.yaml", "")
		for _, name := range regexp.MustCompile(`epochrelay_\w+`).FindAll(rules, -1) {
			require.Contains(t, string(metrics), "\n"+string(name)+"{")
		}
		if _, err := exec.LookPath("promtool"); err != nil {
			t.Skip("promtool is not installed")
		}
		for _, args := range [][]string{{"check", "metrics"}, {"check", "rules", "alerts.yaml"}, {"test", "rules", "testdata/alerts_test.yaml"}} {
			cmd := exec.Command("promtool", args...)
			cmd.Dir = rig.APIFolder
			cmd.Stdin = bytes.NewReader(metrics)
			output, err := cmd.CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
	})
}
