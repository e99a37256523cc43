package protocol_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// TestStories plays the scripts in testdata/stories. Each starts with "zone AGENTS", which
// brings up the chain with its site off, and prints what the nodes do during each "run".
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		var w *world
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				if words[0] == "zone" {
					agents, err := strconv.Atoi(words[1])
					require.NoError(t, err)
					if w = newWorld(agents); len(words) > 2 {
						p := chainWithModes(agents)
						p.Zones[0].Modes[1].Isolated = words[2] != "live"
						w = worldOf(p)
					}
				} else {
					w.do(t, words[0], words[1:])
				}
			}
			story := strings.Join(w.events, "") + fmt.Sprintf("groups %d\n", w.groups())
			w.events = nil
			return story
		})
	})
}

func (w *world) do(t *testing.T, verb string, arguments []string) {
	for _, argument := range arguments {
		switch verb {
		case "run":
			d, err := time.ParseDuration(argument)
			require.NoError(t, err)
			w.run(d)
		case "order":
			w.order(t, argument)
		case "begin":
			w.begin()
		case "output":
			output, err := strconv.Atoi(argument)
			require.NoError(t, err)
			w.setOutput(output)
		default:
			id, ok := w.aliases[argument]
			if !ok {
				require.NoError(t, id.UnmarshalText([]byte(argument)))
			}
			w.members[id].do(t, verb)
		}
	}
}

func (m *member) do(t *testing.T, verb string) {
	m.due = 0
	switch verb {
	case "cut", "heal":
		m.cut = verb == "cut"
	case "pickup", "dropout":
		m.device.SetPickup(verb == "pickup")
	case "power-off":
		m.device.PowerOff()
	case "power-on":
		m.device.PowerOn()
	case "panel-1", "panel-2", "panel-3", "panel-4", "panel-5":
		m.device.TakeControl(plan.Group(verb[len(verb)-1] - '0'))
	case "owner-off", "owner-on":
		m.inverter.Own(map[string]plan.Level{"owner-on": 2}[verb])
	case "ask", "withdraw", "form":
		m.request(verb)
	case "hand-back":
		m.device.ReturnControl()
	case "writes-", "writes-slow", "writes-late", "writes-lost", "writes-refused", "writes-ignored":
		m.device.Fail(model.Failures{Writes: model.Writes(strings.TrimPrefix(verb, "writes-"))})
	case "dead-watchdog":
		m.device.Fail(model.Failures{NeverFallsBack: true})
	case "fill-disk", "free-disk":
		m.diskFull = verb == "fill-disk"
	case "kill":
		m.machine = nil
	case "wipe":
		m.stored = nil
	case "other-plan":
		m.digest[0]++
	case "start":
		m.start()
	default:
		t.Fatalf("unknown verb %q", verb)
	}
}
