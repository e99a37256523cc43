package reply

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// namedAtMost bounds the names in one text.
const namedAtMost = 20

// Listed joins names, of which it gives only the first few.
func Listed(names []string, separator string) string {
	return strings.Join(words.First(names, namedAtMost), separator)
}

// NameOrder names a standing order for people.
func NameOrder(order wire.Note) string {
	return fmt.Sprintf("the order %s for %s by %s", order.ID, order.Mode, cmp.Or(order.By, "someone who gave no name"))
}

// Window says from when until when a standing order holds.
func Window(order wire.Note) (text string) {
	if order.From != 0 {
		text = " from " + Instant(order.From)
	}
	if order.Waives() {
		return " until the change of plan is over"
	}
	if order.Until != 0 {
		return text + " until " + Instant(order.Until)
	}
	return text + " until it is cancelled"
}

// Instant writes a time that is in Unix milliseconds.
func Instant(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// Hold is one hold on a relay, a site or, with neither, the whole feeder.
type Hold struct {
	ID     string `json:"id,omitempty"`
	Relay  string `json:"relay,omitempty"`
	Site   string `json:"site,omitempty"`
	By     string `json:"by"`
	Reason string `json:"reason"`
	// At is when it was asked for.
	At time.Time `json:"at,omitzero"`
	// Abnormal says that it is no hold, but a declaration that its feeder is abnormal.
	Abnormal bool `json:"abnormal,omitempty"`
}

func (h Hold) String() string {
	return fmt.Sprintf("%s (id %s)", strings.TrimSuffix(cmp.Or(h.By, "someone who gave no name")+": "+h.Reason, ": "), h.ID)
}

// Holders names some holds for people.
func Holders(holds []Hold) string {
	each := make([]string, len(holds))
	for i, h := range holds {
		each[i] = h.String()
	}
	return Listed(each, "; ")
}

// PassText writes a pass's digest, or nothing for none.
func PassText(digest uint64) string {
	if digest == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", digest)
}

// Known is nil for the zero that stands for no value.
func Known[T comparable](value T) *T {
	var zero T
	if value == zero {
		return nil
	}
	return &value
}

// Positions names those of a switch.
var Positions = map[plan.Position]string{plan.Home: "home", plan.Open: "open", plan.Away: "away"}

// Epoch is an epoch of a zone.
type Epoch struct {
	Zone  string `json:"zone"`
	Epoch uint64 `json:"epoch"`
}

// Notice is one thing to know. Its severity is alarm, warning or note.
type Notice struct {
	Severity string `json:"severity"`
	Text     string `json:"text"`
}

// Seconds gives a time to the microsecond.
func Seconds(d node.Time) float64 { return float64(d.Microseconds()) / 1e6 }

// Share turns thousandths of nameplate into a share of it.
func Share[T int16 | uint16](thousandths T) float64 { return float64(thousandths) / plan.FullOutput }

// Top is the most that a site gives at a level, as a share of nameplate.
func Top(site *plan.Site, level plan.Level) float64 {
	if level == 0 {
		return 0
	}
	return Share(site.Bands[min(level, site.Top())-1])
}
