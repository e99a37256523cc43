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

	"github.com/epochrelay/epochrelay/internal/hosting/api"
)

// pastFlags are those of a command that reads the record over a span.
type pastFlags struct {
	from, to, timeZone string
	csv                bool
	cmd                *cobra.Command
}

func (f *pastFlags) addSpanTo(cmd *cobra.Command) {
	f.cmd = cmd
	cmd.Flags().StringVar(&f.from, "from", "", "the `time` at which it starts, such as 2030-05-01, 2030-05-01T06:00-07:00 or -24h")
	cmd.Flags().StringVar(&f.to, "to", "now", "the `time` at which it ends; a date stands for the start of that day")
	cmd.Flags().StringVar(&f.timeZone, "time-zone", os.Getenv("TZ"), "the `zone` of a time that has no offset, or $TZ")
}

func (f *pastFlags) addTo(cmd *cobra.Command) {
	f.addSpanTo(cmd)
	cmd.Flags().String("zone", "", "only the feeder of this `name`")
	cmd.Flags().BoolVar(&f.csv, "csv", false, "print a table, and not JSON")
}

func (f *pastFlags) call(path string) (ctlCall, error) {
	call, clock := reading(path, f.csv), userClock{time.Now(), f.timeZone}
	if f.from == "" {
		return call, errors.New("give --from, such as 2030-05-01T00:00-07:00 or -24h")
	}
	for _, end := range [][2]string{{"from", f.from}, {"to", f.to}} {
		if end[1] == "now" {
			continue // by the API's clock
		}
		at, err := clock.readPast(end[1])
		if err != nil {
			return call, fmt.Errorf("--%s: %w", end[0], err)
		}
		call.query.Set(end[0], at.UTC().Format(time.RFC3339Nano))
	}
	if day, bare := parseAny(f.to, time.DateOnly); bare {
		f.cmd.PrintErrf("This history ends as %s begins. To include that day, give --to %s.\n", f.to, day.AddDate(0, 0, 1).Format(time.DateOnly))
	}
	return call, nil
}

// reading is a request for a path that has a table too.
func reading(path string, csv bool) ctlCall {
	if csv {
		path += ".csv"
	}
	return ctlCall{method: http.MethodGet, path: []string{path}, query: url.Values{}}
}

func (o *ctlOptions) historyCommand() *cobra.Command {
	var f pastFlags
	cmd := o.command("history --from TIME [--to TIME] [--csv]", "List each feeder's periods: what was ordered and by whom, what it had, and any doubt", 0, func([]string) (ctlCall, error) {
		return f.call("history")
	})
	f.addTo(cmd)
	cmd.Long = "List each feeder's periods: what was ordered and by whom, what it had, and any doubt. A time of day needs its date.\n" +
		"The answer is printed while it is read. If it is cut short, the command exits with 3."
	return cmd
}

func (o *ctlOptions) totalsCommand() *cobra.Command {
	var f pastFlags
	var list modeFlags
	cmd := o.command("totals --from TIME --all | --list FILE | ZONE...", "Print the periods and the totals in fast trip of some feeders, as CSV", 0, func(named []string) (ctlCall, error) {
		zones, err := list.zones(named)
		if err != nil {
			return ctlCall{}, err
		}
		call, err := f.call("")
		call.method, call.path = http.MethodPost, []string{"totals.csv"}
		if zones != nil {
			call.body = api.Feeders{Zones: zones}
		}
		return call, err
	})
	cmd.Args, list.given = cobra.ArbitraryArgs, cmd.Flags().Changed
	f.addSpanTo(cmd)
	cmd.Flags().BoolVar(&list.all, "all", false, "every feeder")
	cmd.Flags().StringVar(&list.list, "list", "", "a `file` of feeders, as for ctl mode")
	return cmd
}

func (o *ctlOptions) actionsCommand() *cobra.Command {
	var f pastFlags
	var person string
	cmd := o.command("actions --from TIME [--to TIME] [--by NAME] [--csv]", "List every order, hold, release, bypass and transfer with its person, from the signed record", 0, func([]string) (ctlCall, error) {
		call, err := f.call("actions")
		if f.cmd.Flags().Changed("by") {
			call.query.Set("person", person)
		}
		return call, err
	})
	f.addTo(cmd)
	cmd.Flags().StringVar(&person, "by", "", "only those of the person of this `name`")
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
