package commands

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func init() { subcommands = append(subcommands, newRecord) }

func newRecord() *cobra.Command {
	return &cobra.Command{
		Use:   "record RELAY TIME DATA...",
		Short: "Say which group a relay was on at a time, and under which certificate",
		Long: "Read the retained record from the data folders, or copies, of the agents of the relay's zone.\n" +
			"RELAY is a name such as r3.7, and TIME is like 2030-05-01T12:00:00Z. The answer is JSON.\n\n" +
			"After a fresh install, give it an old data folder, or any folder under earlier, and the relay's old number.\n" +
			"For the API to read such a folder, move it into earlier in a running agent's data folder, and restart that agent.",
		Args: cobra.MinimumNArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			var relay node.ID
			if err := relay.UnmarshalText([]byte(args[0])); err != nil {
				return err
			}
			at, err := time.Parse(time.RFC3339, args[1])
			if err != nil {
				return fmt.Errorf("%q is not a time with its zone, such as 2030-05-01T12:00:00Z", args[1])
			}
			var dirs []string
			for _, data := range args[2:] {
				if _, err := os.Stat(data); err != nil {
					return err
				}
				dirs = append(dirs, filepath.Join(data, record.Folder))
			}
			stay, err := query.Query(dirs, relay, at)
			if err != nil {
				return err
			}
			return failed(files.WriteIndented(cmd.OutOrStdout(), stay))
		},
	}
}
