package internal_test

import (
	"fmt"
	"go/types"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mostMethodsAnywhere holds in all of protocol and hosting. The leader's owners have a lower limit.
const mostMethodsAnywhere = 100

// crowded lists a package's types that have more than so many methods. Those of embedded types count, so that no split only hides them.
func crowded(p *types.Package, most int) (all []string) {
	for _, name := range p.Scope().Names() {
		if named, ok := p.Scope().Lookup(name).(*types.TypeName); ok {
			if count := types.NewMethodSet(types.NewPointer(named.Type())).Len(); count > most {
				all = append(all, fmt.Sprintf("%s.%s has %d methods", p.Name(), name, count))
			}
		}
	}
	return all
}

func TestNoTypeOfTheProductHasOverAHundredMethods(t *testing.T) {
	_, packages := load(t, "./commands", func(name string) bool {
		return strings.HasPrefix(name, "protocol/") || strings.HasPrefix(name, "hosting/")
	})
	var paths, offences []string
	for _, p := range packages {
		paths, offences = append(paths, p.Path()), append(offences, crowded(p, mostMethodsAnywhere)...)
	}
	require.Subset(t, paths, []string{prefix + "hosting/control/picture", prefix + "protocol/switchgear"})
	require.Empty(t, offences, "split the state, and give each part its own methods")
}
