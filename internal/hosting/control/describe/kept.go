package describe

import (
	"fmt"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// NameCrews lists the holds and tags on a feeder.
func NameCrews(z *picture.Zone) string {
	var each []string
	for _, note := range z.Crews() {
		h := z.HoldOf(note)
		who := h.String()
		if note.IsUnreadTag() {
			who = "a hot-line tag that cannot be read"
		} else if note.Subject == wire.Tag {
			who = "a hot-line tag"
		}
		each = append(each, strings.TrimSuffix(who+" at "+h.Relay, " at "))
	}
	return reply.Listed(each, " and ")
}

// keptByCrews says what a feeder in a mode waits for before it restores reclosing.
func keptByCrews(z *picture.Zone, mode int) string {
	return fmt.Sprintf("the feeder is held by %s, so it keeps %s until it is released, or a supervisor overrides that with despite_holds",
		NameCrews(z), z.Plan.OrderOf(mode))
}

// WhyKept is keptByCrews for a zone that is kept.
func WhyKept(z *picture.Zone) string { return keptByCrews(z, z.View.Modes.Ordered) }

// holdsAgainst says whether holds would keep the zone from a mode, if that were ordered now.
func holdsAgainst(z *picture.Zone, mode int) (why string, against bool) {
	present := z.View.Modes.Ordered
	return keptByCrews(z, present), leader.RestoresReclosing(z.Plan, present, mode) && len(z.Crews()) > 0
}

// keptNotices warns of a kept zone, unless an overdue order does. One that waits for a mode for fire has an alarm.
func keptNotices(z *picture.Zone) []reply.Notice {
	if !z.Kept() {
		return nil
	}
	asked := z.Plan.OrderOf(z.AskedMode())
	notice := reply.Notice{Severity: "warning", Text: asked + " is ordered, but " + WhyKept(z)}
	if plan.ForFire(asked) {
		notice.Severity, notice.Text = "alarm", notice.Text+". The way there would restore reclosing for a while"
	} else if _, listed := z.LastEnded(); listed {
		return nil
	}
	return []reply.Notice{notice}
}
