package commands

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

func (o *ctlOptions) historyCommand() *cobra.Command {
	var from, to, zone string
	var csv bool
	var cmd *cobra.Command
	cmd = o.command("history --from TIME [--to TIME] [--csv]", "List each feeder's periods: what was ordered and by whom, what it had, and any doubt", 0, func([]string) (ctlCall, error) {
		call, clock := ctlCall{method: http.MethodGet, path: []string{"history"}, query: url.Values{}}, userClock{time.Now(), zone}
		if csv {
			call.path = []string{"history.csv"}
		}
		if from == "" {
			return call, errors.New("give --from, such as 2030-05-01T00:00-07:00 or -24h")
		}
		for _, end := range [][2]string{{"from", from}, {"to", to}} {
			if end[1] == "now" {
				continue // by the API's clock
			}
			at, err := clock.readPast(end[1])
			if err != nil {
				return call, fmt.Errorf("--%s: %w", end[0], err)
			}
			call.query.Set(end[0], at.UTC().Format(time.RFC3339Nano))
		}
		if day, bare := parseAny(to, time.DateOnly); bare {
			cmd.PrintErrf("This history ends as %s begins. To include that day, give --to %s.\n", to, day.AddDate(0, 0, 1).Format(time.DateOnly))
		}
		return call, nil
	})
	cmd.Flags().StringVar(&from, "from", "", "the `time` at which it starts, such as 2030-05-01, 2030-05-01T06:00-07:00 or -24h")
	cmd.Flags().StringVar(&to, "to", "now", "the `time` at which it ends; a date stands for the start of that day")
	cmd.Flags().StringVar(&zone, "time-zone", os.Getenv("TZ"), "the `zone` of a time that has no offset, or $TZ")
	cmd.Flags().String("zone", "", "only the feeder of this `name`")
	cmd.Flags().BoolVar(&csv, "csv", false, "print a table, and not JSON")
	cmd.Long = "List each feeder's periods: what was ordered and by whom, what it had, and any doubt. A time of day needs its date.\n" +
		"The answer is printed while it is read. If it is cut short, the command exits with 3."
	return cmd
}

// readPast also takes a date for its start, and -2h for so long ago. It takes no time of day without its date.
func (c userClock) readPast(given string) (time.Time, error) {
	if ago, err := time.ParseDuration(given); err == nil && strings.HasPrefix(given, "-") {
		return c.now.Add(ago), nil
	}
	if _, dated := parseAny(given[:min(len(given), len(time.DateOnly))], time.DateOnly); !dated && !strings.HasPrefix(given, "+") {
		return time.Time{}, fmt.Errorf("%q is not a time such as 2030-05-01, 2030-05-01T06:00-07:00 or -24h", given)
	}
	if _, bare := parseAny(given, time.DateOnly); bare {
		given += "T00:00"
	}
	return c.read(given)
}
