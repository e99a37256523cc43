package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/audit/live"
)

func newPrepare() *cobra.Command {
	var fleet live.Fleet
	command := &cobra.Command{
		Use: "prepare PROGRAM DIR", Short: "Deploy a mixed utility for other machines, in a new folder", Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return fleet.Prepare(args[0], args[1]) },
	}
	flags := command.Flags()
	flags.IntVar(&fleet.Feeders, "feeders", 120, "feeders, each of 40 relays")
	flags.IntVar(&fleet.Seed, "seed", 7, "the grid's seed")
	flags.StringVar(&fleet.API, "api", "", "the API's host")
	flags.StringVar(&fleet.Devices, "devices", "", "the host that will run attend")
	flags.IntVar(&fleet.FirstPort, "first-port", 10000, "the first of its TCP ports, one for each relay")
	flags.StringSliceVar(&fleet.Agents, "agents", nil, "the agents' hosts")
	flags.StringSliceVar(&fleet.Field, "field", nil, "the hosts of gateways and sites")
	flags.BoolVar(&fleet.Serve, "serve", false, "give each machine one process")
	for _, name := range []string{"api", "devices", "agents", "field"} {
		_ = command.MarkFlagRequired(name) // it exists
	}
	return command
}

func newAttend() *cobra.Command {
	var length time.Duration
	command := &cobra.Command{
		Use: "attend PROGRAM DIR", Short: "Be its relays and clients, and order fast trip and normal in turn", Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := live.Attend(cmd.Context(), args[0], args[1], seedOf(cmd), length, cmd.OutOrStdout()); err != nil {
				return err
			}
			return show(cmd.OutOrStdout(), args[1])
		},
	}
	command.Flags().DurationVar(&length, "for", 4*time.Minute, "how long machines may fail")
	return withSeed(command)
}
