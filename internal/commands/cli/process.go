package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodelog"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
)

// process is what every command that runs nodes has: its log, its signals, its socket and its loop.
type process struct {
	level        slog.Level
	data, socket string
}

// program is what a command does in its process.
type program struct {
	// start starts the nodes, once the loop runs. An error ends the process.
	start func(context.Context) error
	obey  obeyer
	// writer, if set, is the folder of a writer that the nodes share.
	writer string
}

func (p *process) addLevel(cmd *cobra.Command) {
	cmd.Flags().TextVar(&p.level, "log-level", slog.LevelInfo, "least `level` logged: debug, info, warn or error")
}

// run works on some loops until a signal ends it.
func (p *process) run(cmd *cobra.Command, division host.Division, open func(*service.Runner) (program, error)) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	signal.Ignore(syscall.SIGPIPE) // or a log's reader would take the nodes with it
	log := nodelog.NewQueue(cmd.ErrOrStderr())
	defer log.Flush()
	slog.SetDefault(log.Logger(p.level))

	loops, err := service.NewLoops(division)
	if err != nil {
		return Failed(err)
	}
	runner := service.NewRunner(loops...)
	program, err := open(runner)
	if err != nil {
		return err
	}
	if program.writer != "" {
		defer loops.ShareWrites(program.writer)()
	}
	if p.socket != "" {
		listener, err := takeOrders(p.socket, program.obey)
		if err != nil {
			return err
		}
		defer func() { _ = listener.Close() }()
	}
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	refused := make(chan error, 1)
	go func() {
		if err := program.start(ctx); err != nil && !errors.Is(err, service.ErrStopped) {
			refused <- err
			stop()
			return
		}
		for range hangups {
			_, _ = program.obey(order{Verb: reloadVerb}) // the log has the outcome
		}
	}()
	err = runner.Serve(ctx)
	if len(refused) > 0 {
		return <-refused
	}
	return Failed(err)
}
