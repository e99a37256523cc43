package live

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file gives the cluster what it must refuse: bad requests, bad files, old datagrams, another plan.

// blunderer makes requests that must be refused. If one took effect, a reading would show forbidden, or a hold.
func (c *cluster) blunderer(ctx context.Context, site spec.Site) {
	good, zone := fmt.Sprintf(`{"connected":true,"output":0.%d}`, forbidden), "/zones/"+c.plan.Zones[0].Name
	status := "PUT /sites/" + site.Name + "/status"
	send := func(code int, says, path, body string, header ...string) {
		c.request(diary.Entry{Op: "bad", Code: code, Says: says, Path: path}, body, header...)
	}
	for sleep(ctx, time.Second) {
		c.replacing.RLock()
		send(http.StatusUnauthorized, "unauthenticated", status, good, "Authorization", "")
		send(http.StatusUnauthorized, "unauthenticated", status, good, "Authorization", c.token("operate")+"X")
		send(http.StatusUnauthorized, "unauthenticated", "GET /../metrics", "", "Authorization", "")
		send(http.StatusUnauthorized, "unauthenticated", "GET /events/stream", "", "Authorization", "")
		send(http.StatusForbidden, "forbidden", status, good, "Authorization", c.token("read"))
		send(http.StatusForbidden, "forbidden", "PUT "+zone+"/hold", "", "Authorization", c.token("read"))
		send(http.StatusForbidden, "cross_origin", status, good, "Origin", "http://elsewhere.invalid")
		send(http.StatusRequestEntityTooLarge, "too_large", status, good+strings.Repeat(" ", 10_000))
		send(http.StatusBadRequest, "bad_request", status, good[:len(good)-1])
		send(http.StatusBadRequest, "bad_request", status, `{"connected":true,"output":7.77}`)
		send(http.StatusBadRequest, "bad_request", status, `{"force":true,`+good[1:])
		send(http.StatusBadRequest, "bad_request", status+"?wait=31s", good)
		send(http.StatusBadRequest, "bad_request", "PUT "+zone+"/hold?for=1h", "")
		send(http.StatusNotFound, "not_found", "PUT /sites/nowhere/status", good)
		send(http.StatusNotFound, "not_found", "POST "+zone+"/drills/partition", "")
		send(http.StatusMethodNotAllowed, "method_not_allowed", "POST "+zone+"/hold", "")
		c.replacing.RUnlock()
	}
}

// startWrongly starts a second copy of an agent, on a port of its own, with files that it must refuse.
func (c *cluster) startWrongly(ctx context.Context) error {
	const node = "a0.0"
	key := func(node string) ([]byte, error) {
		return os.ReadFile(strings.TrimSuffix(c.processes[node].config, "json") + "key")
	}
	config, err := os.ReadFile(c.processes[node].config)
	config = regexp.MustCompile(`"listen":"[^"]*"`).ReplaceAll(config, []byte(`"listen":"`+c.subnet+`6:0"`))
	for i, try := range []struct {
		owner string
		mode  os.FileMode
		due   outcome
	}{
		{node, 0o640, outcome{"start refused", 2, "mode 0640"}},
		{"a0.1", 0o600, outcome{"start refused", 2, "a0.1"}},
		{node, 0o600, outcome{"start refused", 3, "another agent"}},
	} {
		dir := c.path(fmt.Sprint("wrong-", i))
		secret, keyErr := key(try.owner)
		file := filepath.Join(dir, node)
		if err = cmp.Or(err, keyErr, os.Mkdir(dir, 0o700), os.WriteFile(file+".json", config, 0o644), os.WriteFile(file+".key", secret, 0o600),
			os.Chmod(file+".key", try.mode), c.awaitLine(ctx, node, "started")); err != nil {
			return err
		}
		c.ran(ctx, try.due, c.arguments(node, file+".json")...)
	}
	return nil
}

// suspects are a relay, a site with no device, and an agent that its zone can spare.
var suspects = []string{"r0.0", "s1", "a1.4"}

// relive gives each suspect a new life in which it must achieve nothing, and copies the logs of it.
func (c *cluster) relive(ctx context.Context, how string, prepare func(node string) error, during func()) (err error) {
	for _, node := range suspects {
		c.processes[node].kill()
		c.note(diary.Entry{Kind: diary.Fail, Op: how, Node: node})
		if err = cmp.Or(prepare(node), c.launch(node), c.awaitLine(ctx, node, "started")); err != nil {
			return err
		}
	}
	during()
	for _, node := range suspects {
		err = errors.Join(err, c.copyLog(node, c.processes[node].logFrom, ""))
		c.note(diary.Entry{Kind: diary.Heal, Op: how, Node: node})
	}
	return err
}

// replay lets the suspects' new lives hear only what their old ones did. Once they are back, their
// peers hear the old lives again.
func (c *cluster) replay(ctx context.Context, length time.Duration) error {
	play := copyTapes(c.network.choose(func(w *wire) bool { return slices.Contains(suspects, w.from) || slices.Contains(suspects, w.to) }))
	err := c.relive(ctx, diary.Replay, func(node string) error { return c.begin("cut", node) }, func() {
		play()
		sleep(ctx, length)
	})
	for _, node := range suspects {
		err = errors.Join(err, c.end("cut", node))
	}
	sleep(ctx, length)
	play()
	return err
}

// otherPlan runs the suspects with another plan's digest, among peers that keep theirs.
func (c *cluster) otherPlan(ctx context.Context, length time.Duration) error {
	ours, other := []byte(c.plan.Digest), []byte(diary.OtherDigest+c.plan.Digest[len(diary.OtherDigest):])
	swap := func(node string, from, to []byte) error {
		text, err := os.ReadFile(c.processes[node].config)
		return cmp.Or(err, os.WriteFile(c.processes[node].config, bytes.ReplaceAll(text, from, to), 0o644))
	}
	refuses := func(node, peer string) bool {
		return c.timesInLog(node, `"msg":"peer refused".*"peer":"`+peer+`".*`+diary.OtherDigest+`.*\n`) > 0
	}
	var logErr error
	err := c.relive(ctx, diary.OtherPlan, func(node string) error { return swap(node, ours, other) }, func() {
		sleep(ctx, length)
		peers := slices.DeleteFunc(c.targets("agents"), func(node string) bool { return slices.Contains(suspects, node) })
		_ = await(ctx, "refusals", func() bool { // the diary will show any that never came
			return !slices.ContainsFunc(suspects, func(node string) bool {
				return !refuses(node, `[^"]*`) || !slices.ContainsFunc(peers, func(peer string) bool { return refuses(peer, node) })
			})
		})
		for _, peer := range peers {
			logErr = errors.Join(logErr, c.copyLog(peer, c.processes[peer].logFrom, "peer refused"))
		}
	})
	for _, node := range suspects {
		c.processes[node].kill()
		err = errors.Join(err, swap(node, other, ours), c.launch(node))
	}
	return errors.Join(err, logErr)
}
