package commands

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
)

func init() { subcommands = append(subcommands, newBackup, newRestore) }

const shortestPassphrase = 16

func newBackup() *cobra.Command {
	var inventoryFile, passphraseFile, out string
	var partial bool
	cmd := &cobra.Command{
		Use:   "backup SITE DATA... --inventory INVENTORY.toml --passphrase-file FILE --out FILE",
		Short: "Put all that cannot be made again into one encrypted file",
		Long: "Back up the deployment in SITE with its keys and inventory, and each zone's log and record.\n" +
			"Each DATA is the " + nodeconfig.StateFolder + " of a machine that has agents, or a fresh copy of it. The nodes may run meanwhile.\n\n" +
			"The folders are taken to be as of now, so copy them just before. Until the zones are begun, add --partial.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			to, key, err := readPassphrase(passphraseFile)
			if err != nil {
				return err
			}
			sources, err := backup.Find(args[0], inventoryFile, args[1:])
			if err != nil {
				return err
			}
			switch lack := sources.Lack(); {
			case lack == "":
			case partial:
				printNotes(cmd, []string{"holds and record may be missing, since " + lack})
			default:
				return fmt.Errorf("%s: give those machines' data folders too, fetched since their last change, or --partial to do without", lack)
			}
			if err := sources.Write(out, to, key); err != nil {
				return backupError(err)
			}
			if sources.Earlier != "" {
				cmd.PrintErrf("The earlier %s is kept as %s.\n", out, sources.Earlier)
			}
			cmd.PrintErrf("Wrote %s. Keep it away from the machines, and its passphrase apart from it.\n", out)
			return nil
		},
	}
	requiredText(cmd, &inventoryFile, "inventory", "the `file` that the deployment was made from")
	requiredText(cmd, &passphraseFile, "passphrase-file", fmt.Sprintf("a private `file` with a passphrase of %d characters or more", shortestPassphrase))
	requiredText(cmd, &out, "out", "the `file` to write")
	cmd.Flags().BoolVar(&partial, "partial", false, "write it though most of a zone's agents are missing")
	return cmd
}

func newRestore() *cobra.Command {
	var passphraseFile, out string
	cmd := &cobra.Command{
		Use:   "restore FILE --passphrase-file FILE --out DIR",
		Short: "Make a deployment again from its backup, with new keys",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, key, err := readPassphrase(passphraseFile)
			if err != nil {
				return err
			}
			restored, err := backup.Restore(args[0], key, out)
			if err != nil {
				return backupError(err)
			}
			if len(restored.Missing) > 0 {
				printNotes(cmd, []string{fmt.Sprintf("the backup lacks these files, or has them damaged, as kept in %s. Give epochrelay deploy again before you install anything:\n  %s",
					filepath.Join(out, backup.DamagedFolder), strings.Join(restored.Missing, "\n  "))})
			}
			fmt.Fprintf(cmd.OutOrStdout(), afterRestore, restored.Taken.Format(time.RFC3339), filepath.Join(out, backup.DataFolder), nodeconfig.StateFolder, filepath.Join(out, backup.SiteFolder))
			return nil
		},
	}
	requiredText(cmd, &passphraseFile, "passphrase-file", "a private `file` with the backup's passphrase")
	requiredText(cmd, &out, "out", "a new or empty `folder`")
	return cmd
}

const afterRestore = `Restored the backup of %s. Holds, orders, changes of plan and the record since then are lost.
Every key and token is new. Each person in epochrelay users list needs epochrelay users renew.
1. Copy %s/NAME to %s on each machine that has lost its agents.
2. Install %s/machines/NAME on every machine.
3. Give epochrelay ctl begin --all, with --bypassed for each relay that is bypassed now.
4. Bring each zone's holds and orders up to date, and then release its hold lost-log.
`

// readPassphrase makes both halves of a key of the words in a file.
func readPassphrase(path string) (age.Recipient, age.Identity, error) {
	input, err := files.Open(path) // so that no output replaces it
	if err != nil {
		return nil, nil, err
	}
	defer input.Close() //nolint:errcheck // read only
	words, err := files.ReadSecret(path, "passphrase")
	if err != nil {
		return nil, nil, err
	}
	passphrase := strings.Join(words, " ")
	if len(passphrase) < shortestPassphrase {
		return nil, nil, fmt.Errorf("%s: a passphrase has at least %d characters", path, shortestPassphrase)
	}
	to, toErr := age.NewScryptRecipient(passphrase)
	key, err := age.NewScryptIdentity(passphrase)
	return to, key, errors.Join(toErr, err)
}

func backupError(err error) error {
	if _, mistaken := errors.AsType[backup.Mistake](err); mistaken {
		return err
	}
	return failed(err)
}
