package survey_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/importer"
	"github.com/epochrelay/epochrelay/internal/physics/survey"
)

func BenchmarkIEEE8500(b *testing.B) {
	const master = "../../../../shared/data/opendss/8500-Node/Master.dss"
	if _, err := os.Stat(master); err != nil {
		b.Skip("the public feeders are not beside the repository")
	}
	g, _, err := importer.Read(master, importer.Options{})
	require.NoError(b, err)
	b.Run("import", func(b *testing.B) {
		for b.Loop() {
			_, _, err := importer.Read(master, importer.Options{})
			require.NoError(b, err)
		}
	})
	b.Run("order, factor and sweep", func(b *testing.B) {
		for b.Loop() {
			s, err := survey.New(g, survey.Request{Type: fault.AllPhase, Load: 1, SourcePU: 1})
			require.NoError(b, err)
			table, err := s.Table("buses")
			require.NoError(b, err)
			rows := 0
			table.Write(func(...any) { rows++ })
			require.Len(b, g.Buses, rows)
		}
	})
}
