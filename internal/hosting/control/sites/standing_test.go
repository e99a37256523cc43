package sites

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStatusThatIsNotKnownIsNull(t *testing.T) {
	for want, standing := range map[string]Standing{
		`"connected":null,"output":null`: {},
		`"connected":false,"output":0`:   {Known: true},
		`"connected":true,"output":1`:    {Driven: true, Connected: true, Output: 1},
	} {
		text, err := json.Marshal(standing)
		require.NoError(t, err)
		require.Contains(t, string(text), want)
	}
}
