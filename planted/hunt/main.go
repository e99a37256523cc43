// Command hunt looks for a scenario that breaks a given verdict. The tests in planted build it once for each bug,
// since it builds several times faster than the whole program.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"

	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/search"
)

// searchGCPercent trades memory for time, as the program's own search does.
const searchGCPercent = 800

var (
	breaks    = flag.String("breaks", "", "a pattern of the verdicts of which one must break; Run is that of a crash")
	first     = flag.Uint64("seed", 0, "the search's first seed")
	seeds     = flag.Uint64("seeds", 1, "how many seeds to try")
	given     = flag.Bool("given", false, "try the scenario on standard input, from its own seed on, in place of the search's")
	operation = flag.String("operation", "", "a procedure to carry out in each of the search's scenarios")
	shrink    = flag.Bool("shrink", false, "shrink what is found")
)

// errNotFound is the only error for which the status is 1.
var errNotFound = errors.New("no seed breaks it")

func main() {
	flag.Parse()
	debug.SetGCPercent(searchGCPercent)
	if err := hunt(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		if errors.Is(err, errNotFound) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

// hunt prints the first scenario that fails, under a comment that says how.
func hunt(ctx context.Context) error {
	s, pattern := &search.Search{Procedure: scenario.Procedure(*operation)}, regexp.MustCompile(`(?m)^(`+*breaks+`) broken.*`)
	breach := func(text string) string {
		r, err := s.Try(ctx, text)
		if err != nil {
			return pattern.FindString("Run broken: " + err.Error())
		}
		return pattern.FindString(fmt.Sprint(r.Broken()))
	}
	drawn, err := scenarios(s)
	if err != nil {
		return err
	}
	sweep := search.Sweep{First: *first, Count: *seeds, MostFailures: 1, Play: func(_ context.Context, number uint64) (*report.Report, error) {
		if what := breach(drawn(number)); what != "" {
			return nil, errors.New(what)
		}
		return nil, nil
	}}
	tally, err := sweep.Run(ctx)
	if err != nil || len(tally.Failures) == 0 {
		return cmp.Or(err, errNotFound)
	}
	found := tally.Failures[0].Seed
	text := drawn(found)
	if *shrink {
		text, err = search.Shrink(text, func(text string) bool { return breach(text) != "" })
	}
	fmt.Fprintln(os.Stderr, "try", found-*first+1, "breaks it")
	fmt.Printf("# %s\n%s", breach(text), text)
	return err
}

// scenarios returns those to try, by number.
func scenarios(s *search.Search) (func(uint64) string, error) {
	if !*given {
		return s.Scenario, nil
	}
	text, err := io.ReadAll(os.Stdin)
	if err != nil {
		return nil, err
	}
	return reseeded(string(text))
}

// reseeded returns a scenario under each seed from its own on. Only the first seed in the text is the scenario's: its grid has one too.
func reseeded(text string) (func(uint64) string, error) {
	at := regexp.MustCompile(`(?m)^seed = (\d+)$`).FindStringSubmatchIndex(text)
	if at == nil {
		return nil, errors.New("the scenario has no seed")
	}
	from, to := at[2], at[3]
	own, err := strconv.ParseUint(text[from:to], 10, 64)
	return func(number uint64) string { return text[:from] + fmt.Sprint(own+number) + text[to:] }, err
}
