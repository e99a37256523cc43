// Package verdict keeps the score of an audit: how often each check was made, and how often it failed.
package verdict

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
)

const examplesKept = 3

// Score is one check's.
type Score struct {
	Made, Failed int
	Examples     []string
}

// Sheet holds scores and figures by name. The zero value is ready, for any goroutine.
type Sheet struct {
	mu      sync.Mutex
	scores  map[string]*Score
	samples map[string][]float64
}

// Check scores one trial of a check, and keeps the description if it failed.
func (s *Sheet) Check(name string, held bool, format string, args ...any) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scores[name] == nil {
		if s.scores == nil {
			s.scores = map[string]*Score{}
		}
		s.scores[name] = new(Score)
	}
	score := s.scores[name]
	if score.Made++; !held {
		if score.Failed++; score.Failed <= examplesKept {
			score.Examples = append(score.Examples, fmt.Sprintf(format, args...))
		}
	}
	return held
}

// Note adds a sample to a figure, which is shown and not judged.
func (s *Sheet) Note(name string, value float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.samples == nil {
		s.samples = map[string][]float64{}
	}
	s.samples[name] = append(s.samples[name], value)
}

// Score returns a check's score, once all trials are over.
func (s *Sheet) Score(name string) Score {
	if score := s.scores[name]; score != nil {
		return *score
	}
	return Score{}
}

// Samples returns a figure's samples in ascending order, once all are in.
func (s *Sheet) Samples(name string) []float64 {
	slices.Sort(s.samples[name])
	return s.samples[name]
}

// Names lists the checks that were made.
func (s *Sheet) Names() []string { return slices.Sorted(maps.Keys(s.scores)) }

// Failed names the checks that failed.
func (s *Sheet) Failed() []string {
	return slices.DeleteFunc(s.Names(), func(name string) bool { return s.scores[name].Failed == 0 })
}

// Print writes the scores, the figures and the first failures.
func (s *Sheet) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "  check\tmade\tfailed")
	for _, name := range s.Names() {
		fmt.Fprintf(table, "  %s\t%d\t%d\n", name, s.scores[name].Made, s.scores[name].Failed)
	}
	fmt.Fprintln(table, "\n  figure\tsamples\tleast\tmean\tp99\tmost")
	for _, name := range slices.Sorted(maps.Keys(s.samples)) {
		all, sum := s.Samples(name), 0.0
		for _, value := range all {
			sum += value
		}
		n := len(all)
		fmt.Fprintf(table, "  %s\t%d\t%.4g\t%.4g\t%.4g\t%.4g\n", name, n, all[0], sum/float64(n), all[n*99/100], all[n-1])
	}
	_ = table.Flush()
	for _, name := range s.Failed() {
		for _, example := range s.scores[name].Examples {
			fmt.Fprintf(out, "  FAILED %s: %s\n", name, example)
		}
	}
}
