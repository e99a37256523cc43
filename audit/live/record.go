package live

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file questions the retained record.

// question draws one of a zone's relays, and a time that is past.
func (c *cluster) question(d dice, op string, z *spec.Zone) (call diary.Entry, relay, when string) {
	i, at := d.IntN(len(z.Relays)), d.below(time.Since(c.start)-time.Second).Truncate(time.Millisecond)
	call = diary.Entry{Op: op, Node: fmt.Sprintf("r%d.%d", z.Index, i), Value: int(at.Milliseconds())}
	return call, z.Relays[i].Name, c.start.Add(at).UTC().Format(time.RFC3339Nano)
}

func (c *cluster) historian(ctx context.Context, z *spec.Zone) {
	d := c.dice("historian", z.Index)
	for sleep(ctx, 2*time.Second); sleep(ctx, 100*time.Millisecond); {
		call, relay, when := c.question(d, "record", z)
		call.Path = fmt.Sprintf("GET /relays/%s/record?at=%s", relay, when)
		c.request(call, "")
	}
}

// label makes an agent's folder its deployment's, or a record in it would be set aside as a stranger's.
func (c *cluster) label(node string) error {
	var config struct{ Deployment string }
	text, err := os.ReadFile(c.configOf(node))
	if err = errors.Join(err, json.Unmarshal(text, &config)); err != nil {
		return err
	}
	return os.WriteFile(c.path("disks", node, "members.json"), fmt.Appendf(nil, `{"version": 1, "deployment": %q, "names": {}}`, config.Deployment), 0o600)
}

// seedRecord gives an agent that has no record more days of one than it is to keep.
func (c *cluster) seedRecord(node string) error {
	dir := c.path("disks", node, "record")
	if _, err := os.Stat(dir); node[0] != 'a' || err == nil || c.mixed() {
		return nil
	}
	first, err := time.Parse(time.DateOnly, diary.FirstDay)
	if err == nil {
		err = errors.Join(os.MkdirAll(dir, 0o700), c.label(node))
	}
	for day := 0; err == nil && day < diary.OldDays; day++ {
		err = os.WriteFile(filepath.Join(dir, first.AddDate(0, 0, day).Format(time.DateOnly)+".jsonl"), nil, 0o600)
	}
	return err
}

// inspectCopies asks about a calm time that is old enough to have been copied, with the leader's folder and without.
func (c *cluster) inspectCopies(ctx context.Context, z *spec.Zone, folders []string) {
	leader, _ := c.leaders.Load(z.Index)
	others := slices.DeleteFunc(slices.Clone(folders), func(folder string) bool { return filepath.Base(folder) == leader })
	when := time.Now().Add(-17 * time.Second)
	for i := range z.Relays {
		call := diary.Entry{Op: "folders", Node: fmt.Sprintf("r%d.%d", z.Index, i), Value: int(when.Sub(c.start).Milliseconds())}
		args := []string{"record", call.Node, when.UTC().Format(time.RFC3339Nano)}
		c.byCommand(ctx, call, slices.Concat(args, folders)...)
		call.Op = "copies"
		c.byCommand(ctx, call, slices.Concat(args, others)...)
	}
}

func (c *cluster) days(node string) (names []string, err error) {
	files, err := os.ReadDir(c.path("disks", node, "record"))
	for _, file := range files {
		if !file.IsDir() {
			names = append(names, file.Name())
		}
	}
	return names, err
}

// inspectRecords reads the record from the agents' folders, and lists the days that the leaders keep.
func (c *cluster) inspectRecords(ctx context.Context) error {
	for _, z := range c.plan.Zones {
		folders, _ := filepath.Glob(c.path("disks", fmt.Sprintf("a%d.*", z.Index))) // the pattern is sound
		for range 15 {
			call, _, when := c.question(c.script, "folders", z)
			c.byCommand(ctx, call, append([]string{"record", call.Node, when}, folders...)...)
		}
		if !c.Short {
			c.inspectCopies(ctx, z, folders)
		}
	}
	for _, node := range c.targets("leaders") {
		var names []string
		var err error
		// A new leader removes old days as it first writes.
		_ = await(ctx, "old days to go", func() bool { // the diary will show any that stay
			names, err = c.days(node)
			return err != nil || len(names) <= diary.KeptDays
		})
		if err != nil {
			return err
		}
		body, _ := json.Marshal(names) // strings can be written
		c.note(diary.Entry{Kind: diary.Days, Node: node, Body: body})
	}
	return nil
}
