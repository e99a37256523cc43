package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClosedBypassRoundAWorkingRegulatorIsNamed(t *testing.T) {
	const model = hamlet + `new transformer.reg buses=[b c] kvs=[12.47 12.47] kvas=[7500 7500] xhl=0.04
new regcontrol.reg transformer=reg winding=2 vreg=125 band=2 ptratio=60
new line.lead bus1=b bus2=middle switch=y
new line.bypass bus1=middle bus2=c switch=y
new load.village bus1=c kw=1800
`
	_, _, err := Read(save(t, "m.dss", model), Options{})
	require.ErrorContains(t, err, "regulator reg has a closed bypass, lead, bypass")
	read(t, save(t, "m.dss", model), Options{FixedTaps: true})
	read(t, save(t, "m.dss", model+"open line.bypass 1"), Options{})
}
