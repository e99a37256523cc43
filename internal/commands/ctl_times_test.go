package commands

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A time with no offset needs `--time-zone` or `TZ`, since the machine's own zone is never assumed. It is refused if summer
// time skips or repeats it. A time with no date is refused once it has passed.
func TestATimeIsNeverGuessed(t *testing.T) {
	now := time.Date(2030, 5, 2, 1, 0, 0, 0, time.UTC) // 18:00 on the day before in California
	const west = "America/Los_Angeles"
	for _, c := range []struct{ text, zone, want string }{
		{"2030-05-02T06:00:00-07:00", "", "2030-05-02T13:00:00Z"},
		{"2030-05-02 06:00-0700", "Asia/Tokyo", "2030-05-02T13:00:00Z"},
		{"2030-05-02t06:00z", west, "2030-05-02T06:00:00Z"},
		{"+90m", "", "2030-05-02T02:30:00Z"},
		{"20:00", west, "2030-05-02T03:00:00Z"},
		{"2030-12-02 06:00", west, "2030-12-02T14:00:00Z"},
		{"2030-11-03 06:00", west, "2030-11-03T14:00:00Z"},
		{"20:00", "", "has no time zone"},
		{"2030-05-02T06:00:00", "", "has no time zone"},
		{"06:00", west, "could mean today or tomorrow; give its date, as in 2030-05-02T06:00"},
		{"2030-11-03 01:30", west, "skip or repeat"},
		{"2030-03-10 02:30", west, "skip or repeat"},
		{"20:00", "Pacific", "is not a time zone"},
		{"05/02/2030 06:00", west, "is not a time such as"},
		{"", west, "is not a time such as"},
	} {
		at, err := userClock{now, c.zone}.read(c.text)
		if err != nil {
			require.ErrorContains(t, err, c.want, c.text)
		} else {
			require.Equal(t, c.want, at.UTC().Format(time.RFC3339), c.text)
		}
	}
}
