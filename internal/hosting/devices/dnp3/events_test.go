package dnp3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhichEventsMatterToAMaster(t *testing.T) {
	group, pickup := Point{Counter, 0}, Point{Binary, 3}
	const when = "\x01\x02\x03\x04\x05\x06"
	amps := "\x20\x07\x28\x01\x00\x03\x00" + "\x01\x00\x00\x80\x3f" + when
	for name, c := range map[string]struct {
		indications      uint16
		body             string
		matters, stirred bool
	}{
		"a current":                   {0, amps, false, false},
		"another binary":              {0, "\x02\x01\x17\x01\x02\x81", false, false},
		"a pickup, in relative time":  {0, "\x33\x01\x07\x01" + when + "\x02\x03\x17\x02\x02\x81\x00\x00\x03\x81\x05\x00", true, false},
		"the group, after a current":  {0, amps + "\x16\x05\x28\x01\x00\x00\x00\x01\x02\x00\x00\x00" + when, true, true},
		"a maker's own object":        {0, "\xc8\x01\x17\x01\x00\x00", true, true},
		"an event that is cut short":  {0, amps[:10], true, true},
		"a current after an overflow": {eventsOverflow, amps, true, true},
		"a restart":                   {restarted, "", true, true},
	} {
		m := &Master{options: Options{Watched: []Point{group, pickup}, Traced: []Point{group}}}
		require.Equal(t, c.matters, m.follow(c.indications, []byte(c.body)), name)
		require.Equal(t, c.stirred, m.Stirred(), name)
		require.False(t, m.Stirred(), name)
	}
}
