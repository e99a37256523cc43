package commands

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/physics/survey"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func init() { subcommands = append(subcommands, newFaults) }

func newFaults() *cobra.Command {
	var (
		request    survey.Request
		kind, show string
		asCSV      bool
	)
	cmd := &cobra.Command{
		Use:   "faults FILE",
		Short: "Print fault currents in amps for a grid, a scenario, or a model that import reads",
		Args:  cobra.ExactArgs(1),
	}
	supplied := networkFlags(cmd)
	heedAll(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if request.Type, err = fault.ParseType(kind); err != nil {
			return fmt.Errorf("--type: %w", err)
		}
		if cmd.Flags().Changed("at") && request.Line == "" {
			return errors.New("--at: applies only with --line")
		}
		g, err := readNetwork(cmd, args[0], *supplied)
		if err != nil {
			return err
		}
		faults, err := survey.New(g, request)
		if err != nil {
			return fmt.Errorf("--%w", err)
		}
		table, err := faults.Table(show)
		if err != nil {
			return fmt.Errorf("--%w", err)
		}
		fmt.Fprintln(cmd.ErrOrStderr(), faults)
		if asCSV {
			w := sheet.NewWriter(cmd.OutOrStdout(), table.Columns...)
			table.Write(w.Row)
			return failed(w.Flush())
		}
		return failed(printAmps(cmd.OutOrStdout(), table))
	}
	flags := cmd.Flags()
	flags.StringVar(&kind, "type", "all-phase", "all-phase (every phase to ground), abc, ab, bc, ca, abg, bcg, cag, ag, bg or cg")
	flags.Float64Var(&request.Ohm, "ohm", 0, "fault resistance")
	flags.StringVar(&request.Bus, "bus", "", "fault this bus alone, and not each in turn")
	flags.StringVar(&request.Line, "line", "", "fault this line alone")
	flags.Float64Var(&request.At, "at", 0.5, "the place along --line, from 0 to 1")
	flags.StringVar(&show, "show", "buses", "the table: buses, relays, lines or sources")
	flags.Float64Var(&request.Load, "load", 1, "load as a share of peak")
	flags.Float64Var(&request.SourcePU, "source-pu", 1, "factor on the sources' voltages")
	flags.BoolVar(&request.Outage, "outage", false, "the weakest case: each source loses its spare transformer, and conductors are hot")
	flags.Float64Var(&request.Output, "output", 1, "every site's output as a share of its rating")
	flags.BoolVar(&request.NoSites, "no-sites", false, "disconnect every site")
	flags.StringArrayVar(&request.Transfers, "transfer", nil, "put this transfer in force; may be repeated")
	flags.StringArrayVar(&request.Islands, "island", nil, "form this island; may be repeated")
	flags.BoolVar(&asCSV, "csv", false, "print CSV")
	cmd.MarkFlagsMutuallyExclusive("bus", "line")
	cmd.MarkFlagsMutuallyExclusive("no-sites", "output")
	return cmd
}

func readNetwork(cmd *cobra.Command, path string, supplied importer.Options) (*grid.Grid, error) {
	if importer.Handles(path) {
		supplied.CurrentsOnly = true
		g, notes, err := importer.Read(path, supplied)
		printNotes(cmd, notes)
		return g, err
	}
	if !reflect.ValueOf(supplied).IsZero() {
		return nil, fmt.Errorf("%s: the flags that supply missing data apply only to a model that import reads", path)
	}
	return scenario.ReadGrid(path)
}

func printAmps(w io.Writer, table survey.Table) error {
	aligned := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(aligned, strings.Join(table.Columns, "\t")+"\t")
	table.Write(func(cells ...any) {
		for _, cell := range cells {
			if amps, ok := cell.(float64); ok {
				cell = fmt.Sprintf("%.1f", amps)
			}
			fmt.Fprint(aligned, cell, "\t")
		}
		fmt.Fprintln(aligned)
	})
	return aligned.Flush()
}
