package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// newAnswers returns the count of answers by their code, with a 0 for each so that a rate can see the first.
func newAnswers() *prometheus.CounterVec {
	answers := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "epochrelay_api_requests_total", Help: "Requests, by ok or the error's code."}, []string{"code"})
	answers.WithLabelValues("ok")
	for code := range statuses() {
		answers.WithLabelValues(string(code))
	}
	return answers
}

// zoneMetric is a series for each zone.
type zoneMetric struct {
	name, help string
	// fresh series are left out while their zone is not live, so that no alert rests on old data.
	fresh bool
	value func(*describe.Summary) int
}

func one(set bool) int { return map[bool]int{true: 1}[set] }

func zoneMetrics() []zoneMetric {
	type z = *describe.Summary
	return append([]zoneMetric{
		{"zone_live", "1 if the zone's leader answers.", false, func(s z) int { return one(s.State == picture.Live) }},
		{"zone_unbegun", "1 if the zone has no log or an old one, and waits to be begun.", false, func(s z) int { return one(s.State == picture.Unbegun) }},
		{"zone_epoch", "The newest certified epoch.", true, func(s z) int { return int(*s.Epoch) }},
		{"zone_holds", "Operators' holds in force.", true, func(s z) int { return s.Holds }},
		{"zone_abnormal", "1 if the feeder is declared abnormal.", true, func(s z) int { return one(len(s.Abnormal) > 0) }},
		{"zone_change_stalled", "1 if a change of mode is stalled.", true, func(s z) int { return one(s.Change != nil && s.Change.Stalled) }},
		{"zone_orders", "Standing orders that list the feeder.", false, func(s z) int { return len(s.Orders) }},
		{"zone_orders_unmet", "Standing orders that have started, and that the feeder is not known to meet.", false, func(s z) int { return s.OrdersIn(describe.OrderUnmet) }},
		{"zone_orders_overdue", "Standing orders that are cancelled or past their end, and that the feeder is not known to have ended.", false, func(s z) int { return s.OrdersIn(describe.OrderOverdue) }},
		{"zone_proof_outdated", "1 if only an earlier release has proven the feeder's settings, or its ordered pairs are not accepted.", false, func(s z) int { return one(s.ProofOutdated) }},
		{"zone_recloses_between_modes", "1 if the feeder's plan has two modes for fire with no direct way between them.", false, func(s z) int { return one(s.ReclosesBetweenModes) }},
		{"zone_no_fast_trip", "1 if the feeder has fire risk, and its plan has no fast trip.", false, func(s z) int { return one(s.NoFastTrip != nil) }},
		{"zone_exposures", "Relays in local control, and switches in force without their settings.", true, func(s z) int { return s.Exposed }},
		{"zone_switches_stuck_open", "Switches that have load cut off, and do not close by themselves.", true, func(s z) int { return s.StuckOpen }},
		{"relays", "Relays, without fuses.", false, func(s z) int { return s.Relays }},
		{"relays_adapted", "Relays on a group faster than their default.", true, func(s z) int { return s.Adapted }},
		{"relays_silent", "Relays that the leader does not hear.", true, func(s z) int { return s.Silent }},
		{"relays_metered", "Relays on metered links, whose silence takes up to a minute to notice.", true, func(s z) int { return s.Metered }},
		{"relays_inactive", "Relays that are on no group.", true, func(s z) int { return s.Inactive }},
		{"relays_local", "Relays of which a person has taken local control, and those that are astray.", true, func(s z) int { return s.Local }},
		{"relays_bypassed", "Relays that are declared out.", true, func(s z) int { return one(s.Bypassed != "") }},
		{"relays_astray", "Relays on a default that no leader gave them.", true, func(s z) int { return s.Astray }},
		{"relays_in_doubt", "Relays that answer but are not believed, or that have overrun their write bound.", true, func(s z) int { return s.InDoubt }},
		{"relays_unvouched", "Relays whose answers may be a converter's stored ones.", true, func(s z) int { return s.Unvouched }},
		{"relays_unwritable", "Relays that can be read but not written.", true, func(s z) int { return s.Unwritable }},
		{"relays_uncommissioned", "Relays with no pass for their present device and settings.", true, func(s z) int { return s.Uncommissioned }},
		{"relays_revoked", "Relays that have lost their pass, since their fallback is in doubt.", true, func(s z) int { return s.Revoked }},
		{"sites_unbound", "Sites and ties with no known status, which count at nameplate.", true, func(s z) int { return s.Unbound }},
		{"agents", "Agents in the plan.", false, func(s z) int { return s.Agents }},
		{"agents_ready", "Agents that answer, have recovered, can write, and are heard by their leader.", false, func(s z) int { return s.AgentsReady }},
		{"agents_spare", "How many more agents the zone can be without.", true, func(s z) int { return s.Spare() }},
		{"agents_disk_failing", "Agents whose disk fails.", false, func(s z) int { return s.DisksFailing }},
	}, keeperMetrics()...)
}

// keeperMetrics are those that a removed feeder has too.
func keeperMetrics() []zoneMetric {
	type z = *describe.Summary
	return []zoneMetric{
		{"agents_state_damaged", "Agents that found their stored state corrupt.", false, func(s z) int { return s.StatesDamaged }},
		{"agents_record_failing", "Agents that cannot write the retained record.", false, func(s z) int { return s.RecordsFailing }},
		{"agents_record_behind", "Agents whose copies of the retained record are catching up.", false, func(s z) int { return s.RecordsBehind }},
		{"agents_clock_skewed", "Agents whose time of day is not agreed.", false, func(s z) int { return s.ClocksSkewed }},
	}
}

// scrape is a prometheus.Collector of one reading.
type scrape struct {
	zones, removed   []describe.Summary
	machines         fleet.Machines
	saving, settling wire.Histogram
}

func (*scrape) Describe(chan<- *prometheus.Desc) {}

func newDesc(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("epochrelay_"+name, help, labels, nil)
}

func collectZones(out chan<- prometheus.Metric, metrics []zoneMetric, zones []describe.Summary) {
	for _, m := range metrics {
		series := newDesc(m.name, m.help, "zone")
		for i := range zones {
			if z := &zones[i]; !m.fresh || z.State == picture.Live {
				out <- prometheus.MustNewConstMetric(series, prometheus.GaugeValue, float64(m.value(z)), z.Name)
			}
		}
	}
}

func (s *scrape) Collect(out chan<- prometheus.Metric) {
	collectZones(out, zoneMetrics(), s.zones)
	collectZones(out, keeperMetrics(), s.removed)
	age := newDesc("zone_age_seconds", "Time since the leader's last answer.", "zone")
	switches := newDesc("switches_total", "Changes of group that were seen.", "zone")
	elections := newDesc("elections_total", "Changes of leader that were seen.", "zone")
	for i := range s.zones {
		z := &s.zones[i]
		out <- prometheus.MustNewConstMetric(age, prometheus.GaugeValue, z.AgeS, z.Name)
		out <- prometheus.MustNewConstMetric(switches, prometheus.CounterValue, float64(z.Switches), z.Name)
		out <- prometheus.MustNewConstMetric(elections, prometheus.CounterValue, float64(z.Elections), z.Name)
	}
	s.collectModes(out)
	collectMachines(out, s.machines.Machines)
	out <- histogram(newDesc("saving_seconds", "From a site's change reaching a leader to its certificate, once for each epoch."), &s.saving)
	out <- histogram(newDesc("settling_seconds", "From the cause of an epoch reaching a leader to each moved relay's report."), &s.settling)
}

func (s *scrape) collectModes(out chan<- prometheus.Metric) {
	mode := newDesc("zone_mode", "1 for the mode that the feeder has, or for partial or changing.", "zone", "mode")
	ordered := newDesc("zone_mode_ordered", "1 for the mode that its orders come to.", "zone", "mode")
	shortfall := newDesc("zone_mode_shortfall", "1 for each way in which the feeder has less than was ordered, or a single 0.", "zone", "code", "relay")
	for i := range s.zones {
		z := &s.zones[i]
		if z.State != picture.Live {
			continue
		}
		if z.Mode != nil {
			out <- prometheus.MustNewConstMetric(mode, prometheus.GaugeValue, 1, z.Name, *z.Mode)
		}
		if z.OrderedMode != nil {
			out <- prometheus.MustNewConstMetric(ordered, prometheus.GaugeValue, 1, z.Name, *z.OrderedMode)
		}
		if len(z.Shortfalls) == 0 { // so that having none can be told from not being heard
			out <- prometheus.MustNewConstMetric(shortfall, prometheus.GaugeValue, 0, z.Name, "", "")
		}
		for _, f := range z.Shortfalls {
			out <- prometheus.MustNewConstMetric(shortfall, prometheus.GaugeValue, 1, z.Name, string(f.Code), f.Relay)
		}
	}
}

func histogram(series *prometheus.Desc, h *wire.Histogram) prometheus.Metric {
	var count uint64
	buckets := map[float64]uint64{}
	for i, bound := range wire.Bounds {
		count += h.Counts[i]
		buckets[bound.Seconds()] = count
	}
	return prometheus.MustNewConstHistogram(series, count+h.Counts[len(wire.Bounds)], h.Sum.Seconds(), buckets)
}

func (s *Server) metrics(c *call) (any, error) {
	zones, err := shared(s, c, s.Client.Summaries)
	if err != nil {
		return nil, err
	}
	reading, registry := &scrape{zones: zones, removed: s.Client.Removed()}, prometheus.NewRegistry()
	reading.saving, reading.settling = s.Client.Watcher.Times()
	reading.machines, _ = s.Client.Fleet.Machines() // an API that knows none has no such series
	registry.MustRegister(reading, s.answers)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), nil
}
