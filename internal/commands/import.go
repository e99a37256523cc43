package commands

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer"
)

func init() { subcommands = append(subcommands, newImport) }

func newImport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE... --out GRID.toml",
		Short: "Turn OpenDSS master files, CYME exports, CIM XML or pandapower JSON files into one grid",
		Args:  cobra.MinimumNArgs(1),
	}
	options, flags := networkFlags(cmd), cmd.Flags()
	options.Planner = newProposalJudge()
	out := flags.String("out", "", "the grid file to write")
	requireFlags(cmd, "out")
	flags.StringVar(&options.TransferList, "transfers", "", "CSV list of allowed transfers: transfer, open, close")
	flags.BoolVar(&options.ProposeTransfers, "propose-transfers", false, "allow a transfer each way over each tie between feeders")
	flags.BoolVar(&options.KeepSettings, "keep-settings", false, "keep the model's relays and reclosers on their settings, as fixed devices")
	flags.StringVar(&options.Fuses, "fuses", "", "save, or blow (the default): whether reclosers' fast shots may open before the fuses beyond them")
	flags.BoolVar(&options.FireRisk, "fire-risk", false, "give every feeder fire_risk, and propose relays and resistances that allow a fast trip")
	flags.StringVar(&options.RelayType, "relay-type", "", "the `name` of the type, built in or from --types, of each relay that names none; relays and CTs are fitted to it")
	flags.IntVar(&options.MaxDepth, "max-depth", 0, "most proposed relays in series (4, or up to 6 where faults would be out of reach)")
	flags.IntVar(&options.MaxRelays, "max-relays", 0, "most proposed relays on a feeder (20, or up to 60 likewise)")
	flags.Func("phase-fault-ohm", "highest resistance of a phase fault that must be cleared (2, or less under heavy load)", optional(&options.PhaseFaultOhm))
	flags.Func("ground-fault-ohm", "the same for a ground fault (20, or less under heavy load)", optional(&options.GroundFaultOhm))
	flags.StringVar(&options.ServiceList, "services", "", "CSV list of the lines that stand for service transformers: line")
	keep := flags.String("keep", "", "the grid `file` whose own keys, such as fire_risk, are kept (default the one that --out replaces)")
	fresh := flags.Bool("fresh", false, "keep nothing of the grid that --out replaces")
	cmd.MarkFlagsMutuallyExclusive("keep", "fresh")
	heedAll(flags)

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *fresh {
			printNotes(cmd, []string{"--fresh keeps no key of an earlier grid"})
		} else {
			options.Earlier, err = earlierGrid(*keep, *out)
		}
		if err != nil {
			return fmt.Errorf("the earlier grid's own keys cannot be kept; mend it, name another with --keep, or give --fresh: %w", err)
		}
		progress := showProgress(cmd.ErrOrStderr())
		options.Progress = progress.set
		g, notes, err := importer.ReadAll(args, *options)
		progress.stop()
		if err != nil {
			return err
		}
		printNotes(cmd, notes)
		if err := g.WriteFile(*out); err != nil {
			return failed(err)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: %s, %s, %s, %s, %d relays and fuses, %s, %s\n", *out,
			words.Count(len(g.Buses), "bus"), words.Count(len(g.Lines), "line"), words.Count(len(g.Transformers), "transformer"),
			words.Count(len(g.Feeders), "feeder"), len(g.Relays), words.Count(len(g.Sites), "site"), words.Count(len(g.Transfers), "transfer"))
		return failed(err)
	}
	return cmd
}

// earlierGrid reads the grid whose own keys are kept. It is nil if the output is yet to hold one.
func earlierGrid(keep, out string) (*grid.Grid, error) {
	if keep == "" {
		if info, _ := os.Stat(out); info == nil || !info.Mode().IsRegular() || importer.Handles(out) {
			return nil, nil
		}
	}
	defer files.Release(out)
	if keep != "" {
		return grid.ReadAsWritten(keep)
	}
	text, err := files.ReadText(out)
	isGrid := strings.Contains(text, "[[feeder]]") || files.HasTOMLKey(text, "feeder") // the first holds for a damaged one too
	if err == nil && !isGrid {
		return nil, nil
	}
	return grid.ReadAsWritten(out)
}

// networkFlags binds the flags that supply what a model lacks.
func networkFlags(cmd *cobra.Command) *importer.Options {
	options, flags := &importer.Options{}, cmd.Flags()
	flags.Float64Var(&options.SourceMVA, "source-mva", 0, "three-phase short-circuit power of each source, in place of the model's")
	flags.Float64Var(&options.SourceXR, "source-xr", 0, "the source's X/R (10 with --source-mva)")
	flags.Float64Var(&options.SourceZ0Z1, "source-z0z1", 0, "the source's Z0/Z1 (1 with --source-mva)")
	flags.Float64Var(&options.LineZ0Z1, "line-z0z1", 0, "Z0/Z1 of lines with no zero-sequence data, such as 3")
	flags.StringVar(&options.VectorGroup, "vector-group", "", "of transformers that have none, such as Dyn")
	flags.Float64Var(&options.InverterLimitPU, "inverter-limit", 0, "fault current over rated current of inverters that have none, such as 1.2")
	flags.Float64Var(&options.MachineXPU, "machine-reactance", 0, "subtransient reactance per unit of machines that have none, such as 0.2")
	flags.BoolVar(&options.FixedTaps, "fixed-taps", false, "leave regulators on the model's taps, not those for peak load")
	flags.StringVar(&options.RelayList, "relays", "", "CSV list of relays and fuses: relay, line, ...")
	flags.StringVar(&options.TypeFile, "types", "", "TOML file of relay types and curves, which the list of relays can name")
	flags.StringVar(&options.CurveList, "curves", "", "CSV list of the points of devices' curves: curve, multiple or amps, seconds")
	flags.StringVar(&options.SiteList, "sites", "", "CSV list of sites: site, bus, kind, kva, ...")
	flags.StringSliceVar((*[]string)(&options.LeaveOut), "leave-out", nil, "`items` of the model to do without, as its errors name them; * stands for any text")
	return options
}

func printNotes(cmd *cobra.Command, notes []string) {
	for _, note := range notes {
		cmd.PrintErrln("note:", note)
	}
}

// optional parses a flag whose absence differs from any number.
func optional(target **float64) func(string) error {
	return func(text string) error {
		value, err := strconv.ParseFloat(text, 64)
		*target = &value
		return err
	}
}
