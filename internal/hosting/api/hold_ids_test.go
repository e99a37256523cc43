package api_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

func TestOneCrewsReleaseEndsNoHoldOfAnother(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		for _, words := range []string{"", "&by=Ada&reason=work"} {
			for _, thing := range []string{c.zone, c.relay, c.site} {
				path := thing + "/hold" + longWait + words
				first, second := decoded[control.Holding](c, "PUT", path, ""), decoded[control.Holding](c, "PUT", path, "")
				require.Equal(t, control.WhichHold, c.call("DELETE", path, "").code)
				require.Equal(t, []control.Hold{*second.Hold}, decoded[control.Holding](c, "DELETE", path+"&id="+first.Hold.ID, "").Holds)
				c.must("DELETE", path, "")
			}
		}
	})
}

// A hold that times out gives the id to repeat it with. A repeat does not place it again, even after its release, until the
// zone has had 32 further orders.
//
//reference:requests The sequence of orders
func TestAHoldThatTimesOutGivesTheIDToRepeatItWith(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		var thaws []func()
		for _, id := range c.agents() {
			thaws = append(thaws, c.freeze(id))
		}
		var failure api.Failure
		require.NoError(t, json.Unmarshal(c.call("PUT", c.zone+"/hold?wait=100ms", "").body, &failure))
		for _, thaw := range thaws {
			thaw()
		}
		require.Len(t, failure.Error.Holds, 1)
		id := failure.Error.Holds[0].ID
		require.Contains(t, failure.Error.Message, id)
		require.Len(t, decoded[control.Holding](c, "PUT", c.zone+"/hold"+longWait+"&id="+id, "").Holds, 1)
	})
}
