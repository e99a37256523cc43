package commands

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
)

func TestAnOrderWithARelativeTimeSaysHowToRepeatIt(t *testing.T) {
	flags := modeFlags{id: "fire-day", until: "+90m", given: func(flag string) bool { return flag == "id" || flag == "until" }}
	call, err := flags.call([]string{"fast-trip", "F1"})
	require.NoError(t, err)
	flags.until = *call.body.(api.Order).Until
	require.ErrorContains(t, call.toRepeat, "--until "+flags.until)
	again, err := flags.call([]string{"fast-trip", "F1"})
	require.NoError(t, err)
	require.Equal(t, call.body, again.body)
	require.NoError(t, again.toRepeat)
}
