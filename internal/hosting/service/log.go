package service

import (
	"log/slog"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// logEvent keeps to the debug level whatever happens at every change of a site.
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
