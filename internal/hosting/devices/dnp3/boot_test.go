package dnp3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARefusalDuringABootCostsNoFlags(t *testing.T) {
	const plain, lost = "\x14\x06\x00\x00\x00\x04\x00", "\x14\x02\x00\x00\x00\x04\x04\x00"
	m, _ := open(t, connect(t, scripted([]string{"\xc2\x81\x00\x02"}, []string{"\xc3\x81\x00\x00" + plain}, []string{"\xc4\x81\x00\x00" + lost})), false)
	_, err := m.Read(group)
	require.ErrorContains(t, err, "has flags")
}

func TestAnAnalogKeepsItsSign(t *testing.T) {
	for _, value := range []string{"\x1e\x04\x00\x00\x00\x0d\x9e", "\x1e\x01\x00\x00\x00\x01\x0d\x9e\xff\xff"} {
		m, _ := open(t, connect(t, scripted([]string{"\xc2\x81\x00\x00" + value})), false)
		values, err := m.Read(Point{Analog, 0})
		require.NoError(t, err)
		require.Equal(t, []int64{-25075}, values)
	}
}
