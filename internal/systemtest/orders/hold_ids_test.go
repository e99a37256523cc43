package orders_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestOneCrewsReleaseEndsNoHoldOfAnother(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		for _, words := range []string{"", "&by=Ada&reason=work"} {
			for _, thing := range []string{c.Zone, c.Relay, c.Site} {
				path := thing + "/hold" + rig.LongWait + words
				first, second := rig.Decoded[control.Holding](c, "PUT", path, ""), rig.Decoded[control.Holding](c, "PUT", path, "")
				require.Equal(t, reply.WhichHold, c.Call("DELETE", path, "").Code)
				require.Equal(t, []reply.Hold{*second.Hold}, rig.Decoded[control.Holding](c, "DELETE", path+"&id="+first.Hold.ID, "").Holds)
				c.Must("DELETE", path, "")
			}
		}
	})
}

// A hold that times out gives the id to repeat it with. A repeat does not place it again, even after its release, until the
// zone has had 32 further orders.
func TestAHoldThatTimesOutGivesTheIDToRepeatItWith(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		var thaws []func()
		for _, id := range c.Agents() {
			thaws = append(thaws, c.Freeze(id))
		}
		var failure api.Failure
		require.NoError(t, json.Unmarshal(c.Call("PUT", c.Zone+"/hold?wait=100ms", "").Body, &failure))
		for _, thaw := range thaws {
			thaw()
		}
		require.Len(t, failure.Error.Holds, 1)
		id := failure.Error.Holds[0].ID
		require.Contains(t, failure.Error.Message, id)
		require.Len(t, rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold"+rig.LongWait+"&id="+id, "").Holds, 1)
	})
}
