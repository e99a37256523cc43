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

// PrintProof says what was proven, which transfers were refused, and what is left out.
func (s *Summary) PrintProof(w io.Writer) {
	fmt.Fprintf(w, "Proven: %s on %s (%d with no leased group), in %s with %s.\n",
		words.Count(s.Groups, "normal group"), words.Count(s.Relays, "relay"), s.PinnedRelays, words.Count(s.Feeders, "feeder"), words.Count(s.Sites, "site"))
	fmt.Fprintf(w, "Pairs: %d, of which %d switch in order. Transfers: %d, of which %d are refused.\n",
		s.Pairs, s.OrderedPairs, s.Transfers, len(s.Refused))
	var reasons []string
	names := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(s.Refused)) {
		if reason := s.Refused[name]; names[reason] == nil {
			reasons = append(reasons, reason)
		}
		names[s.Refused[name]] = append(names[s.Refused[name]], name)
	}
	for _, reason := range reasons {
		const shown = 4
		fmt.Fprintf(w, "  %s: %s\n", words.List(names[reason], shown), reason)
	}
	if s.WriteBoundS > 0 {
		fmt.Fprintf(w, "Leases are timed for writes that take effect within W = %g ms.\n", 1e3*s.WriteBoundS)
	}
	s.Coverage.Print(w, &s.limits)
	s.printTimes(w)
}

// Rows sets the adaptive figures beside those of the defaults. The first row holds the headings.
func (s *Summary) Rows() [][]string {
	row := func(what string, figure Both, scale float64, places int) []string {
		return []string{what, fmt.Sprintf("%.*f", places, figure.Fixed*scale), fmt.Sprintf("%.*f", places, figure.Adaptive*scale)}
	}
	return [][]string{
		{"", "Default", "Adaptive"},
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

// Verdict gives the gain, and what a fixed setting would give up to be faster.
func (s *Summary) Verdict() string {
	const price = "gives up the reach of backups, conductors' damage curves, the time to change group, headroom, and the tripping of every relay under a transfer."
	saved := fmt.Sprintf("The leased groups save %.1f%% of the defaults' mean operate time.", 100*s.Gain)
	if s.PinnedRelays == s.Relays {
		saved = "No group is leased, so the two columns are the same."
	}
	if s.SelectiveS == 0 && s.compares {
		return saved + " The plan is not compared with the best fixed setting, since that was not found for every feeder. It is not sought where a fuse has a band."
	}
	if s.SelectiveS == 0 {
		return saved + " The best fixed setting, which plan --compare finds, may be faster, since it " + price
	}
	return fmt.Sprintf("%s The plan takes %.0f ms, and the best fixed setting that cuts off the same customers takes %.0f ms. That setting %s",
		saved, 1e3*s.OperateS.Adaptive, 1e3*s.SelectiveS, price)
}

// Print writes the summary for a terminal.
func (s *Summary) Print(w io.Writer) {
	s.PrintProof(w)
	fmt.Fprintln(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range s.Rows() {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush()
	fmt.Fprintf(w, "\n%s\n", s.Verdict())
}
