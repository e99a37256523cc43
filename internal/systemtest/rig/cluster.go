package rig

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/bubble"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/memory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const (
	Example = "../../../examples/five-machines/"
	// Awkward is added to the names of the first feeder, relay and site.
	Awkward = ` <img src=x onerror="window.run=1">/\?#%&'`
	// Patience is generous, since no test here is about speed.
	Patience = 30 * time.Second
)

// Planned returns a utility with awkward names.
func Planned(path string) func() (*grid.Grid, *plan.Plan) {
	return sync.OnceValues(func() (*grid.Grid, *plan.Plan) {
		g, err := scenario.ReadGrid(path)
		if err != nil {
			panic(err)
		}
		g.Feeders[0].Name += Awkward
		g.Relays[0].Name += Awkward
		g.Sites[0].Name += Awkward
		p, err := planner.Plan(g, planner.Options{})
		if err != nil {
			panic(err)
		}
		return g, p
	})
}

var Utility, WithModes, WithAMachine = Planned(Example + "grid.toml"), Planned("../testdata/modes.toml"), Planned("../testdata/machine.toml")

// Cluster is the five-machine example, deployed and running in this process on emulated relays.
type Cluster struct {
	T     testing.TB
	World host.World
	Plan  *plan.Plan
	Files map[node.ID]string
	Stops map[node.ID]func()
	Nodes map[node.ID]*daemon.Daemon
	// Servers has each machine's process, by its folder, if the deployment is served.
	Servers map[string]*server
	Data    string
	// Deployment is the folder that the nodes' files are in.
	Deployment *deploy.Deployment
	Relays     map[node.ID]*emulate.Bench
	// Acts counts, for each zone, all that its emulated relays have done.
	Acts []LineCount
	// passes has those that have been put in a data folder.
	passes sync.Map
	// Logs has a handler for each node whose log is wanted.
	Logs map[node.ID]slog.Handler

	Operator    *daemon.Daemon
	Folder, URL string
	Tokens      map[api.Access]string
	HTTP        *http.Client
	// Zone, Relay and Site are the paths of the awkwardly named ones.
	Zone, Relay, Site string
}

// LineCount is a log that counts its lines.
type LineCount struct {
	atomic.Int64
	mutex sync.Mutex
	text  strings.Builder
}

func (c *LineCount) String() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.text.String()
}

func (c *LineCount) Write(line []byte) (int, error) {
	c.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.text.Write(line)
}

// InBubble runs a test in virtual time, where no lease lapses and no leader falls unless the test causes it.
func InBubble(t *testing.T, test func(*testing.T, host.World)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T, w *bubble.World) { test(t, w) })
}

// Deployed lays the example out, but starts nothing.
func Deployed(t testing.TB, w host.World, change func(*plan.Plan, *inventory.Inventory)) *Cluster {
	return DeployedOn(t, w, Utility, change)
}

func DeployedOn(t testing.TB, w host.World, utility func() (*grid.Grid, *plan.Plan), change func(*plan.Plan, *inventory.Inventory)) *Cluster {
	g, shared := utility()
	p := new(*shared)
	c := &Cluster{
		T: t, World: w, Plan: p, Files: map[node.ID]string{}, Stops: map[node.ID]func(){}, Data: t.TempDir(), Relays: map[node.ID]*emulate.Bench{},
		Nodes: map[node.ID]*daemon.Daemon{}, Servers: map[string]*server{},
		Tokens: map[api.Access]string{}, HTTP: &http.Client{Transport: &http.Transport{DialContext: w.Dial}},
		Zone: "/v1/zones/" + url.PathEscape(g.Feeders[0].Name), Relay: "/v1/relays/" + url.PathEscape(g.Relays[0].Name),
		Site: "/v1/sites/" + url.PathEscape(g.Sites[0].Name),
	}
	inv, err := inventory.Read(Example + "inventory.toml")
	require.NoError(t, err)
	inv.APIs[0].Listen, inv.Processes = "127.0.0.1:0", inventory.PerNode
	if _, shares := w.(Served); shares {
		inv.Processes = inventory.PerMachine
	}
	subnet := hosttest.Subnet(t)
	if c.Virtual() {
		inv.APIs[0].Listen = subnet + "1:0"
		Worlds.Store(subnet+"1", w)
		t.Cleanup(func() { Worlds.Delete(subnet + "1") })
	}
	for i := range inv.Machines {
		inv.Machines[i].Host = fmt.Sprint(subnet, i+1)
	}
	profile := inv.Devices[0].Profile
	inv.Devices = nil
	c.Acts = make([]LineCount, 2*len(p.Zones)) // feeders may be added
	for _, zone := range p.Zones {
		for r := range zone.Relays {
			id := node.Relay(zone.Index, r)
			c.Relays[id] = emulate.NewBench(emulate.SpecFor(relay.SpecOf(zone, r)), slog.New(slog.NewTextHandler(&c.Acts[zone.Index], nil)).With("relay", r))
			t.Cleanup(c.Relays[id].Close)
			port, err := c.Relays[id].ServeIn(w, inv.Profiles[profile].Protocol, "127.0.0.1:0", "")
			require.NoError(t, err)
			inv.Devices = append(inv.Devices, inventory.Device{Node: id.String(), Profile: profile, Address: port.Address()})
		}
	}
	if n, ok := w.(*Network); ok && n.secondAPI {
		AddSecondAPI(p, inv)
	}
	if change != nil {
		change(p, inv)
	}
	layout, err := deploy.Lay(p, inv, g)
	require.NoError(t, err)
	require.NoError(t, layout.Draw(g))
	d, err := layout.Write(t.TempDir())
	require.NoError(t, err)
	for machine, nodes := range d.Machines {
		for _, id := range nodes {
			c.Files[id] = d.ConfigFile(machine, id)
		}
	}
	c.Deployment, c.Folder = d, d.Folder(inv.APIs[0].Machine)
	for _, level := range []api.Access{api.Read, api.Operate} {
		c.Tokens[level], err = api.ReadToken(filepath.Join(c.Folder, level.TokenFile()))
		require.NoError(t, err)
	}
	return c
}

func (c *Cluster) Virtual() bool { return c.World != host.Linux{} }

// Running starts every node, and reports every site off and every tie open.
func Running(t testing.TB, w host.World) *Cluster { return Deployed(t, w, nil).Run() }

func (c *Cluster) Run() *Cluster {
	for id := range c.Files {
		c.Start(id)
	}
	c.Must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
	for id := range c.Relays {
		c.Commission(id)
	}
	for _, site := range c.Plan.Sites {
		if site.Control == plan.Switched { // a new zone lets none close until it has heard from all
			c.Call("DELETE", "/v1/"+site.Kind()+"s/"+site.Name+"?wait=100ms", "")
		}
	}
	for _, site := range c.Plan.Sites {
		switch {
		case len(site.Zones) == 0:
		case site.Island:
			c.Must("DELETE", "/v1/islands/"+site.Name+"?wait=30s", "")
		case site.Transfer:
			c.Must("DELETE", "/v1/transfers/"+site.Name+"?wait=30s", "")
		default:
			c.Must("PUT", "/v1/sites/"+url.PathEscape(site.Name)+"/status?wait=30s", `{"connected": false}`)
		}
	}
	c.AwaitGroups(c.Fastest())
	return c
}

func (c *Cluster) Commission(id node.ID) {
	config := c.Nodes[id].Node.Config
	c.Must("PUT", "/v1/relays/"+url.PathEscape(config.Name)+"/pass?wait=30s", fmt.Sprintf(`{"digest": "%016x"}`, config.Pass()))
}

// Freeze stops a node's loop until the result is called.
func (c *Cluster) Freeze(id node.ID) (thaw func()) {
	frozen, thawed := make(chan struct{}), make(chan struct{})
	c.Nodes[id].Node.Post(func(node.Time) {
		close(frozen)
		<-thawed
	})
	<-frozen
	thaw = sync.OnceFunc(func() { close(thawed) })
	c.T.Cleanup(thaw)
	return thaw
}

// keepPass does the gateway's half of commissioning, once for each relay and its settings. The log's half is commission.
func (c *Cluster) keepPass(config *nodeconfig.Config) {
	if config.Relay == nil || config.Device == nil || !config.Relay.Leased() || config.Unleased() != "" {
		return
	}
	if _, kept := c.passes.LoadOrStore([2]any{config.Data, config.Pass()}, true); !kept {
		require.NoError(c.T, memory.KeepPass(config, config.Pass()))
	}
}

// Member says how a node runs, on a disk of its own.
func (c *Cluster) Member(id node.ID) service.Member {
	file, data, world := c.Files[id], c.Data, c.worldOf(id)
	return service.Member{ID: id, Log: slog.New(cmp.Or(c.Logs[id], slog.DiscardHandler)), Load: func() (*nodeconfig.Config, error) {
		config, err := nodeconfig.Load(file)
		if err != nil {
			return nil, err
		}
		config.World, config.Data = world, filepath.Join(data, id.String())
		return config, nil
	}}
}

func (c *Cluster) worldOf(id node.ID) host.World {
	if n, ok := c.World.(*Network); ok {
		return attached{n, id}
	}
	return c.World
}

func (c *Cluster) Start(id node.ID) {
	stop := c.Launch(id, nil)
	c.Stops[id] = sync.OnceFunc(func() { require.NoError(c.T, stop()) })
	c.T.Cleanup(c.Stops[id])
}

// Launch starts a node, with work that a test makes if build is set.
func (c *Cluster) Launch(id node.ID, build func(*service.Node, *slog.Logger) (service.Work, error)) (stop func() error) {
	m := c.Member(id)
	config, err := m.Load()
	require.NoError(c.T, err)
	c.keepPass(config)
	if c.Deployment != nil && c.Deployment.Served && id.Role() != node.RoleOperator {
		require.Nil(c.T, build, "a served node has the usual work")
		return c.serve(id)
	}
	m.Build = build
	d, err := daemon.Open(config.World, m)
	require.NoError(c.T, err)
	c.Nodes[id] = d
	if id == node.Operator(0) {
		c.Operator, c.URL = d, d.API.URL()
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- d.Run(ctx) }()
	return func() error {
		cancel()
		return <-ended
	}
}

// Answer is a response, which has been checked against the description.
type Answer struct {
	Status int
	Code   reply.Code
	Body   []byte
}

// Ticket returns a new one.
func (c *Cluster) Ticket() string {
	c.T.Helper()
	response, err := c.HTTP.Get(c.URL + "/healthz")
	require.NoError(c.T, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(c.T, errors.Join(err, response.Body.Close()))
	return response.Header.Get("Epochrelay-Ticket")
}

// firstTries has when each test first sent a request with a key.
var firstTries sync.Map

// Call sends a request with the operating token, and an order with a new ticket. headers are pairs of a name and a value.
// As the manual asks, an order that gets late with a ticket of its own is repeated.
func (c *Cluster) Call(method, path, body string, headers ...string) Answer {
	c.T.Helper()
	a := c.callOnce(method, path, body, headers...)
	if a.Code == reply.Late && !slices.Contains(headers, "Epochrelay-Ticket") {
		return c.callOnce(method, path, body, headers...)
	}
	return a
}

func (c *Cluster) callOnce(method, path, body string, headers ...string) Answer {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute) // so that a hang names its request
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, strings.NewReader(body))
	require.NoError(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.Tokens[api.Operate])
	if method != "GET" && !slices.Contains(headers, "Epochrelay-Ticket") {
		request.Header.Set("Epochrelay-Ticket", c.Ticket())
		if strings.HasPrefix(path, "/v1/transfers/") || strings.HasPrefix(path, "/v1/islands/") {
			request.Header.Set("Epochrelay-Given", "0") // as `ctl` dates it, so that it can start switchgear that has been stopped
		}
	}
	if i := slices.Index(headers, "Epochrelay-Order"); i >= 0 { // a key is dated by its first use, unless the headers say otherwise
		first, _ := firstTries.LoadOrStore([...]any{c.T, headers[i+1], method, strings.Split(path, "?")[0], body}, time.Now())
		request.Header.Set("Epochrelay-Given", fmt.Sprint(-time.Since(first.(time.Time)).Milliseconds()))
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := c.HTTP.Do(request)
	require.NoError(c.T, err)
	defer func() { _ = response.Body.Close() }()
	a := Answer{Status: response.StatusCode}
	a.Body, err = io.ReadAll(response.Body)
	require.NoError(c.T, err)
	if response.Header.Get("Content-Type") == "application/json" {
		conform(c.T, request, a)
	}
	if failure := new(api.Failure); json.Unmarshal(a.Body, failure) == nil && failure.Error != nil {
		a.Code = failure.Error.Code
	}
	return a
}

func (c *Cluster) Must(method, path, body string) []byte {
	c.T.Helper()
	a := c.Call(method, path, body)
	require.Equal(c.T, http.StatusOK, a.Status, "%s %s: %s", method, path, a.Body)
	return a.Body
}

func Decoded[T any](c *Cluster, method, path, body string) (value T) {
	c.T.Helper()
	require.NoError(c.T, json.Unmarshal(c.Must(method, path, body), &value))
	return value
}

// Groups reads the first feeder's groups from the emulators themselves.
func (c *Cluster) Groups() (groups []plan.Group) {
	for r := range c.Plan.Zones[0].Relays {
		groups = append(groups, c.Relays[node.Relay(0, r)].Group())
	}
	return groups
}

// Assigned is what the plan gives the first feeder, with some sites at nameplate and the rest off.
func (c *Cluster) Assigned(on ...int) []plan.Group { return AssignedIn(c.Plan.Zones[0], on...) }

func AssignedIn(zone *plan.Zone, on ...int) []plan.Group {
	caps, groups, table := make(plan.Envelope, len(zone.Sites)), make([]plan.Group, len(zone.Relays)), zone.NewTable()
	for _, site := range on {
		caps[site] = zone.Sites[site].Top()
	}
	table.Evaluate(caps)
	table.Assign(groups)
	return groups
}

func (c *Cluster) Fastest() []plan.Group { return c.Assigned() }

func (c *Cluster) Defaults() (groups []plan.Group) {
	for _, relay := range c.Plan.Zones[0].Relays {
		groups = append(groups, relay.Default())
	}
	return groups
}

func (c *Cluster) Await(what string, done func() bool) {
	c.T.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		require.Less(c.T, time.Since(start), Patience, what)
	}
}

func ShownGroups(zone describe.Zone) (shown []plan.Group) {
	for _, relay := range zone.Relays {
		if relay.Group != nil {
			shown = append(shown, *relay.Group)
		}
	}
	return shown
}

func (c *Cluster) AwaitGroups(want []plan.Group) {
	c.T.Helper()
	c.Await(fmt.Sprintf("groups %d", want), func() bool {
		shown := ShownGroups(Decoded[describe.Zone](c, "GET", c.Zone, ""))
		return slices.Equal(c.Groups(), want) && slices.Equal(shown, want)
	})
}
