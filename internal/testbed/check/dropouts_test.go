package check_test

import (
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A relay may stay on a slower group while its zone rests a node that keeps dropping out.
func TestOnlyAChronicLinkExcusesASlowGroupAndOnlyForItsRest(t *testing.T) {
	// The relays stay on their slow groups for a while after the last drop-out, though the site has fallen.
	stays := func(flapping node.ID, times int, slowFor time.Duration) func(*story) {
		return func(s *story) {
			s.rise(ms)
			for range times {
				s.wait(29 * second).cut(flapping).wait(second).heal()
			}
			s.change(low).emit(farm, node.Limited{Level: 1}).commit(2, 2).grant(head, 2).grant(tail, 2).wait(slowFor)
		}
	}
	const says = "has not been on the right one"
	tell(t, []tale{
		{name: "four drop-outs", play: stays(tail, 4, 50*second), breaks: "Convergence", says: says},
		{name: "five", play: stays(tail, 5, 50*second)},
		{name: "a site's", play: stays(farm, 5, 50*second)},
		{name: "its rest is over", play: stays(tail, 5, 80*second), breaks: "Convergence", says: says},
		{name: "a drop-out within a rest makes it no longer", play: stays(tail, 6, 80*second), breaks: "Convergence", says: says},
		{name: "a backup's rest keeps no primary up", play: stays(head, 5, 50*second), breaks: "Convergence", says: "tail [r0.1] is on group 2"},
	})
}
