package commands

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/commands/cli"
	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
)

func (o *ctlOptions) utilityCommand() *cobra.Command {
	cmd := o.command("utility", "Show every zone at a glance", 0, func([]string) (ctlCall, error) {
		return ctlCall{method: http.MethodGet, path: []string{"utility"}}, nil
	})
	cmd.Flags().Bool("fold", false, "sum up the zones' warnings about a troubled machine's nodes")
	return cmd
}

func (o *ctlOptions) machineCommands() []*cobra.Command {
	machines := o.command("machines", "Show each machine's centre, build, last word and trouble", 0, func([]string) (ctlCall, error) {
		return ctlCall{method: http.MethodGet, path: []string{"machines"}}, nil
	})
	canStop := o.command("can-stop MACHINE...", "Say whether some machines can be rebooted together. It exits with 0 only if that is safe", 0, func(names []string) (ctlCall, error) {
		return ctlCall{method: http.MethodGet, path: []string{"can-stop"}, query: url.Values{"machine": names}}, nil
	})
	canStop.Long = "Say whether some machines can be rebooted together. It exits with 0 if that is safe, and with 1 if it is not,\n" +
		"or if that is not known. It exits with 2 for a name that no machine has, and with 3 if no API answers."
	canStop.Args = cobra.MinimumNArgs(1)
	canStop.Flags().String("wait", "5s", "how long to wait, at most 30s")
	return []*cobra.Command{machines, canStop}
}

// printStopping prints the answer to can-stop, and returns an error unless it is yes.
func printStopping(out io.Writer, answer io.Reader) error {
	var text bytes.Buffer
	var verdict fleet.Stopping
	if err := cmp.Or(printJSON(out, io.TeeReader(answer, &text)), json.Unmarshal(text.Bytes(), &verdict)); err != nil {
		return failed(err)
	}
	if !verdict.Safe {
		return cli.Broken(errors.New(verdict.Message))
	}
	return nil
}
