package bugtest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMarkedFailureIsExpected(t *testing.T) {
	Open(t, "the sum is wrong")
	t.Fatal("the sum is wrong")
}

func TestAMarkFailsOnceItsBugIsGone(t *testing.T) {
	require.ErrorContains(t, shows("TestAMarkFailsOnAnotherFailure", "anything"), "the bug is gone")
}

func TestAMarkFailsOnAnotherFailure(t *testing.T) {
	require.ErrorContains(t, shows("TestAMarkedFailureIsExpected", "the product is wrong"), "the sum is wrong")
}
