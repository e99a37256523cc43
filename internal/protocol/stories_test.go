package protocol_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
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
					w = newWorld(agents)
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
		m.device.Busy = verb == "pickup"
	case "fill-disk", "free-disk":
		m.diskFull = verb == "fill-disk"
	case "kill":
		m.machine, m.device.Group = nil, 0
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
