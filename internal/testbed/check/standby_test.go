package check_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func TestAFirstNodeThatIsLeftAloneMustStillWaitForItsTwinsWrite(t *testing.T) {
	serves := func(s *story, by node.ID, stint uint64) *story {
		return s.add(history.Record{Kind: history.Serves, Node: by, Seq: stint, Epoch: 1, Term: 1})
	}
	leftAlone := func(s *story) *story {
		serves(s, tail.Twin(), 2).wait(second)
		return serves(serves(s, tail, 3).wait(ms), tail, history.Sole)
	}
	believed := func(s *story) {
		s.add(history.Record{Kind: history.Believed, Node: tail, Term: 1, Group: 1, Until: s.now})
	}
	tell(t, []tale{
		{name: "W has passed", edit: heartbeats, play: func(s *story) { believed(leftAlone(s).wait(60 * ms)) }},
		{name: "it has not", edit: heartbeats, breaks: "Invariants", says: "Hasty", play: func(s *story) { believed(leftAlone(s).wait(ms)) }},
	})
}
