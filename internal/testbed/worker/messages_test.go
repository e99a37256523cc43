package worker

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/epochrelay/epochrelay/internal/files/seedtest"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// The values are drawn by reflection, so a field that is added to a command or a reading fails this until it is laid out.
func TestCommandsAndRepliesArriveAsTheyWereSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		news := News{Node: 1, Sent: -1, Command: new(rapid.Make[world.Command]().Draw(t, "command"))}
		var heard News
		require.NoError(t, codec.DecodeMessage(codec.AppendMessage(nil, &news), &heard))
		require.Equal(t, news, heard)

		order := Order{Node: 1, Sent: 2, Reply: &world.Reply{
			Outcome: rapid.Make[device.Outcome]().Draw(t, "outcome"), Report: rapid.Bool().Draw(t, "report"),
			Relay:  rapid.Make[*device.Reading]().Draw(t, "relay"),
			Site:   rapid.Make[*device.SiteReading]().Draw(t, "site"),
			Switch: rapid.Make[*device.SwitchReading]().Draw(t, "switch"),
		}}
		var got Order
		require.NoError(t, codec.DecodeMessage(codec.AppendMessage(nil, &order), &got))
		require.Equal(t, order, got)
	})
}
