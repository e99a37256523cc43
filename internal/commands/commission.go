package commands

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/memory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

func init() { subcommands = append(subcommands, newCommission) }

func newCommission() *cobra.Command {
	var (
		options                  ctlOptions
		bypassed, offline, modes bool
		data                     string
	)
	cmd := &cobra.Command{
		Use:   "commission CONFIG.json --bypassed",
		Short: "Test a bypassed relay's leases and modes, and log the pass",
		Long: `Watch a bypassed relay fall back from each leased group, refuse writes that are held up, power up on its default and stay on each mode's group.
Run it on the relay's gateway, with the gateway stopped. It asks once for the relay's power to be cycled.
The pass is kept in the gateway's data folder, and logged in its zone. A relay that fails loses any earlier one.
A relay that is never leased, or any with --modes, gets the test of its modes alone, which needs no power cut, no API and no pass.
Exit status 1 means that the relay failed. A test that could not judge it, as on a busy machine, exits with 3, and leaves its pass.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !bypassed {
				return errors.New("the test puts the relay on every group, whatever its neighbours are on: bypass it, and then give --bypassed")
			}
			c, err := nodeconfig.Load(args[0])
			if err != nil {
				return err
			}
			c.KeepIn(data)
			bench, err := service.OpenBench(c, modes, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn})))
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			defer bench.Close()
			if modes || !c.Relay.Leased() {
				return commissionModes(cmd, c, bench)
			}
			if offline {
				return commission(cmd, c, bench, nil)
			}
			client, err := options.client()
			if err != nil {
				return err
			}
			return commission(cmd, c, bench, client)
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&bypassed, "bypassed", false, "state that the relay is bypassed, and protects nothing")
	flags.BoolVar(&offline, "offline", false, "print the pass for ctl pass, and do not call the API")
	flags.BoolVar(&modes, "modes", false, "test its modes alone, though the plan leases it")
	flags.StringVar(&data, "data", "", "the gateway's own --data `folder`, if it is given one")
	options.addFlags(flags, "http://"+inventory.DefaultAPIAddress, "")
	return cmd
}

// commissionModes tests no lease.
func commissionModes(cmd *cobra.Command, c *nodeconfig.Config, bench *service.Bench) error {
	fmt.Fprintf(cmd.OutOrStdout(), "Only the modes of %s are tested.\n", c.Name)
	if err := bench.CheckLink(c.Relay.WriteBound); err != nil {
		return broken(fmt.Errorf("%s failed: %w", c.Name, err))
	}
	if err := watchRelay(cmd, c, bench, relay.CommissionModes); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s took and kept the group of each mode. Modes need no pass, so none is logged.\n", c.Name)
	return nil
}

func watchRelay(cmd *cobra.Command, c *nodeconfig.Config, bench *service.Bench, test func(relay.Spec, relay.Bench, func(string)) error) error {
	switch err := test(c.Spec(), bench, func(step string) { fmt.Fprintln(cmd.OutOrStdout(), step) }); {
	case errors.Is(err, relay.ErrUnjudged):
		return failed(fmt.Errorf("%s must be tested again: %w", c.Name, err))
	case err != nil:
		return broken(fmt.Errorf("%s failed: %w", c.Name, err))
	}
	return nil
}

const passPath = "/pass?wait=30s"

// commission logs nothing if client is nil.
func commission(cmd *cobra.Command, c *nodeconfig.Config, bench *service.Bench, client *api.Client) error {
	out, digest := cmd.OutOrStdout(), fmt.Sprintf("%016x", c.Pass())
	call := func(method, path string, body any) error {
		if client == nil {
			return nil
		}
		answer, err := client.Do(cmd.Context(), method, "/v1/relays/"+url.PathEscape(c.Name)+path, body)
		if err != nil {
			return err
		}
		return answer.Close()
	}
	if err := call(http.MethodGet, "", nil); err != nil {
		return failed(fmt.Errorf("asking the API for %s: %w", c.Name, err))
	}
	// The folder's pass goes first, so that a test which is cut short leaves the relay unleased.
	had, err := memory.SwapPass(c, c.Pass(), relay.NoPass)
	if err != nil {
		return failed(fmt.Errorf("the pass of %s is kept in its gateway's data folder, which cannot be written; give that gateway's --data: %w", c.Name, err))
	}
	fmt.Fprintf(out, "%s must fall back to group %d, %v after its last pulse.\n", c.Name, c.Relay.Default, c.Relay.Timeout)
	bench.Ask = func() { fmt.Fprintln(out, "Cut the relay's power now, and restore it at once.") }
	switch err := watchRelay(cmd, c, bench, relay.Commission); {
	case err == nil:
	case !errors.Is(err, relay.ErrUnjudged):
		return errors.Join(err, call(http.MethodDelete, passPath, nil))
	case had:
		return errors.Join(err, memory.KeepPass(c, c.Pass()))
	default:
		return err
	}
	if err := memory.KeepPass(c, c.Pass()); err != nil {
		return failed(fmt.Errorf("%s passed, but its gateway's data folder cannot be written, so it has no pass: %w", c.Name, err))
	}
	fmt.Fprintf(out, "Its gateway must run with the data folder %s, which now has the pass.\n", c.Data)
	if client == nil {
		fmt.Fprintf(out, "%s passed with digest %s, which epochrelay ctl pass can log.\n", c.Name, digest)
		return nil
	}
	if err := call(http.MethodPut, passPath, api.Pass{Digest: digest}); err != nil {
		return failed(fmt.Errorf("%s passed with digest %s, which epochrelay ctl pass can log later: %w", c.Name, digest, err))
	}
	fmt.Fprintf(out, "%s passed, and its pass %s is logged.\n", c.Name, digest)
	return nil
}
