package figures

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// Print says what was proven, and which transfers were refused.
func (c *Counts) Print(w io.Writer) {
	fmt.Fprintf(w, "Proven: %d groups on %d relays (%d have only their default), in %d feeders with %d sites.\n",
		c.Groups, c.Relays, c.PinnedRelays, c.Feeders, c.Sites)
	fmt.Fprintf(w, "Pairs: %d, of which %d switch in order. Transfers: %d, of which %d are refused.\n",
		c.Pairs, c.OrderedPairs, c.Transfers, len(c.Refused))
	for _, name := range slices.Sorted(maps.Keys(c.Refused)) {
		fmt.Fprintf(w, "  %s: %s\n", name, c.Refused[name])
	}
}

// Print writes the summary as a short table.
func (s *Summary) Print(w io.Writer) {
	s.Counts.Print(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(what string, figure Both, scale float64, places int) {
		fmt.Fprintf(table, "%s\t%.*f\t%.*f\n", what, places, figure.Fixed*scale, places, figure.Adaptive*scale)
	}
	fmt.Fprintln(table, "\n\tfixed\tadaptive")
	row("Mean operate time over a day, ms", s.OperateS, 1e3, 0)
	row("  least for any characteristic, ms", s.BoundS, 1e3, 0)
	row("Ground fault seen by every relay, ohm", s.GroundOhm.Least, 1, 1)
	row("Phase fault seen by every relay, ohm", s.PhaseOhm.Least, 1, 1)
	row("Worst delay from blinding, ms", s.WorstBlindingS, 1e3, 0)
	row(fmt.Sprintf("Sympathetic pickups in %d checks", s.Sympathy.Checked), s.Sympathy.Pickups, 1, 0)
	_ = table.Flush()
	fmt.Fprintf(w, "\nThe groups save %.1f%% of the fixed setting's operate time.\n", 100*s.Gain)
}
