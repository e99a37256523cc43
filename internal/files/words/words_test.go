package words

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyOneIsSingular(t *testing.T) {
	require.Equal(t, []string{"0 buses", "1 feeder", "2 feeders"}, []string{Count(0, "bus"), Count(1, "feeder"), Count(2, "feeder")})
}
