package describe

import (
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
)

// unreadTagNotices raises an alarm while a tag that cannot be read keeps a feeder in its mode.
func unreadTagNotices(z *picture.Zone) []reply.Notice {
	relays := z.TagsUnread()
	if len(relays) == 0 || !z.Kept() {
		return nil
	}
	text := "the hot-line tag of " + reply.Listed(relays, " and ") + " cannot be read, so reclosing stays off until it is, or a supervisor overrides that"
	return []reply.Notice{{Severity: "alarm", Text: text}}
}
