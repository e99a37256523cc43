package backup

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"filippo.io/age"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Sources is what a backup is made of.
type Sources struct {
	// Earlier is where Write has moved a file that had the backup's name, if there was one.
	Earlier string

	site, inventory string
	// registers are the inventory's.
	registers []inventory.Register
	apiFolder string
	data      []string
	taken     time.Time
	zones     map[int][]*agent
}

// mostFlaws are named in an error.
const mostFlaws = 5

// agent is one of the deployment's, with the best of its folders that has been found.
type agent struct {
	deploy.Agent
	folder
}

// agentsOf lists a deployment's agents by zone.
func agentsOf(d *deploy.Deployment) (map[int][]*agent, error) {
	agents, err := d.Agents()
	zones := map[int][]*agent{}
	for _, a := range agents {
		zones[a.ID.Zone()] = append(zones[a.ID.Zone()], &agent{Agent: a})
	}
	return zones, err
}

// openWhole refuses a deployment of which a restore could give back only a part.
func openWhole(site string) (*deploy.Deployment, error) {
	d, err := deploy.Open(site)
	if err != nil {
		return nil, err
	}
	return d, refuseFlaws(site, d.Flaws().Causes())
}

func refuseFlaws(site string, causes []string) error {
	if len(causes) == 0 {
		return nil
	}
	return mistake("%s could not be restored whole, so no backup is written. Put these files back, or remove them and give epochrelay deploy again:\n  %s",
		site, strings.Join(words.First(causes, mostFlaws), "\n  "))
}

// Find reads a deployment, and looks for its agents in some machines' data folders. Those may be copies, or be in use.
func Find(site, inventoryFile string, data []string) (*Sources, error) {
	d, err := openWhole(site)
	if err != nil {
		return nil, err
	}
	zones, err := agentsOf(d)
	if err != nil {
		return nil, err
	}
	inv, err := inventory.Read(inventoryFile)
	if err != nil {
		return nil, err
	}
	s := &Sources{site: site, inventory: inventoryFile, registers: inv.Registers, data: data, taken: time.Now().UTC(), zones: zones}
	for _, machine := range slices.Sorted(maps.Keys(d.Machines)) {
		if slices.ContainsFunc(d.Machines[machine], func(id node.ID) bool { return id.Role() == node.RoleOperator }) {
			s.apiFolder = d.Folder(machine)
		}
		if !slices.ContainsFunc(inv.Machines, func(m inventory.Machine) bool { return m.Name == machine }) {
			return nil, fmt.Errorf("%s is not the inventory of %s: it has no machine %q", inventoryFile, site, machine)
		}
	}
	for _, dir := range data {
		var stores disk.Reader
		if _, err := os.ReadDir(dir); err != nil {
			return nil, err
		}
		for _, a := range s.agents() {
			if err := a.lookIn(&stores, filepath.Join(dir, a.ID.String()), d); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

func (s *Sources) agents() (all []*agent) {
	for _, zone := range slices.Sorted(maps.Keys(s.zones)) {
		all = append(all, s.zones[zone]...)
	}
	return all
}

// lookIn takes a folder for the agent's if it is the best so far.
func (a *agent) lookIn(stores *disk.Reader, path string, d *deploy.Deployment) error {
	found, err := readFolder(stores, path, &a.Agent, d)
	if err == nil && found.better(&a.folder) {
		a.folder = found
	}
	return err
}

// lacking lists the agents whose folders do not count, unless most of the zone's do.
func lacking(agents []*agent) []*agent {
	missing := slices.DeleteFunc(slices.Clone(agents), func(a *agent) bool { return a.counts })
	if len(agents)-len(missing) >= node.Majority(len(agents)) {
		return nil
	}
	return missing
}

// Lack says whose folders are needed for every zone to have most of its agents', or is empty. Fewer may miss a confirmed hold.
func (s *Sources) Lack() string {
	short, machines := 0, map[string]bool{}
	for _, agents := range s.zones {
		missing := lacking(agents)
		if missing == nil {
			continue
		}
		short++
		for _, a := range missing {
			machines[a.Machine] = true
		}
	}
	if short == 0 {
		return ""
	}
	return fmt.Sprintf("no up-to-date log could be read for most agents of %s. Those agents are on %s", words.Count(short, "zone"), strings.Join(slices.Sorted(maps.Keys(machines)), ", "))
}

// Write makes the backup. An earlier file of that name stays until a trial has restored the new one, and is then Earlier.
//
// `backup` never replaces a file. One that has the name already is renamed, to end in `.before-` and the time of the new backup.
// A backup is a gzipped tar archive, encrypted with age. It includes the records of earlier deployments. It leaves out the
// API's events, and what relays' and sites' nodes remember, since an old copy of that would be wrong.
//
//reference:deployment Backups
func (s *Sources) Write(file string, to age.Recipient, key age.Identity) error {
	for _, dir := range append([]string{s.site}, s.data...) {
		if within(dir, file) {
			return mistake("%s is inside %s, which it is to outlive", file, dir)
		}
	}
	out, err := files.Create(file, files.Secret)
	if err != nil {
		return err
	}
	defer out.Discard()
	if err := s.writeTried(out, to, key); err != nil {
		return err
	}
	if err := s.keepEarlier(file, out); err != nil {
		return err
	}
	err = out.Commit()
	if err != nil && s.Earlier != "" {
		return fmt.Errorf("%w. The earlier backup is now %s", err, s.Earlier)
	}
	return err
}

// keepEarlier moves a file out of the next backup's way, once that is on disk. A refusal would leave a nightly script with no new backup.
func (s *Sources) keepEarlier(file string, next *files.Output) error {
	info, err := os.Stat(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err
	}
	if file, err = filepath.EvalSymlinks(file); err != nil {
		return err
	}
	if err := cmp.Or(next.Flush(), next.File().Sync()); err != nil {
		return fmt.Errorf("%s is left as it was: %w", file, err)
	}
	s.Earlier = file + ".before-" + time.Now().UTC().Format("20060102T150405.000Z")
	return os.Rename(file, s.Earlier)
}

func (s *Sources) pack(w io.Writer, to age.Recipient) error {
	sealed, err := age.Encrypt(w, to)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(sealed)
	a := archive{tar.NewWriter(packed)}
	if err := s.fill(a); err != nil {
		return err // with no ending, so that a pipe's reader cannot take it for whole
	}
	return cmp.Or(a.Close(), packed.Close(), sealed.Close())
}

func within(dir, file string) bool {
	dir, _ = filepath.Abs(dir)
	file, _ = filepath.Abs(file)
	relative, err := filepath.Rel(dir, file)
	return err == nil && filepath.IsLocal(relative)
}

func (s *Sources) fill(to archive) error {
	text, _ := json.Marshal(head{version, s.taken, s.newestLogs()}) // it is plain data
	if err := to.put(&tar.Header{Name: headFile, Size: int64(len(text)), Mode: int64(files.Secret), ModTime: s.taken}, bytes.NewReader(text)); err != nil {
		return err
	}
	if err := to.addFile(InventoryFile, s.inventory); err != nil {
		return err
	}
	for _, r := range s.registers {
		if err := to.addFile(path.Clean(r.File), filepath.Join(filepath.Dir(s.inventory), r.File)); err != nil {
			return err
		}
	}
	if err := files.Locked(s.site, func() error { return s.addSite(to) }); err != nil {
		return err
	}
	for _, a := range s.found() {
		for _, name := range []string{record.MembersFile, record.Folder, record.EarlierFolder} {
			if err := to.add(path.Join(dataOf(a.Machine, a.ID), name), filepath.Join(a.path, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// addSite also puts the plan and the grid beside the site, since deploy takes no input from the folder that it writes.
func (s *Sources) addSite(to archive) error {
	for _, name := range []string{plan.FileName, api.GridFile} {
		if s.apiFolder == "" {
			break
		}
		if err := to.add(name, filepath.Join(s.apiFolder, name)); err != nil {
			return err
		}
	}
	return to.addFolder(SiteFolder, s.site)
}

func (s *Sources) found() []*agent {
	return slices.DeleteFunc(s.agents(), func(a *agent) bool { return a.path == "" })
}

// newestLogs falls back on folders that do not count only for a zone that has too few others.
func (s *Sources) newestLogs() map[int][]byte {
	blobs := map[int][]byte{}
	for zone, agents := range s.zones {
		newest, short := new(folder), lacking(agents) != nil
		for _, a := range agents {
			if (a.counts || short) && a.hasNewerLog(newest) {
				newest, blobs[zone] = &a.folder, a.blob
			}
		}
	}
	return blobs
}
