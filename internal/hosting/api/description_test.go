package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestTheDescriptionHasExactlyTheRoutes(t *testing.T) {
	require.ElementsMatch(t, api.Routes(), rig.Routes())

	var codes []reply.Code
	for _, code := range rig.List(rig.At(rig.Description(), "components", "schemas", "Failure", "properties", "error", "properties", "code")["enum"]) {
		codes = append(codes, reply.Code(code.(string)))
	}
	require.ElementsMatch(t, api.Codes(), codes)
}
