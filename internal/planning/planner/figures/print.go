package figures

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/epochrelay/epochrelay/internal/files/words"
)

// Print says what was proven, and which transfers were refused.
func (c *Counts) Print(w io.Writer) {
	fmt.Fprintf(w, "Proven: %s on %s (%d have only their default), in %s with %s.\n",
		words.Count(c.Groups, "group"), words.Count(c.Relays, "relay"), c.PinnedRelays, words.Count(c.Feeders, "feeder"), words.Count(c.Sites, "site"))
	fmt.Fprintf(w, "Pairs: %d, of which %d switch in order. Transfers: %d, of which %d are refused.\n",
		c.Pairs, c.OrderedPairs, c.Transfers, len(c.Refused))
	for _, name := range slices.Sorted(maps.Keys(c.Refused)) {
		fmt.Fprintf(w, "  %s: %s\n", name, c.Refused[name])
	}
}

// Rows sets the adaptive figures beside the fixed ones. The first row holds the headings.
func (s *Summary) Rows() [][]string {
	row := func(what string, figure Both, scale float64, places int) []string {
		return []string{what, fmt.Sprintf("%.*f", places, figure.Fixed*scale), fmt.Sprintf("%.*f", places, figure.Adaptive*scale)}
	}
	return [][]string{
		{"", "Fixed", "Adaptive"},
		row("Mean operate time over a day, ms", s.OperateS, 1e3, 0),
		row("Bound on that for any characteristic, ms", s.BoundS, 1e3, 0),
		row("Highest ground fault resistance seen, median, ohm", s.GroundOhm.Median, 1, 1),
		row("Highest ground fault resistance seen, least, ohm", s.GroundOhm.Least, 1, 1),
		row("Highest phase fault resistance seen, median, ohm", s.PhaseOhm.Median, 1, 1),
		row("Highest phase fault resistance seen, least, ohm", s.PhaseOhm.Least, 1, 1),
		row("Worst delay from blinding, ms", s.WorstBlindingS, 1e3, 0),
		row(fmt.Sprintf("Sympathetic pickups in %d checks", s.Sympathy.Checked), s.Sympathy.Pickups, 1, 0),
	}
}

// Verdict gives the gain in a sentence.
func (s *Summary) Verdict() string {
	return fmt.Sprintf("The groups save %.1f%% of the fixed setting's mean operate time.", 100*s.Gain)
}

// Print writes the summary for a terminal.
func (s *Summary) Print(w io.Writer) {
	s.Counts.Print(w)
	fmt.Fprintln(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range s.Rows() {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush()
	fmt.Fprintf(w, "\n%s\n", s.Verdict())
}
