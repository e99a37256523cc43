// Command audit checks epochrelay's promises from outside. See README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/live"
	"github.com/epochrelay/epochrelay/audit/replay"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

var errBroken = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRoot().ExecuteContext(ctx)
	stop()
	if errors.Is(err, errBroken) {
		os.Exit(1)
	} else if err != nil {
		os.Exit(2)
	}
}

func newRoot() *cobra.Command {
	root := &cobra.Command{Use: "audit", Short: "Check epochrelay's promises from outside", SilenceUsage: true}
	root.AddCommand(withSeed(&cobra.Command{
		Use: "all DIR", Short: "Build epochrelay and repeat the whole audit, in a new folder", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return all(cmd.Context(), cmd.OutOrStdout(), args[0], seedOf(cmd))
		},
	}), &cobra.Command{
		Use: "check DIR", Short: "Check what run, sim, spread merge or another of these commands left", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return show(cmd.OutOrStdout(), args[0]) },
	}, newLive("live", "Be the clients, devices and failures of a deployed cluster"),
		newLive("operations", "Follow the manual's procedures on one, with devices that misbehave"),
		newLive("modes", "Take one through fast trip, restorations and islands, and interrupt the changes"),
		newLive("switchgear", "Be the controllers of its ties and its island, while their gateways drive them"),
		newLive("amendments", "Add and remove a site and a relay, while another substation runs on"),
		newLive("centres", "Give standing orders from two control centres, lose each, and restore a backup"),
		newLive("standbys", "Lose the server of the relays' nodes in mid-change, and see its standby take over"), newPrepare(), newAttend())
	return root
}

func newLive(name, short string) *cobra.Command {
	var brief, serve bool
	command := &cobra.Command{
		Use: name + " PROGRAM DIR", Short: short, Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := (live.Audit{Program: args[0], Dir: args[1], Short: brief, Serve: serve, Part: live.Part(name), Seed: seedOf(cmd)}).Run(cmd.Context()); err != nil {
				return err
			}
			return show(cmd.OutOrStdout(), args[1])
		},
	}
	command.Flags().BoolVar(&brief, "short", false, "play only what go test does")
	command.Flags().BoolVar(&serve, "serve", false, "run each machine's nodes in one process; it needs PROGRAM-node too")
	return withSeed(command)
}

func withSeed(command *cobra.Command) *cobra.Command {
	command.Flags().Uint64("seed", 0, "the seed of what clients, devices and failures draw (default: a fresh one)")
	return command
}

// seedOf prints the seed, so that the draws can be made again.
func seedOf(cmd *cobra.Command) uint64 {
	seed, _ := cmd.Flags().GetUint64("seed") // withSeed has defined it
	if !cmd.Flags().Changed("seed") {
		seed = uint64(rand.Uint32())
	}
	fmt.Fprintf(cmd.OutOrStdout(), "The seed is %d.\n", seed)
	return seed
}

func judge(dir string) (*verdict.Sheet, error) {
	if _, err := os.Stat(filepath.Join(dir, diary.File)); err != nil {
		return replay.Dir(dir)
	}
	p, entries, err := diary.Read(dir)
	if err != nil {
		return nil, err
	}
	return diary.Check(p, entries), nil
}

func show(out io.Writer, dir string) error {
	sheet, err := judge(dir)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "\n%s\n", dir)
	if sheet.Print(out); len(sheet.Failed()) > 0 {
		return fmt.Errorf("%s: %w: %q", dir, errBroken, sheet.Failed())
	}
	return nil
}
