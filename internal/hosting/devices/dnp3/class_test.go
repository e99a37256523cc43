package dnp3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An outstation that refuses to be read by range is asked for class 0.
//
//reference:devices Readings
func TestAnOutstationThatTakesNoRangeIsReadByClass(t *testing.T) {
	const all = "\x01\x02\x00\x00\x00\x01" + "\x14\x02\x00\x00\x00\x01\x04\x00"
	m, _ := open(t, connect(t, scripted(
		[]string{"\xc2\x81\x00\x04"}, []string{"\xc3\x81\x00\x04"}, []string{"\xc4\x81\x00\x00" + all},
		[]string{"\xc5\x81\x00\x04"}, []string{"\xc6\x81\x00\x04"}, []string{"\xc7\x81\x00\x00" + all},
		[]string{"\xc8\x81\x00\x00\x14\x02\x00\x00\x00\x04\x04\x00"},
	)), false)
	values, err := m.Read(group)
	require.NoError(t, err)
	require.Equal(t, []int64{4}, values)
	_, err = m.Read(group)
	require.ErrorContains(t, err, "has flags", "it was only booting, so flags must be asked for again")
}
