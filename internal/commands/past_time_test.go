package commands

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPastTimeIsADateATimeOrSoLongAgo(t *testing.T) {
	clock := userClock{time.Date(2030, 5, 2, 12, 0, 0, 0, time.UTC), "America/Los_Angeles"}
	for given, want := range map[string]string{
		"2030-05-01": "2030-05-01T07:00:00Z", "2030-05-01 06:00": "2030-05-01T13:00:00Z", "2030-05-01T06:00:00.25+02:00": "2030-05-01T04:00:00.25Z", "-90m": "2030-05-02T10:30:00Z",
	} {
		at, err := clock.readPast(given)
		require.NoError(t, err)
		require.Equal(t, want, at.UTC().Format(time.RFC3339Nano))
	}
	for _, given := range []string{"", "06:00", "2030-02-31", "May", "24h"} {
		_, err := clock.readPast(given)
		require.ErrorContains(t, err, "is not a time", given)
	}
	_, err := userClock{}.readPast("2030-05-01")
	require.ErrorContains(t, err, "has no time zone")
}
