package api

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

// tally counts answers by their code.
type tally struct {
	mu     sync.Mutex
	counts map[control.Code]int
}

func (t *tally) add(code control.Code) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[control.Code]int{}
	}
	t.counts[code]++
}

func (t *tally) get(code control.Code) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.counts[code]
}

// zoneMetric is a series for each zone.
type zoneMetric struct {
	name, help string
	// fresh series are left out while their zone is not live, so that no alert rests on old data.
	fresh bool
	value func(*control.Summary) any
}

func zoneMetrics() []zoneMetric {
	type z = *control.Summary
	return []zoneMetric{
		{"zone_live", "1 if the zone's leader answers.", false, func(s z) any { return map[bool]int{true: 1}[s.State == control.Live] }},
		{"zone_age_seconds", "Time since the leader's last answer.", false, func(s z) any { return s.AgeS }},
		{"zone_epoch", "The newest certified epoch.", true, func(s z) any { return s.Epoch }},
		{"zone_holds", "Operators' holds in force.", true, func(s z) any { return s.Holds }},
		{"relays", "Relays, without fuses.", false, func(s z) any { return s.Relays }},
		{"relays_adapted", "Relays on a group faster than their default.", true, func(s z) any { return s.Adapted }},
		{"relays_silent", "Relays that the leader does not hear.", true, func(s z) any { return s.Silent }},
		{"relays_inactive", "Relays that are on no group.", true, func(s z) any { return s.Inactive }},
		{"sites_unbound", "Sites and ties with no known status, which count at nameplate.", true, func(s z) any { return s.Unbound }},
		{"agents", "Agents in the plan.", false, func(s z) any { return s.Agents }},
		{"agents_ready", "Agents that answer, have recovered and can write.", false, func(s z) any { return s.AgentsReady }},
		{"agents_disk_failing", "Agents whose disk fails.", false, func(s z) any { return s.DisksFailing }},
		{"switches_total", "Changes of group that were seen.", false, func(s z) any { return s.Switches }},
		{"elections_total", "Changes of leader that were seen.", false, func(s z) any { return s.Elections }},
	}
}

// metrics writes Prometheus's text format itself: its client library would be set up in every
// relay's process too.
func (s *Server) metrics(*call) (any, error) {
	var out bytes.Buffer
	head := func(name, help string) {
		kind := "gauge"
		if strings.HasSuffix(name, "_total") {
			kind = "counter"
		}
		fmt.Fprintf(&out, "# HELP epochrelay_%s %s\n# TYPE epochrelay_%[1]s %[3]s\n", name, help, kind)
	}
	zones, escape := s.Desk.Summaries(), strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)
	for _, m := range zoneMetrics() {
		head(m.name, m.help)
		for i := range zones {
			if z := &zones[i]; !m.fresh || z.State == control.Live {
				fmt.Fprintf(&out, "epochrelay_%s{zone=\"%s\"} %v\n", m.name, escape.Replace(z.Name), m.value(z))
			}
		}
	}
	head("api_requests_total", "Requests, by ok or the error's code.")
	for _, code := range append(slices.Sorted(maps.Keys(statuses())), "ok") {
		fmt.Fprintf(&out, "epochrelay_api_requests_total{code=%q} %d\n", code, s.answers.get(code))
	}
	return document("text/plain; version=0.0.4; charset=utf-8", out.Bytes()), nil
}
