package commands

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
)

func init() { subcommands = append(subcommands, newCtl) }

// ctlCall is a request to the API. Path's parts are escaped one by one.
type ctlCall struct {
	method string
	path   []string
	query  url.Values
	body   any
}

type ctlOptions struct{ address, tokenFile, authority string }

func newCtl() *cobra.Command {
	o := new(ctlOptions)
	cmd := &cobra.Command{
		Use:   "ctl",
		Short: "Read and operate a running system through its API",
		Long:  "Read and operate a running system through its API. Things are named as in the grid file, and answers are JSON.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	flags := cmd.PersistentFlags()
	flags.StringVar(&o.address, "api", "", "the API's `URL` (default $EPOCHRELAY_API, or http://"+inventory.DefaultAPIAddress+")")
	flags.StringVar(&o.tokenFile, "token-file", "", "the `file` with the token (default $EPOCHRELAY_TOKEN_FILE)")
	flags.StringVar(&o.authority, "ca", "", "trust the certificates in this PEM `file`")
	orders := []*cobra.Command{
		o.command("report SITE OUTPUT|off", "Report a site's output, from -1 to 1 (put -- before a negative one), and wait until it is saved", 2, statusCall("status")),
		o.command("permit SITE OUTPUT", "Report a site's wish, and wait until it may give that much", 2, statusCall("permit")),
		o.command("transfer NAME", "Ask for a transfer, and wait for its permit", 1, transferCall(http.MethodPut)),
		o.command("withdraw NAME", "Say that a transfer's switches are in their normal position", 1, transferCall(http.MethodDelete)),
		o.command("hold zone|relay|site NAME", "Take something out of adaptive service", 2, holdCall(http.MethodPut)),
		o.command("release zone|relay|site NAME", "Undo a hold", 2, holdCall(http.MethodDelete)),
	}
	for _, order := range orders {
		order.Flags().String("wait", "5s", "how long to wait, at most 30s")
		order.Flags().String("reason", "", "`text` for the log")
	}
	events := o.command("events", "Print events as they happen, one JSON object a line", 0, func([]string) (ctlCall, error) {
		return ctlCall{method: http.MethodGet, path: []string{"events", "stream"}}, nil
	})
	events.Flags().String("zone", "", "only those of the zone of this `name`")
	events.Flags().Bool("notable", false, "leave out switches, pickups and sites' changes")
	cmd.AddCommand(append(orders, events,
		o.command("utility", "Show every zone at a glance", 0, func([]string) (ctlCall, error) {
			return ctlCall{method: http.MethodGet, path: []string{"utility"}}, nil
		}),
		o.command("show zone|relay|site|transfer NAME", "Show how something stands", 2, func(args []string) (ctlCall, error) {
			path, err := pathOf(args, "zone", "relay", "site", "transfer")
			return ctlCall{method: http.MethodGet, path: path}, err
		}),
		o.command("record RELAY TIME", "Say which group a relay was on at a time, and under which certificate", 2, func(args []string) (ctlCall, error) {
			return ctlCall{method: http.MethodGet, path: []string{"relays", args[0], "record"}, query: url.Values{"at": args[1:]}}, nil
		}))...)
	return cmd
}

func pathOf(args []string, kinds ...string) ([]string, error) {
	if !slices.Contains(kinds, args[0]) {
		return nil, fmt.Errorf("%q is not one of %v", args[0], kinds)
	}
	return []string{args[0] + "s", args[1]}, nil
}

func statusCall(what string) func([]string) (ctlCall, error) {
	return func(args []string) (ctlCall, error) {
		status := api.Status{Connected: new(args[1] != "off")}
		if *status.Connected {
			output, err := strconv.ParseFloat(args[1], 64)
			if err != nil || !(output >= -1 && output <= 1) {
				return ctlCall{}, fmt.Errorf("%q is neither off nor a share of nameplate from -1 to 1", args[1])
			}
			status.Output = &output
		}
		return ctlCall{method: http.MethodPut, path: []string{"sites", args[0], what}, body: status}, nil
	}
}

func transferCall(method string) func([]string) (ctlCall, error) {
	return func(args []string) (ctlCall, error) {
		return ctlCall{method: method, path: []string{"transfers", args[0]}}, nil
	}
}

func holdCall(method string) func([]string) (ctlCall, error) {
	return func(args []string) (ctlCall, error) {
		path, err := pathOf(args, "zone", "relay", "site")
		return ctlCall{method: method, path: append(path, "hold")}, err
	}
}

// command makes a subcommand. Its own flags are the request's query.
func (o *ctlOptions) command(use, short string, count int, build func(args []string) (ctlCall, error)) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(count), RunE: func(cmd *cobra.Command, args []string) error {
		call, err := build(args)
		if err != nil {
			return err
		}
		client, err := o.client()
		if err != nil {
			return err
		}
		answer, err := client.Do(cmd.Context(), call.method, call.target(cmd), call.body)
		if refusal, ok := errors.AsType[*control.Refusal](err); ok && api.StatusOf(refusal.Code) < http.StatusInternalServerError {
			return err
		} else if err != nil {
			return failed(err)
		}
		defer func() { _ = answer.Close() }()
		if cmd.Name() == "events" {
			return failed(printStream(cmd.OutOrStdout(), answer))
		}
		return failed(printJSON(cmd.OutOrStdout(), answer))
	}}
}

func (o *ctlOptions) client() (*api.Client, error) {
	file := cmp.Or(o.tokenFile, os.Getenv("EPOCHRELAY_TOKEN_FILE"))
	if file == "" {
		return nil, errors.New("give the token's file with --token-file or EPOCHRELAY_TOKEN_FILE")
	}
	token, err := api.ReadToken(file)
	if err != nil {
		return nil, err
	}
	return api.NewClient(cmp.Or(o.address, os.Getenv("EPOCHRELAY_API"), "http://"+inventory.DefaultAPIAddress), token, o.authority)
}

func (c ctlCall) target(cmd *cobra.Command) string {
	path, query := "/v1", c.query
	for _, part := range c.path {
		path += "/" + url.PathEscape(part)
	}
	if query == nil {
		query = url.Values{}
	}
	for _, name := range []string{"wait", "reason", "zone", "notable"} {
		if cmd.Flags().Changed(name) {
			query.Set(name, cmd.Flag(name).Value.String())
		}
	}
	return path + "?" + query.Encode()
}

func printJSON(out io.Writer, answer io.Reader) error {
	text, err := io.ReadAll(answer)
	var indented bytes.Buffer
	if err = cmp.Or(err, json.Indent(&indented, text, "", "  ")); err == nil {
		_, err = indented.WriteTo(out)
	}
	return err
}

func printStream(out io.Writer, stream io.Reader) error {
	lines := bufio.NewScanner(stream)
	for lines.Scan() {
		if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
			fmt.Fprintln(out, data)
		}
	}
	return errors.Join(errors.New("the API ended the stream"), lines.Err())
}
