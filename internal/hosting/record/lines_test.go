package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALineKeepsItsFirstEntry(t *testing.T) {
	lines := [][]byte{[]byte(`{"at":"2030-05-01T12:00:00Z","term":1}`), []byte(`{"at":"2030-05-01T12:00:01Z","term":2}`)}
	d, first := new(Decoder), map[int]*Entry{}
	for round := range 2 {
		for i, text := range lines {
			e, err := d.Decode(text)
			require.NoError(t, err)
			require.EqualValues(t, i+1, e.Term)
			if round == 0 {
				first[i] = e
			}
			require.Same(t, first[i], e)
		}
	}
}
