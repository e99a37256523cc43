package commands

import (
	"bufio"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func init() { subcommands = append(subcommands, newEmulate) }

func newEmulate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "emulate",
		Short: "Stand in for a relay or an inverter on its own protocol",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newEmulateRelay(), newEmulateInverter(), newEmulateFeeder())
	return cmd
}

func newEmulateRelay() *cobra.Command {
	var (
		mmsAddress, modbusAddress string
		groups                    uint8
		watchdog                  bool
	)
	cmd := &cobra.Command{
		Use:   "relay",
		Short: "Serve a relay's setting groups over IEC 61850 MMS and Modbus TCP",
		Long: `Serve a relay's setting groups over IEC 61850 MMS and Modbus TCP. Its last group is its default.
Lines on standard input turn its knobs: refuse on|off, slow DURATION, drop DURATION, pickup on|off, panel GROUP.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if groups == 0 {
				return errors.New("--groups must be at least 1")
			}
			log := slog.New(slog.NewTextHandler(cmd.OutOrStdout(), nil))
			bench := &emulate.Bench{Switched: func(group plan.Group, cause node.Cause) { log.Info("switched", "group", group, "cause", cause) }}
			relay := emulate.NewRelay(emulate.RelaySpec{Groups: plan.Group(groups), Default: plan.Group(groups), Watchdog: watchdog, Elements: bench})
			return serveEmulator(cmd, log, func(ports ...*emulate.Port) emulate.Knobs { return relay.Knobs(bench, ports...) },
				emulatedPort{"mms", mmsAddress, relay.ServeMMS}, emulatedPort{"modbus", modbusAddress, relay.ServeModbus})
		},
	}
	cmd.Flags().StringVar(&mmsAddress, "mms", "", "serve MMS at this `address`, such as 127.0.0.1:10102")
	cmd.Flags().StringVar(&modbusAddress, "modbus", "", "serve Modbus TCP at this `address`, such as 127.0.0.1:1502")
	cmd.Flags().Uint8Var(&groups, "groups", 6, "number of setting groups")
	cmd.Flags().BoolVar(&watchdog, "watchdog", true, "go to the default group whenever the countdown is at zero")
	cmd.MarkFlagsOneRequired("mms", "modbus")
	return cmd
}

func newEmulateInverter() *cobra.Command {
	var (
		address string
		plain   bool
	)
	cmd := &cobra.Command{
		Use:   "inverter",
		Short: "Serve a 1 MW inverter over SunSpec Modbus",
		Long: `Serve a 1 MW inverter over SunSpec Modbus. It starts with no sun.
Lines on standard input turn its knobs: sun SHARE|off, refuse on|off, slow DURATION, drop DURATION.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			log := slog.New(slog.NewTextHandler(cmd.OutOrStdout(), nil))
			inverter := emulate.NewInverter(emulate.InverterSpec{Plain: plain, Changed: func(s emulate.InverterState) {
				log.Info("changed", "connected", s.Output.Connected, "output_kw", s.Output.Output, "offered_kw", s.Offered.Output, "limit_kw", s.Limit)
			}})
			return serveEmulator(cmd, log, inverter.Knobs, emulatedPort{"sunspec", address, inverter.ServeModbus})
		},
	}
	cmd.Flags().StringVar(&address, "modbus", "", "serve at this `address`, such as 127.0.0.1:1502")
	cmd.Flags().BoolVar(&plain, "plain", false, "leave out model 122, which gives the available power")
	cmd.MarkFlagsOneRequired("modbus")
	return cmd
}

type emulatedPort struct {
	protocol, address string
	serve             func(io.ReadWriter) error
}

// serveEmulator serves the ports that have an address, until a signal comes.
func serveEmulator(cmd *cobra.Command, log *slog.Logger, knobsOf func(...*emulate.Port) emulate.Knobs, wanted ...emulatedPort) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var ports []*emulate.Port
	for _, w := range wanted {
		if w.address == "" {
			continue
		}
		port, err := emulate.Listen(w.address, w.serve)
		if err != nil {
			return err
		}
		defer port.Close()
		ports = append(ports, port)
		log.Info("listening", "protocol", w.protocol, "address", port.Address())
	}
	go func() {
		knobs := knobsOf(ports...)
		for lines := bufio.NewScanner(cmd.InOrStdin()); lines.Scan(); {
			if err := knobs.Turn(lines.Text()); err != nil {
				log.Error("knob not turned", "error", err)
			}
		}
	}()
	<-ctx.Done()
	return nil
}
