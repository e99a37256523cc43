package api

import (
	"context"
	_ "embed" // the description and the alert rules
	"net/http"
	"path"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/console"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

var (
	//go:embed openapi.yaml
	description []byte
	//go:embed alerts.yaml
	alertRules []byte
)

const orderPath = "/v1/orders/{name}"

// despiteHolds is the parameter that has an order restore reclosing on held feeders too.
const despiteHolds = "despite_holds"

type answerer func(*call) (any, error)

type route struct {
	method, path string
	access       Access
	// query lists the parameters that it takes, and body is the longest that it takes.
	query  []string
	body   int64
	answer answerer
}

// keepsReason reports whether an order's reason goes into a zone's log.
func (rt route) keepsReason() bool {
	return slices.Contains([]string{"hold", "abnormal", "mode", "bypass"}, path.Base(rt.path)) || rt.path == orderPath
}

// **The API** has its version in the path, `/v1`.
//
//reference:formats Sent
func (s *Server) routes() []route {
	d := s.Client
	public := func(path string, answer answerer) route {
		return route{method: http.MethodGet, path: path, answer: answer}
	}
	read := func(path string, answer answerer, query ...string) route {
		return route{http.MethodGet, path, Read, query, 0, answer}
	}
	order := func(method, path string, answer answerer, query ...string) route {
		return route{method, path, Operate, append(query, "wait", "reason", "by"), 0, answer}
	}
	put := func(path string, answer answerer, query ...string) route {
		rt := order(http.MethodPut, path, answer, query...)
		rt.body = longestBody
		return rt
	}
	listing := func(path string, answer answerer, query ...string) route {
		rt := put(path, answer, query...)
		rt.body = longestList
		return rt
	}
	status := func(path string, give giver) route {
		return put(path, named(d.Names.FindSite, s.unlessSimulated(give.status)))
	}
	return []route{
		public("/{$}", fixed(console.Page())),
		public("/openapi.yaml", fixed(document("application/yaml", description))),
		public("/alerts.yaml", fixed(document("application/yaml", alertRules))),
		public("/healthz", fixed(health{"ok"})),
		public("/readyz", s.ready),
		public(signedOnPath, fixed(http.HandlerFunc(backToConsole))),
		public("/v1/sign-on", s.offerSignOn),
		{http.MethodPost, "/v1/sign-on", Public, nil, longestProof, s.signOn},
		read("/metrics", s.metrics),

		read("/v1/utility", s.utility, "wait", "fold", "recent"),
		read("/v1/machines", s.machines),
		read("/v1/can-stop", s.canStop, "machine", "wait"),
		read("/v1/search", s.search, "q"),
		read("/v1/rollout", s.rollout),
		read("/v1/rollout/next", s.nextStep),
		listing("/v1/begin", s.begin),
		listing(abnormalPath, s.declareAbnormal, "id"),
		read("/v1/mode", s.preview, "mode", "zone", "wait"),
		listing("/v1/mode", s.orderMode, despiteHolds, "logged"),
		{http.MethodPost, "/v1/preview", Read, []string{"wait"}, longestList, s.previewProposal},
		{http.MethodPost, "/v1/list", Read, nil, longestList, readList},
		read("/v1/orders", s.orders, "unmet", "wait"),
		listing(orderPath, s.giveOrder, despiteHolds),
		order(http.MethodDelete, orderPath, s.cancelOrder, "anyones", "given_at", despiteHolds),
		read("/v1/history", s.history("application/json", report.asJSON), "zone", "from", "to"),
		read("/v1/history.csv", s.history(csvType, report.asCSV), "zone", "from", "to"),
		{http.MethodPost, "/v1/totals.csv", Read, []string{"from", "to"}, longestList, s.history(csvType, report.asTotals)},
		read("/v1/actions", s.actions("application/json", actionsAsJSON), "zone", "from", "to", "person"),
		read("/v1/actions.csv", s.actions(csvType, actionsAsCSV), "zone", "from", "to", "person"),
		read("/v1/unprotected", s.unprotected, "id", "wait", "recent"),
		read("/v1/unprotected.csv", s.exportUnprotected, "id", "wait", "recent"),
		read("/v1/ties", s.ties, "wait"),
		read("/v1/events.csv", s.export, "zone", "around", "span"),
		read("/v1/events", s.events, "zone", "notable", "after", "limit"),
		read("/v1/events/stream", s.stream, "zone", "notable", "after"),

		read("/v1/zones/{name}", named(d.Names.FindZone, s.zone), "wait", "recent"),
		read("/v1/zones/{name}/study", named(d.Names.FindZone, s.study)),
		read("/v1/zones/{name}/faults", named(d.Names.FindZone, s.faults), "wait"),
		order(http.MethodPut, "/v1/zones/{name}/hold", holding(d.Names.FindZone, d.HoldZone), "id"),
		order(http.MethodDelete, "/v1/zones/{name}/hold", holding(d.Names.FindZone, d.HoldZone), "id", "anyones"),
		read("/v1/zones/{name}/gateways", asking(d.Names.FindZone, d.Watcher.Gateways), "wait"),
		read("/v1/zones/{name}/mode", s.preview, "mode", "wait"),
		put("/v1/zones/{name}/mode", s.orderMode, despiteHolds),
		order(http.MethodPost, "/v1/zones/{name}/drills/{drill}", named(d.Names.FindZone, s.drill)),

		read("/v1/relays/{name}", asking(d.Names.FindRelay, d.Relay), "wait"),
		read("/v1/relays/{name}/record", named(d.Archive.FindRecorded, s.recorded), "at", "wait"),
		order(http.MethodPut, "/v1/relays/{name}/hold", holding(d.Names.FindRelay, s.holdRelay), "id"),
		order(http.MethodDelete, "/v1/relays/{name}/hold", holding(d.Names.FindRelay, d.HoldRelay), "id", "anyones"),
		order(http.MethodPut, "/v1/relays/{name}/bypass", named(d.Names.FindRelay, s.bypass)),
		order(http.MethodDelete, "/v1/relays/{name}/bypass", named(d.Names.FindRelay, s.reinstate), "already"),
		put("/v1/relays/{name}/pass", named(d.Names.FindRelay, s.pass)),
		order(http.MethodDelete, "/v1/relays/{name}/pass", named(d.Names.FindRelay, s.removePass)),

		read("/v1/sites/{name}", asking(d.Names.FindSite, d.Sites.Standing), "wait"),
		status("/v1/sites/{name}/status", d.Sites.Report),
		status("/v1/sites/{name}/permit", d.Sites.Permit),
		order(http.MethodPut, "/v1/sites/{name}/hold", holding(d.Names.FindSite, s.holdSite), "id"),
		order(http.MethodDelete, "/v1/sites/{name}/hold", holding(d.Names.FindSite, d.HoldSite), "id", "anyones"),

		read("/v1/transfers/{name}", asking(d.Names.FindTransfer, d.Sites.ShowSwitch), "wait"),
		order(http.MethodPut, "/v1/transfers/{name}", named(d.Names.FindTransfer, s.unlessSimulated(s.transfer)), "already"),
		order(http.MethodDelete, "/v1/transfers/{name}", named(d.Names.FindTransfer, s.unlessSimulated(s.withdraw))),
		put("/v1/transfers/{name}/position", named(d.Names.FindTransfer, s.unlessSimulated(s.position))),

		read("/v1/islands/{name}", asking(d.Names.FindIsland, d.Sites.ShowSwitch), "wait"),
		order(http.MethodPut, "/v1/islands/{name}", named(d.Names.FindIsland, s.unlessSimulated(s.transfer)), "already"),
		order(http.MethodDelete, "/v1/islands/{name}", named(d.Names.FindIsland, s.unlessSimulated(s.withdraw)), "already"),
	}
}

func fixed(answer any) answerer { return func(*call) (any, error) { return answer, nil } }

// named answers about the thing that the path names.
func named[T any](find func(string) (T, error), answer func(*call, T) (any, error)) answerer {
	return func(c *call) (any, error) {
		found, err := find(c.name)
		if err != nil {
			return nil, err
		}
		return answer(c, found)
	}
}

func asking[T, A any](find func(string) (T, error), ask func(context.Context, T) (A, error)) answerer {
	return named(find, func(c *call, found T) (any, error) { return ask(c, found) })
}

func holding[T any](find func(string) (T, error), hold func(context.Context, T, control.HoldOrder) (control.Holding, error)) answerer {
	return named(find, func(c *call, found T) (any, error) {
		order, err := c.holdOrder()
		if err != nil {
			return nil, err
		}
		return hold(c, found, order)
	})
}
