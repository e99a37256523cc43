package backup

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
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
	"github.com/epochrelay/epochrelay/internal/protocol/replica"
)

// Sources is what a backup is made of.
type Sources struct {
	site, inventory string
	apiFolder       string
	data            []string
	taken           time.Time
	zones           map[int][]*agent
}

// agent is one of the deployment's. folder is empty unless its log has been found.
type agent struct {
	id              node.ID
	machine, folder string
	blob            []byte
	log             replica.Copy
}

// agentsOf lists a deployment's agents by zone.
func agentsOf(d *deploy.Deployment) map[int][]*agent {
	zones := map[int][]*agent{}
	for _, machine := range slices.Sorted(maps.Keys(d.Machines)) {
		for _, id := range d.Machines[machine] {
			if id.Role() == node.RoleAgent {
				zones[id.Zone()] = append(zones[id.Zone()], &agent{id: id, machine: machine})
			}
		}
	}
	return zones
}

// Find reads a deployment, and looks for its agents in some machines' data folders. Those may be copies, or be in use.
func Find(site, inventoryFile string, data []string) (*Sources, error) {
	d, err := deploy.Open(site)
	if err != nil {
		return nil, err
	}
	inv, err := inventory.Read(inventoryFile)
	if err != nil {
		return nil, err
	}
	s := &Sources{site: site, inventory: inventoryFile, data: data, taken: time.Now().UTC(), zones: agentsOf(d)}
	for _, machine := range slices.Sorted(maps.Keys(d.Machines)) {
		if slices.ContainsFunc(d.Machines[machine], func(id node.ID) bool { return id.Role() == node.RoleOperator }) {
			s.apiFolder = d.Folder(machine)
		}
		if !slices.ContainsFunc(inv.Machines, func(m inventory.Machine) bool { return m.Name == machine }) {
			return nil, fmt.Errorf("%s is not the inventory of %s: it has no machine %q", inventoryFile, site, machine)
		}
	}
	for _, dir := range data {
		if _, err := os.ReadDir(dir); err != nil {
			return nil, err
		}
		for _, a := range s.agents() {
			if err := a.lookIn(filepath.Join(dir, a.id.String()), d); err != nil {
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

// lookIn takes a folder for the agent's if it has the newest log so far. An agent that has moved has left an older one.
func (a *agent) lookIn(folder string, d *deploy.Deployment) error {
	found, err := disk.Read(folder)
	if err != nil {
		return fmt.Errorf("%s: %w", folder, err)
	}
	if len(found.Blob) == 0 {
		return nil
	}
	log, err := replica.ReadCopy(found.Blob)
	if err != nil {
		return fmt.Errorf("%s: %w", folder, err)
	}
	owner := replica.Owner{Label: replica.Label{Deployment: d.Deployment, Feeder: log.Feeder}, Upgraded: d.Upgraded}
	if owner.Disowns(log.Label) {
		return fmt.Errorf("%s is another deployment's", folder)
	}
	if a.folder == "" || log.Newer(a.log) {
		a.folder, a.blob, a.log = folder, found.Blob, log
	}
	return nil
}

// Lack says whose folders are needed for every zone to have most of its agents', or is empty. Fewer may miss a confirmed hold.
func (s *Sources) Lack() string {
	short, machines := 0, map[string]bool{}
	for _, agents := range s.zones {
		missing := slices.DeleteFunc(slices.Clone(agents), func(a *agent) bool { return a.folder != "" })
		if len(agents)-len(missing) >= node.Majority(len(agents)) {
			continue
		}
		short++
		for _, a := range missing {
			machines[a.machine] = true
		}
	}
	if short == 0 {
		return ""
	}
	return fmt.Sprintf("no log could be read for most agents of %s. Those agents are on %s", words.Count(short, "zone"), strings.Join(slices.Sorted(maps.Keys(machines)), ", "))
}

// Write makes the backup. An earlier file of that name stays until the new one is whole.
//
// A backup is a gzipped tar archive, encrypted with age. It includes the records of earlier deployments. It leaves out the
// API's events, and what relays' and sites' nodes remember, since an old copy of that would be wrong.
//
//reference:deployment Backups
func (s *Sources) Write(file string, to age.Recipient) error {
	for _, dir := range append([]string{s.site}, s.data...) {
		if within(dir, file) {
			return mistake("%s is inside %s, which it is to outlive", file, dir)
		}
	}
	return files.Stream(file, files.Secret, func(w io.Writer) error {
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
	})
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
	if err := files.Locked(s.site, func() error { return s.addSite(to) }); err != nil {
		return err
	}
	for _, a := range s.found() {
		for _, name := range []string{record.MembersFile, record.Folder, record.EarlierFolder} {
			if err := to.add(path.Join(dataOf(a.machine, a.id), name), filepath.Join(a.folder, name)); err != nil {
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
	return slices.DeleteFunc(s.agents(), func(a *agent) bool { return a.folder == "" })
}

func (s *Sources) newestLogs() map[int][]byte {
	blobs, logs := map[int][]byte{}, map[int]replica.Copy{}
	for _, a := range s.found() {
		if zone := a.id.Zone(); blobs[zone] == nil || a.log.Newer(logs[zone]) {
			blobs[zone], logs[zone] = a.blob, a.log
		}
	}
	return blobs
}
