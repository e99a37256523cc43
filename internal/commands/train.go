package commands

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
)

func init() { subcommands = append(subcommands, newTrain) }

func newTrain() *cobra.Command {
	var (
		options  launch.Options
		training launch.Training
	)
	cmd := &cobra.Command{
		Use:   "train [SCENARIO]",
		Short: "Keep a local cluster running on the simulated grid, with the console",
		Long: "Start every node of a scenario, by default the shipped \"training\", and the API, and keep them running until Ctrl-C.\n" +
			"The default begins with a standing order for fast trip. The console can then give orders, show their history,\n" +
			"and start a cloud front, a fault, a restoration or a partition. Nothing is checked or kept.\n\n" +
			"It prints two addresses of the console, of which one only reads. By default, six of the eight feeders begin under\n" +
			"the order red-flag, and F1 and F2 can restore each other in fast trip. A drill's cloud front, restoration, cut link,\n" +
			"partition or dead leader lasts 16 s. A fault strikes at a place drawn from the seed. Sites and ties follow the simulated\n" +
			"grid, so the API takes no status, transfer or island for them. For 4,800 relays, give: train cloud-front --pack 60",
		Args: cobra.MaximumNArgs(1),
	}
	draw := timelineFlags(cmd, &options)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := training.API.Check(); err != nil {
			return err
		}
		for _, file := range []*string{&training.API.Certificate, &training.API.Key} {
			if *file != "" { // the API would look for them in its own folder
				*file, _ = filepath.Abs(*file)
			}
		}
		t, err := draw(append(args, "training")[0])
		if err != nil {
			return err
		}
		ctx, stop, err := launching(cmd, &options)
		if err != nil {
			return failed(err)
		}
		defer stop()
		training.RedFlag = len(args) == 0
		training.Log = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
		training.Ready = func(url, folder string) {
			file := filepath.Join(folder, api.Operate.TokenFile())
			token, _ := api.ReadToken(file) // the API has just read it
			reading, _ := api.ReadToken(filepath.Join(folder, api.Read.TokenFile()))
			fmt.Fprintf(cmd.OutOrStdout(), "Console: %s/#token=%s\nReading only: %[1]s/#token=%[3]s\nFor ctl: export EPOCHRELAY_API=%[1]s EPOCHRELAY_TOKEN_FILE=%[4]s\n",
				url, token, reading, file)
			fmt.Fprintf(cmd.OutOrStdout(), "For a DNP3 master: epochrelay scada --allow 127.0.0.1 --api %s --token-file %s\nCtrl-C stops it.\n", url, filepath.Join(folder, launch.SCADAToken))
		}
		return failed(launch.Train(ctx, t, options, training))
	}
	cmd.Flags().StringVar(&training.API.Listen, "listen", inventory.DefaultAPIAddress, "the API's `address`")
	cmd.Flags().StringVar(&training.API.Certificate, "certificate", "", "a TLS certificate's PEM `file`; needed off loopback")
	cmd.Flags().StringVar(&training.API.Key, "key", "", "the PEM `file` of its key")
	return cmd
}
