package dnp3

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// byClass reads a counter from an outstation that takes no range, and whose class 0 is as given.
func byClass(t *testing.T, body string) ([]int64, error) {
	return answering(t, "", "", body, "").Read(group)
}

func TestClassZeroIsReadBesideOtherKindsOfPoint(t *testing.T) {
	for name, other := range map[string]string{
		"a binary input":                   "\x01\x02\x00\x00\x00\x81",
		"five packed double-bit inputs":    "\x03\x01\x00\x00\x04\x55\x01",
		"a double-bit input":               "\x03\x02\x00\x00\x00\x81",
		"a frozen counter":                 "\x15\x01\x00\x00\x00\x01\x07\x00\x00\x00",
		"two frozen counters with indexes": "\x15\x0a\x17\x02\x03\x07\x00\x09\x07\x00",
		"a frozen analog with its time":    "\x1f\x03\x00\x00\x00" + strings.Repeat("\x01", 11),
		"a deadband":                       "\x22\x01\x00\x00\x00\x05\x00",
		"a floating-point output":          "\x28\x03\x00\x00\x00\x01\x00\x00\x80\x3f",
		"the time":                         "\x32\x01\x07\x01" + strings.Repeat("\x01", 6),
		"two strings":                      "\x6e\x03\x00\x00\x01abcdef",
	} {
		t.Run(name, func(t *testing.T) {
			values, err := byClass(t, other+flaggedFour+other)
			require.NoError(t, err)
			require.Equal(t, []int64{4}, values)
		})
	}
}

func TestAnObjectOfUnknownSizeHidesOnlyWhatFollowsIt(t *testing.T) {
	const unknown = "\xc8\x01\x00\x00\x00"
	values, err := byClass(t, flaggedFour+unknown+"\x14\x02\x00\x00\x00\x01\x09\x00")
	require.NoError(t, err)
	require.Equal(t, []int64{4}, values)
	_, err = byClass(t, unknown+flaggedFour)
	require.ErrorContains(t, err, "group 200, variation 1")
	_, err = byClass(t, flaggedFour+"\x15\x01\x00\x00\x00\x01")
	require.ErrorContains(t, err, "cut short")
}

// The same two bits are a binary's chatter, and an analog's faults of range and reference.
func TestOnlyACounterMayHaveRolledOverOrBeenReset(t *testing.T) {
	for _, flags := range []string{"\x21", "\x41", "\x61"} {
		values, err := answering(t, "\x14\x02\x00\x00\x00"+flags+"\x04\x00").Read(group)
		require.NoError(t, err)
		require.Equal(t, []int64{4}, values)
		_, err = answering(t, "\x1e\x02\x00\x00\x00"+flags+"\x04\x00").Read(Point{Analog, 0})
		require.ErrorContains(t, err, "has flags")
	}
	_, err := answering(t, "\x14\x02\x00\x00\x00\x24\x04\x00").Read(group)
	require.ErrorContains(t, err, "has flags")
}
