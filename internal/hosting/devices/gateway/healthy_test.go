package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// booting is a relay whose points all read 0 until it is asked for the last of a reading.
type booting struct {
	session[string]
	inputs int
}

func (b booting) read() ([]int64, error) { return append(make([]int64, b.inputs-1), 1), nil }

func TestAGroupThatWasReadDuringABootIsNotBelieved(t *testing.T) {
	d := Device{Select: "select", Active: "group", ZeroBased: true, Healthy: "ready"}
	open, err := opener(d, func(text string, _ use) (string, error) { return text, nil }, func(_ connection, w *wiring[string], _ func(error)) (session[string], error) {
		return booting{inputs: len(w.points)}, nil
	})
	require.NoError(t, err)
	port, err := open(connection{}, nil)
	require.NoError(t, err)
	_, err = port.read()
	require.ErrorContains(t, err, "healthy")
}
