// Package nodelog writes what nodes do to their process's log, and never makes them wait for it.
package nodelog

import (
	"log/slog"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Observer returns what logs one node's events.
func Observer(log *slog.Logger) func(node.Event) {
	refusals := &unsent{log: log}
	return func(event node.Event) {
		logEvent(log, event)
		refusals.observe(event)
	}
}

// logEvent keeps to the debug level whatever happens at every change of a site.
//
// At `INFO`, a node logs `switched`, `elected`, `deposed`, `recovered` and `stint begun`. `WARN` has `resigned`,
// `recovery waits for an answer`, and `switched` by a fallback or from outside. `--log-level debug` adds `reported`, `saved`,
// `limited` and `certified`.
//
//reference:deployment Logs
func logEvent(log *slog.Logger, event node.Event) {
	switch e := event.(type) {
	case node.Switched:
		if e.Cause == node.CauseOutside && e.Group == 0 {
			return // the gateway logs that the device is lost, and why
		}
		write := log.Warn
		if e.Cause == node.CauseGrant || e.Cause == node.CauseStart {
			write = log.Info
		}
		write("switched", "group", e.Group, "epoch", e.Epoch, "cause", e.Cause)
	case node.Elected:
		log.Info("elected", "term", e.Term)
	case node.Deposed:
		log.Info("deposed", "term", e.Term)
	case node.Recovered:
		log.Info("recovered", "term", e.Term, "epoch", e.LastIndex)
	case node.Serving:
		if e.New && e.Stint != 0 {
			log.Info("stint begun", "by", e.Node.String(), "epoch", e.Epoch)
		}
	case node.Resigned:
		log.Warn("resigned", "reason", e.Reason)
	case node.Awaiting:
		log.Warn("recovery waits for an answer", "from", e.Nodes)
	case node.Refused:
		log.Error("peer refused", "peer", e.Peer.String(), "reason", e.Reason)
	case node.Limited:
		log.Debug("limited", "to_level", e.Level)
	case node.Reported:
		log.Debug("reported", "seq", e.Seq, "connected", e.Status.Connected, "output", e.Status.Output, "wish", e.Wish)
	case node.Saved:
		log.Debug("saved", "zone", e.Zone, "seq", e.Seq, "epoch", e.Epoch)
	case node.Certified:
		log.Debug("certified", "epoch", e.Certificate.Epoch, "term", e.Certificate.Term, "changes", len(e.Changes), "pinned", e.Pinned)
	}
}

const unsentInterval = 10 * time.Second

// unsent counts the datagrams that never left the node, and logs one now and then.
type unsent struct {
	log    *slog.Logger
	count  int
	logged time.Time
}

func (u *unsent) observe(event node.Event) {
	if e, ok := event.(node.Unsent); ok {
		if u.count++; time.Since(u.logged) >= unsentInterval {
			u.logged = time.Now()
			u.log.Error("a datagram cannot be sent", "peer", e.To.String(), "reason", e.Reason, "since_start", u.count)
		}
	}
}
