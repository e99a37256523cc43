package dnp3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const flaggedFour, plainFour, lostFour = "\x14\x02\x00\x00\x00\x01\x04\x00", "\x14\x06\x00\x00\x00\x04\x00", "\x14\x02\x00\x00\x00\x04\x04\x00"

// answering gives each read the next body, or a refusal for an empty one.
func answering(t *testing.T, bodies ...string) *Master {
	var script [][]string
	for i, body := range bodies {
		header := []byte{0xc2 + byte(i), 0x81, 0, 0}
		if body == "" {
			header[3] = 4
		}
		script = append(script, []string{string(header) + body})
	}
	m, _ := open(t, connect(t, scripted(script...)), false)
	m.options.Unflagged = true
	return m
}

// An outstation that refuses to be read by range is asked for class 0. One that gives no flags is asked for them between readings,
// ever less often, until that takes a thousandth of the time. But for 5 minutes after its restart or its first refusal, it is asked after every reading, which then takes twice as long.
func TestAnOutstationThatTakesNoRangeIsReadByClass(t *testing.T) {
	m := answering(t, "", "", flaggedFour, "", flaggedFour)
	for range 2 {
		values, err := m.Read(group)
		require.NoError(t, err)
		require.Equal(t, []int64{4}, values)
	}
}

func TestFlagsAreAskedForAgainAfterALongBoot(t *testing.T) {
	for _, boot := range [][]string{{"", plainFour, "", plainFour}, {"", "", plainFour, "", plainFour}} {
		m := answering(t, append(boot, lostFour)...)
		_, err := m.Read(group)
		require.NoError(t, err)
		_, err = m.fetchBest([]Point{group})
		require.NoError(t, err)
		require.Equal(t, withFlags, m.takes)
	}
}
