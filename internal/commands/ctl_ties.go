package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// tiesAtOnce bounds the positions that are on their way.
const tiesAtOnce = 16

func (o *ctlOptions) tiesCommand() *cobra.Command {
	cmd := o.command("ties [--csv]", "List the hand-operated ties whose positions are waited for", 0, func([]string) (ctlCall, error) {
		return reading("ties", false), nil
	})
	cmd.Flags().Bool("csv", false, "print a table to check, and then to give to ctl positions")
	return cmd
}

// printTies fills each position in as it was last logged.
func printTies(cmd *cobra.Command, answer io.Reader) error {
	var ties sites.Ties
	if err := json.NewDecoder(answer).Decode(&ties); err != nil {
		return err
	}
	table := sheet.NewWriter(cmd.OutOrStdout(), "tie", "position", "feeders")
	for _, tie := range ties.Awaited {
		table.Row(tie.Name, tie.Last, strings.Join(tie.Feeders, " and "))
	}
	if len(ties.Unheard) > 0 {
		cmd.PrintErrf("note: these nodes do not answer, and may be waiting too: %s\n", words.List(ties.Unheard, 20))
	}
	return table.Flush()
}

func (o *ctlOptions) positionsCommand() *cobra.Command {
	var home bool
	cmd := &cobra.Command{
		Use: "positions FILE", Short: "Give the positions of a list of hand-operated ties, after their nodes have restarted", Args: cobra.ExactArgs(1),
		Long: "Give the positions of a list of hand-operated ties, after their nodes have restarted. The file is a CSV table with the columns\n" +
			"tie and position, as ctl ties --csv prints it. A position is home, for the normal one, or away if the tie is closed.\n" +
			"No switchgear moves, and no position that a node knows is changed. Each tie that is refused is named, and stops no other.",
		RunE: func(cmd *cobra.Command, args []string) error {
			positions, err := readPositions(args[0], home)
			if err != nil {
				return err
			}
			client, err := o.client()
			if err != nil {
				return err
			}
			return givePositions(cmd, client, positions)
		},
	}
	cmd.Flags().BoolVar(&home, "home", false, "every tie in the file is in its normal position, so it needs only their names")
	return cmd
}

type tiePosition struct{ name, position string }

// readPositions reads a table with the columns tie and position. If all are at home, it need only list their names.
func readPositions(path string, home bool) (positions []tiePosition, err error) {
	atHome, away := reply.Positions[plan.Home], reply.Positions[plan.Away]
	table, err := sheet.Read(path, "tie", "position")
	if err != nil && home {
		names, err := sheet.ReadList(path, "tie", "transfer")
		for _, name := range names {
			positions = append(positions, tiePosition{name, atHome})
		}
		return positions, err
	}
	if err != nil {
		return nil, err
	}
	listed := map[string]string{}
	err = table.Each(func(row sheet.Row) {
		name, position := row.Name("tie"), strings.ToLower(row.Text("position"))
		row.Text("feeders") // it is there for people
		if position == "" && home {
			position = atHome
		}
		switch before, twice := listed[name]; {
		case position != atHome && home:
			row.Failf("position", "%s is not at home, so give each tie's own position", name)
		case position != atHome && position != away:
			row.Failf("position", "give home, if %s is in its normal position, or away if it is closed. Leave out one whose section is open", name)
		case twice && before != position:
			row.Failf("position", "%s is listed as %s too", name, before)
		case !twice:
			listed[name], positions = position, append(positions, tiePosition{name, position})
		}
	})
	return positions, err
}

func givePositions(cmd *cobra.Command, client *api.Client, positions []tiePosition) error {
	errs, places := make([]error, len(positions)), make(chan struct{}, tiesAtOnce)
	var giving sync.WaitGroup
	// A closed tie is taken only once the others of its feeders are known, so those that are at home go first.
	slices.SortStableFunc(positions, func(a, b tiePosition) int { return strings.Compare(b.position, a.position) })
	for i, tie := range positions {
		if i > 0 && tie.position != positions[i-1].position {
			giving.Wait()
		}
		places <- struct{}{}
		target := ctlCall{method: http.MethodPut, path: []string{"transfers", tie.name, "position"}}.target(cmd)
		giving.Go(func() {
			defer func() { <-places }()
			answer, err := client.Do(cmd.Context(), http.MethodPut, target, api.Position{Position: tie.position})
			if err == nil {
				err = answer.Close()
			}
			errs[i] = err
		})
	}
	giving.Wait()
	given, unconfirmed := []string{}, false
	for i, err := range errs {
		if err == nil {
			given = append(given, positions[i].name)
			continue
		}
		refusal, refused := errors.AsType[*reply.Refusal](err)
		unconfirmed = unconfirmed || !refused || api.StatusOf(refusal.Code) >= http.StatusInternalServerError
		cmd.PrintErrf("%s: %v\n", positions[i].name, err)
	}
	sum := fmt.Sprintf("%d of %s have their positions", len(given), words.Count(len(positions), "tie"))
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	switch err := out.Encode(map[string]any{"given": given, "message": sum}); {
	case err != nil:
		return failed(err)
	case unconfirmed:
		return failed(errors.New("only " + sum + "; repeat the command"))
	case len(given) < len(positions):
		return errors.New("only " + sum)
	}
	return nil
}
