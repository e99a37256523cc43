package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
)

func (s *Server) machines(*call) (any, error) { return s.Client.Fleet.Machines() }

func (s *Server) canStop(c *call) (any, error) {
	if !c.query.Has("machine") {
		return nil, reply.Refuse(badRequest, "machine must name one of the inventory's, and may be given several times")
	}
	return s.Client.Fleet.CanStop(c, c.query["machine"])
}

func collectMachines(out chan<- prometheus.Metric, machines []census.Machine) {
	info := newDesc("machine_info", "1, with the machine's centre and its last known build.", "machine", "centre", "build")
	lastWord := newDesc("machine_last_word_seconds", "The most time since this API or a leader heard the machine.", "machine")
	trouble := newDesc("machine_trouble", "1 for each cause of trouble that the machine has, or a single 0.", "machine", "cause")
	doubled := newDesc("machine_second_node", "1 if one of the machine's nodes runs twice, with the two machines that run it.", "machine", "runs_on")
	for _, m := range machines {
		build := ""
		if m.Build != nil {
			build = *m.Build
		}
		out <- prometheus.MustNewConstMetric(info, prometheus.GaugeValue, 1, m.Name, m.Centre, build)
		if m.LastWordS != nil {
			out <- prometheus.MustNewConstMetric(lastWord, prometheus.GaugeValue, *m.LastWordS, m.Name)
		}
		if len(m.Troubles) == 0 {
			out <- prometheus.MustNewConstMetric(trouble, prometheus.GaugeValue, 0, m.Name, "")
		}
		twice, runsOn := false, ""
		for _, t := range m.Troubles {
			out <- prometheus.MustNewConstMetric(trouble, prometheus.GaugeValue, 1, m.Name, string(t.Cause))
			if t.Cause == census.SecondNode {
				twice, runsOn = true, t.RunsOn
			}
		}
		out <- prometheus.MustNewConstMetric(doubled, prometheus.GaugeValue, float64(one(twice)), m.Name, runsOn)
	}
}
