package live

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file backs a running deployment up, loses every folder and disk, and restores it.

// backUp copies the agents' folders while they run.
func (r *room) backUp(ctx context.Context) {
	r.try(os.WriteFile(r.path("passphrase"), []byte(rand.Text()), 0o600))
	r.note(diary.Entry{Kind: diary.Backup})
	for _, node := range r.targets("agents") {
		// The manual copies a machine's whole data folder, which has its process's log. Here all machines share one.
		logs, _ := filepath.Glob(r.path("disks", "writes-*")) // the pattern is sound
		for _, folder := range append([]string{r.path("disks", node)}, logs...) {
			to := r.path("data", r.machineOf(node), filepath.Base(folder))
			// A file may go while it is being copied.
			r.try(await(ctx, "a copy of "+folder, func() bool { return mirror(folder, to) == nil }))
		}
	}
	backup := []string{"backup", r.path("site"), "--inventory", r.path("inventory.toml"), "--passphrase-file", r.path("passphrase"), "--out", r.path("backup"), r.path("data", "witness")}
	r.ran(ctx, outcome{"backup refused", 2, "two"}, backup...)
	r.give(ctx, append(backup, r.path("data", "one"), r.path("data", "two"))...)
}

// unpack restores the backup in place of the deployment's folder and every disk. It first tries a copy that is cut short.
func (r *room) unpack(ctx context.Context) {
	restore := []string{"restore", "--passphrase-file", r.path("passphrase"), "--out", r.path("restored")}
	whole, err := os.ReadFile(r.path("backup"))
	if r.try(err); r.err != nil {
		return
	}
	r.try(errors.Join(os.RemoveAll(r.path("site")), os.RemoveAll(r.path("disks")), os.WriteFile(r.path("torn"), whole[:len(whole)-1], 0o600)))
	r.ran(ctx, outcome{"backup refused", 2, "torn"}, append(restore, r.path("torn"))...)
	r.give(ctx, append(restore, r.path("backup"))...)
	in := func(name string) string { return r.path("restored", name) }
	r.give(ctx, "deploy", in("plan.jsonl.gz"), "--grid", in("grid.toml"), "--inventory", in("inventory.toml"), "--out", in("site"))
	r.try(os.Rename(in("site"), r.path("site")))
	folders, _ := filepath.Glob(in("data/*/*")) // the pattern is sound
	for _, folder := range folders {
		r.try(mirror(folder, r.path("disks", filepath.Base(folder))))
	}
}

// restoreBackup gives an order and a hold just before the backup, which the witness's copy lacks, and another order after it.
func (r *room) restoreBackup(ctx context.Context) {
	const job = "backed-up"
	hold := diary.Entry{Op: diary.Place, Node: "r0.7", Says: job, Path: "PUT /relays/F1.R8/hold?reason=work&id=" + job + "&by=" + diary.Crew(job)}
	r.try(r.awaitAgents(ctx))
	heal := r.isolate(r.nodes("witness")...)
	r.stand(ctx, 1, "ada", "before", r.fast(0))
	r.obtain(ctx, hold)
	r.obtain(ctx, r.history(0, 0, 0))
	told := time.Since(r.start)
	r.backUp(ctx)
	heal()
	r.stand(ctx, 0, "bo", "after", r.fast(1))
	sleep(ctx, r.scale(3*time.Second))

	r.replacing.Lock()
	defer r.replacing.Unlock()
	r.unplug(r.targets("everything")...)
	r.note(diary.Entry{Kind: diary.Lost})
	if r.unpack(ctx); r.err != nil {
		return
	}
	r.learnKeys()
	r.ship(r.machines()...)
	r.boot(r.targets("everything")...)
	r.shutOut(ctx, "bo")
	r.shutOut(ctx, "operate")
	for person := range staff {
		if person != "leaver" {
			r.try(os.Remove(r.tokenFile(person)))
			r.give(ctx, "users", "renew", r.path("site"), person, "--out", r.tokenFile(person))
			r.try(r.readToken(person, r.tokenFile(person)))
		}
	}
	r.reloadAPIs(ctx)
	r.try(r.readTokens())
	r.startOutstation(ctx)
	r.beginAgain(ctx, "")

	zone := r.obtain(ctx, diary.Entry{Op: "zone", Path: "GET /zones/F1"})
	r.outcome("backup keeps", bit(slices.Contains(zone.HoldList, diary.Hold{ID: job, By: diary.Crew(job)})), 1, "holds from just before the backup")
	for via := range centres {
		r.obtain(ctx, r.history(via, 0, told))
	}
	hold.Op, hold.Path = diary.Lift, strings.Replace(hold.Path, "PUT", "DELETE", 1)
	r.obtain(ctx, hold)
	r.cancel(ctx, 0, "ada", "before")
	r.cancel(ctx, 1, "bo", "after")
	r.insist(ctx, spec.Normal)
}
