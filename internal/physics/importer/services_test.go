package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

func TestAServiceTransformersFuseIsItsLink(t *testing.T) {
	const model = stiff + `new line.a s a
		new line.cutout a t switch=y
		new transformer.t buses=[t low] kvs=[12.47 0.48] kvas=[500 500] xhl=5
		new load.l bus1=low kv=0.48 kw=100
		`
	for _, place := range []string{"line.cutout", "transformer.t"} {
		g, _ := read(t, save(t, "m.dss", model+"new fuse.f "+place+" ratedcurrent=40"), Options{})
		require.Equal(t, protection.Link("40T"), g.Transformers[0].Link)
		require.NotContains(t, relaysByName(g), "f")
	}
	g, _ := read(t, save(t, "m.dss", model+"new load.more bus1=t kw=50\nnew fuse.f line.cutout ratedcurrent=40"), Options{})
	require.Contains(t, relaysByName(g), "f", "it carries another load too")
}
