package importer

import (
	"errors"
	"fmt"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

// withFurtherObstacles adds to an import's errors those that it would meet next, once their causes were left out.
//
// One run lists every obstacle, up to 200, each with its place and the `--leave-out` that passes it. That flag takes a list, in which
// `*` stands for any text. What it names goes into `left_out`, and so does whatever no source then reaches. A source cannot be left
// out, nor can data that other elements use, such as a line code.
//
//reference:import Errors and notes
func withFurtherObstacles(err error, paths []string, options Options) error {
	const mostRounds = 10
	var problems files.Problems
	var items omit.List
	given, listed := options.LeaveOut, map[string]bool{}
	options.Planner, options.Earlier = nil, nil
	for round := 1; err != nil; round++ {
		for line := range strings.SplitSeq(err.Error(), "\n") {
			if !listed[line] {
				problems.Add(errors.New(line))
			}
			listed[line] = true
		}
		more := items.With(omit.Offered(err)...)
		isLast := len(more) == len(items) || problems.Full() || round == mostRounds
		if round == 1 && isLast {
			return err
		}
		if items = more; isLast {
			break
		}
		options.LeaveOut = given.With(items...)
		_, err = equipped(paths, options)
	}
	if err != nil || len(items) < 2 {
		return problems.Err()
	}
	return fmt.Errorf("%w\nto go on without all of these, give %s", problems.Err(), items)
}
