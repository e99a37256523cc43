package commands

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodelog"
	"github.com/epochrelay/epochrelay/internal/hosting/scada"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func init() { subcommands = append(subcommands, newScada) }

type scadaOptions struct {
	ctlOptions
	scada.Options
	mode string
}

func newScada() *cobra.Command {
	o := new(scadaOptions)
	cmd := &cobra.Command{
		Use:   "scada",
		Short: "Serve the control room's master as a DNP3 outstation",
		Long: "Serve the control room's master as a DNP3 outstation. It is a client of the API, and needs a token from epochrelay users add.\n" +
			"Each feeder has a latch for fast trip, which must be selected before it is operated, and inputs that say how the feeder stands.\n\n" +
			"It starts to listen once an API has answered, logs to standard error, and keeps nothing on disk. With a reader's token\n" +
			"it takes no control. For another mode, run a second outstation. To try it, use the scada.token that train names.",
		Args: cobra.NoArgs,
		RunE: o.serve,
	}
	o.addFlags(cmd.PersistentFlags(), "http://"+inventory.DefaultAPIAddress, "")
	cmd.PersistentFlags().StringVar(&o.mode, "mode", plan.FastTrip, "the `name` of the mode that the points are about")
	flags := cmd.Flags()
	flags.StringVar(&o.Listen, "listen", "127.0.0.1:20000", "the `address` for masters, who are admitted by TLS or --allow")
	flags.Uint16Var(&o.Address, "address", 10, "the outstation's DNP3 `address`")
	flags.Uint16Var(&o.MasterAddress, "master-address", 1, "the master's DNP3 `address`")
	flags.StringSliceVar(&o.Allow, "allow", nil, "take connections only from these IP `addresses`, at which any program then has the token's rights")
	flags.StringVar(&o.Certificate, "certificate", "", "the PEM `file` of the outstation's TLS certificate")
	flags.StringVar(&o.Key, "key", "", "the PEM `file` of its key")
	flags.StringVar(&o.MasterCA, "master-ca", "", "take only masters whose certificates are signed by one in this PEM `file`")
	cmd.AddCommand(&cobra.Command{Use: "points", Short: "Print the point list as CSV", Args: cobra.NoArgs, RunE: o.list})
	return cmd
}

func isSetupError(err error) bool {
	_, is := errors.AsType[scada.SetupError](err)
	return is
}

func (o *scadaOptions) list(cmd *cobra.Command, _ []string) error {
	client, err := o.client()
	if err != nil {
		return err
	}
	outstation, err := scada.Open(cmd.Context(), client, o.mode, slog.New(slog.DiscardHandler))
	if isSetupError(err) {
		return err
	} else if err != nil {
		return failed(err)
	}
	return failed(outstation.List(cmd.OutOrStdout()))
}

func (o *scadaOptions) serve(cmd *cobra.Command, _ []string) error {
	door, err := o.Door()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	queue := nodelog.NewQueue(cmd.ErrOrStderr())
	defer queue.Flush()
	log := slog.New(slog.NewJSONHandler(queue, nil))
	outstation, err := o.awaitAPI(ctx, log)
	if outstation == nil {
		return err
	}
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return failed(err)
	}
	log.Info("serving", "address", listener.Addr().String())
	outstation.Serve(ctx, listener, door)
	return nil
}

// awaitAPI comes before listening, since a master that was answered with no points might keep its old ones as good.
// It returns nothing if the context ends first.
func (o *scadaOptions) awaitAPI(ctx context.Context, log *slog.Logger) (outstation *scada.Outstation, err error) {
	client, err := o.client()
	if err != nil {
		return nil, err
	}
	for ctx.Err() == nil {
		outstation, err = scada.Open(ctx, client, o.mode, log)
		if err == nil || isSetupError(err) {
			return outstation, err
		}
		log.Warn("waiting for the API", "error", err)
		time.Sleep(time.Second)
	}
	return outstation, nil
}
