package commands

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

const despiteHoldsUsage = "restore reclosing on held feeders too, which only a supervisor may"

// modeFlags are those of ctl mode.
type modeFlags struct {
	all, preview, forRollout      bool
	id, list, at, until, timeZone string
	given                         func(flag string) bool
}

func (o *ctlOptions) modeCommand() *cobra.Command {
	f := new(modeFlags)
	cmd := o.command("mode NAME --all | --list FILE | ZONE...", "Order a mode, such as fast-trip or normal, and wait until every relay has moved", 0, f.call)
	cmd.Long = "Order a mode, such as fast-trip or normal. It exits with 0 only once every relay of every feeder has been read on\n" +
		"its group. Otherwise it names the feeders that are not there, and those that have saved the order finish by themselves.\n\n" +
		"With --id the order stands, and that id is free again once the order has ended. An empty list is refused.\n" +
		"Answers give times in UTC."
	cmd.Args = cobra.MinimumNArgs(1)
	flags := cmd.Flags()
	flags.BoolVar(&f.all, "all", false, "every feeder that has it")
	flags.StringVar(&f.list, "list", "", "a `file` of feeders: one on each line, or a CSV table with a column named feeder, zone or circuit")
	flags.StringVar(&f.id, "id", "", "make it a standing order of this `name`, which only its end or ctl cancel stops")
	flags.StringVar(&f.at, "at", "", "the `time` at which a standing order starts, such as 2030-05-01T06:00-07:00, 06:00 or +2h (default: now)")
	flags.StringVar(&f.until, "until", "", "the `time` at which it ends (default: never)")
	flags.StringVar(&f.timeZone, "time-zone", "", "the `zone` of times that give none, such as America/Los_Angeles (default $TZ)")
	flags.BoolVar(&f.preview, "preview", false, "order nothing; say what would move, and what would stand in the way")
	flags.BoolVar(&f.forRollout, "for-rollout", false, "with normal and --id: put the feeders' other orders off until the change of plan is over")
	flags.Bool("despite-holds", false, despiteHoldsUsage)
	f.given = flags.Changed
	return cmd
}

func (f *modeFlags) call(args []string) (ctlCall, error) {
	zones, err := f.zones(args[1:])
	if err != nil {
		return ctlCall{}, err
	}
	body := api.Proposal{Order: api.Order{Mode: api.Mode{Mode: args[0], Zones: zones}, ForRollout: f.forRollout}}
	if f.given("id") {
		body.ID = &f.id
		err = f.readTerms(&body.Order)
	} else if f.given("at") || f.given("until") || f.forRollout {
		err = errors.New("an order with --at, --until or --for-rollout stands, so it needs a name to be cancelled by: add --id")
	}
	switch {
	case f.preview:
		return ctlCall{method: http.MethodPost, path: []string{"preview"}, body: body}, err
	case body.ID != nil:
		return ctlCall{method: http.MethodPut, path: []string{"orders", f.id}, body: body.Order, toRepeat: f.fixedTimes(body.Order)}, err
	}
	return ctlCall{method: http.MethodPut, path: []string{"mode"}, body: body.Mode}, err
}

// fixedTimes gives each time that was counted from now as it was sent.
func (f *modeFlags) fixedTimes(order api.Order) error {
	fixed := func(flag, typed string, sent *string) error {
		if sent == nil || !strings.HasPrefix(typed, "+") {
			return nil
		}
		return fmt.Errorf("to repeat this order, give --%s %s in place of %s", flag, *sent, typed)
	}
	return errors.Join(fixed("at", f.at, order.At), fixed("until", f.until, order.Until))
}

// zones is nil for --all.
func (f *modeFlags) zones(named []string) (zones []string, err error) {
	if f.given("list") {
		zones, err = sheet.ReadList(f.list, api.ListHeadings...)
	}
	zones = append(zones, named...)
	return zones, cmp.Or(err, chosen(f.all, zones))
}

func (f *modeFlags) readTerms(order *api.Order) error {
	clock, problems := userClock{now: time.Now(), zone: cmp.Or(f.timeZone, os.Getenv("TZ"))}, api.CheckID(f.id)
	read := func(flag, text string) *string {
		if !f.given(flag) {
			return nil
		}
		at, err := clock.read(text)
		if err != nil {
			problems = errors.Join(problems, fmt.Errorf("--%s: %w", flag, err))
		}
		return new(at.Format(time.RFC3339Nano))
	}
	order.At, order.Until = read("at", f.at), read("until", f.until)
	return problems
}

func (o *ctlOptions) cancelCommand() *cobra.Command {
	query := url.Values{}
	cmd := o.command("cancel ID", "End a standing order, and wait until every relay has moved", 1, func(args []string) (ctlCall, error) {
		return ctlCall{method: http.MethodDelete, path: []string{"orders", args[0]}, query: query}, api.CheckID(args[0])
	})
	cmd.Flags().Func("given-at", "pick one of several orders with that id, by the `time` in its given_at", func(at string) error {
		query.Set("given_at", at)
		return nil
	})
	cmd.Flags().Bool("anyones", false, "cancel it though it is another person's")
	cmd.Flags().Bool("despite-holds", false, despiteHoldsUsage)
	return cmd
}

func (o *ctlOptions) ordersCommand() *cobra.Command {
	cmd := o.command("orders", "List the standing orders, and where each is unmet", 0, func([]string) (ctlCall, error) {
		return ctlCall{method: http.MethodGet, path: []string{"orders"}}, nil
	})
	cmd.RunE = notingUnheard(cmd.RunE)
	cmd.Flags().Bool("unmet", false, "only those that are unmet or overdue somewhere")
	return cmd
}

func (o *ctlOptions) unprotectedCommand() *cobra.Command {
	var csv bool
	cmd := o.command("unprotected [--id ID] [--csv]", "List the lines that are ordered into fast trip and are still slow or reclosing, with their lengths", 0, func([]string) (ctlCall, error) {
		return reading("unprotected", csv), nil
	})
	cmd.Flags().String("id", "", "only the feeders of the standing order of this `name`")
	cmd.Flags().BoolVar(&csv, "csv", false, "print a table, and not JSON")
	return cmd
}

// notingUnheard has a command say if the list that it prints may lack some orders, since an empty one would pass for good news.
func notingUnheard(printList func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		var text bytes.Buffer
		var list standing.StandingOrders
		cmd.SetOut(io.MultiWriter(cmd.OutOrStdout(), &text))
		err := cmp.Or(printList(cmd, args), json.Unmarshal(text.Bytes(), &list))
		if err == nil && len(list.Unheard) > 0 {
			cmd.PrintErrf("note: it is not known which other orders stand where no log can be read: %s\n", words.List(list.Unheard, 20))
		}
		return err
	}
}
