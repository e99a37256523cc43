package commands

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
)

func init() { subcommands = append(subcommands, newUsers) }

const reloadAPIs = "It takes effect at each API once you copy its machine's folder to it and reload it."

func newUsers() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "users",
		Short: "Add, list and remove the people who may use the API",
		Long: "Each person has a token, a role and their zones, and the record takes their name from the token.\nDIR is the deployment's folder. After a change, copy each API's folder to its machine and reload it.\n\n" +
			"No other node needs that, and a rollout need not be finished first.\n" +
			"To change a person's role or zones, remove them and add them again.",
		Args: cobra.NoArgs,
		RunE: showHelp,
	}
	var role, out string
	var zones []string
	add := usersCommand("add DIR NAME", "Add a person, and write their token", func(cmd *cobra.Command, d *deploy.Deployment, name string) error {
		return addUser(cmd, d, users.User{Name: name, Role: users.Role(role), Zones: zones}, cmp.Or(out, name+".token"))
	})
	add.Flags().StringVar(&role, "role", "", "reader, operator or supervisor")
	add.Flags().StringSliceVar(&zones, "zones", nil, "the `feeders` in which they may give orders: names, or patterns such as 'N*' or '*'")
	renew := usersCommand("renew DIR NAME", "Write a new token for a person, and revoke their old one", func(cmd *cobra.Command, d *deploy.Deployment, name string) error {
		return issueToken(cmd, d, name, cmp.Or(out, name+".token"), func(token users.Hash) error { return d.Access().RenewUser(name, token) })
	})
	for _, issuing := range []*cobra.Command{add, renew} {
		issuing.Flags().StringVar(&out, "out", "", "a new `file` for the token (default NAME.token)")
	}
	cmd.AddCommand(add, renew, usersCommand("remove DIR NAME", "Remove a person, and revoke their token", removeUser), usersCommand("list DIR", "List the people", listUsers))
	return cmd
}

// usersCommand makes a subcommand that takes the arguments in its use. Its last is the name.
func usersCommand(use, short string, run func(*cobra.Command, *deploy.Deployment, string) error) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(strings.Count(use, " ")), RunE: func(cmd *cobra.Command, args []string) error {
		d, err := deploy.Resume(args[0])
		if err != nil {
			return err
		}
		return run(cmd, d, args[len(args)-1])
	}}
}

func usersError(err error) error {
	if _, refused := errors.AsType[deploy.UserError](err); refused {
		return err
	}
	return deployError(err)
}

func addUser(cmd *cobra.Command, d *deploy.Deployment, u users.User, file string) error {
	if err := u.Check(); err != nil {
		return err
	}
	u.Token = users.HashOf(tokenIn(file))
	people, _ := d.Access().Users() // adding will show the failure
	if i := people.Index(u.Name); i >= 0 && reflect.DeepEqual(people[i], u) {
		printToken(cmd, file)
		return nil
	}
	return issueToken(cmd, d, u.Name, file, func(token users.Hash) error {
		u.Token = token
		return d.Access().AddUser(u)
	})
}

// tokenIn is empty unless an output file has one already.
func tokenIn(file string) string {
	if info, err := os.Lstat(file); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	defer files.Release(file)
	token, _ := api.ReadToken(file)
	return token
}

// issueToken writes a token before it is listed, since only its hash is kept.
func issueToken(cmd *cobra.Command, d *deploy.Deployment, name, file string, list func(users.Hash) error) error {
	if _, err := os.Lstat(file); err == nil && !d.Access().NeverListed(tokenIn(file), name) {
		return fmt.Errorf("%s is there already: name a new file for the token with --out", file)
	}
	token := users.NewToken(d.Deployment, name)
	if err := files.Replace(file, []byte(token+"\n"), files.Secret); err != nil {
		return err
	}
	if err := list(users.HashOf(token)); err != nil {
		return usersError(errors.Join(err, os.Remove(file)))
	}
	printToken(cmd, file)
	return nil
}

func printToken(cmd *cobra.Command, file string) {
	fmt.Fprintf(cmd.OutOrStdout(), "The token is in %s, and nowhere else. %s\n", file, reloadAPIs)
}

func removeUser(cmd *cobra.Command, d *deploy.Deployment, name string) error {
	if err := d.Access().RemoveUser(name); err != nil {
		return usersError(err)
	}
	fmt.Fprintln(cmd.OutOrStdout(), "Removed. "+reloadAPIs+" Their holds and orders stand.")
	return nil
}

func listUsers(cmd *cobra.Command, d *deploy.Deployment, _ string) error {
	people, err := d.Access().Users()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "name\trole\ttoken\tzones")
	for _, u := range people {
		token := "issued"
		if u.Token == (users.Hash{}) {
			token = "none"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", u.Name, u.Role, token, strings.Join(u.Zones, ", "))
	}
	return failed(table.Flush())
}
