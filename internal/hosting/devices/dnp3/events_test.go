package dnp3

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// followed is a Follower that writes down what it is told.
type followed struct{ told string }

func (f *followed) Changed(index int, value int64) { f.told += fmt.Sprintf("%d=%d ", index, value) }
func (f *followed) Missed()                        { f.told += "missed " }

func TestWhichEventsMatterToAMaster(t *testing.T) {
	group, pickup := Point{Counter, 0}, Point{Binary, 3}
	const when = "\x01\x02\x03\x04\x05\x06"
	amps := "\x20\x07\x28\x01\x00\x03\x00" + "\x01\x00\x00\x80\x3f" + when
	for name, c := range map[string]struct {
		indications uint16
		body        string
		matters     bool
		told        string
	}{
		"a current":                   {0, amps, false, ""},
		"another binary":              {0, "\x02\x01\x17\x01\x02\x81", false, ""},
		"a pickup, in relative time":  {0, "\x33\x01\x07\x01" + when + "\x02\x03\x17\x02\x02\x81\x00\x00\x03\x81\x05\x00", true, "1=1 "},
		"the group, after a current":  {0, amps + "\x16\x05\x28\x01\x00\x00\x00\x01\x02\x00\x00\x00" + when, true, "0=2 "},
		"a maker's own object":        {0, "\xc8\x01\x17\x01\x00\x00", true, "missed "},
		"an event that is cut short":  {0, amps[:10], true, "missed "},
		"a current after an overflow": {eventsOverflow, amps, true, "missed "},
		"a restart":                   {restarted, "", true, "missed "},
		"a pickup that is offline":    {0, "\x02\x01\x17\x01\x03\x84", true, "missed "},
		"there and back, in 16 bits":  {0, "\x16\x02\x17\x02\x00\x01\x01\x00\x00\x01\x02\x00", true, "0=1 0=2 "},
		"a difference of the group":   {0, "\x16\x04\x17\x01\x00\x01\x01\x00", true, "missed "},
	} {
		var f followed
		m := &Master{options: Options{Watched: []Point{group, pickup}, Follower: &f}}
		require.Equal(t, c.matters, m.follow(c.indications, []byte(c.body)), name)
		require.Equal(t, c.told, f.told, name)
	}
}
