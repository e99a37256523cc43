package script

import "strings"

func (s *Script) setOptions(at Place, fields []field) {
	names, index := s.vocabulary["options"], -1
	for i, f := range fields {
		if index++; f.name != "" {
			index = expand(f.name, names)
		}
		if index < 0 || index >= len(names) {
			s.failf(at, "%.40q is not an OpenDSS option", f.name)
			return
		}
		p := Property{Place: at, Name: names[index], Text: f.text, owner: &Object{Class: "option", Name: "set", script: s}}
		p.requireWhole(f, fields[i+1:])
		s.setOption(p)
	}
}

func (s *Script) setOption(p Property) {
	switch p.Name {
	case "defaultbasefrequency":
		s.defaultHz = p.Positive()
		fallthrough
	case "basefrequency":
		s.FrequencyHz, s.solvedAt = p.Positive(), nil
	case "frequency":
		if s.solvedAt = nil; p.Positive() != s.FrequencyHz {
			s.solvedAt = &p
		}
	case "mode":
		s.resetGear(p.Place)
		p.initial("snap", "daily", "yearly", "m1", "ld1", "peakday", "autoadd", "faultstudy", "harmonic", "time")
		begins := func(prefix string) bool { return strings.HasPrefix(p.Word(), prefix) }
		s.Random = s.Random || begins("m") && !begins("mf")                       // Monte Carlo, but for that of faults
		s.Unmultiplied = s.Unmultiplied || s.Random || begins("p") || begins("a") // PeakDay and AutoAdd
	case "type", "class":
		s.activeClass = p.Word()
		s.requireClass(p.Place, s.activeClass)
	case "loadmult":
		s.LoadMultiplier = p.Number()
	case "numallociterations":
		s.allocations = p.Int(0, 1000)
	case "genmult":
		s.MostGenerated = max(s.MostGenerated, p.Number())
	case "ldcurve":
		s.DurationCurves = append(s.DurationCurves, p)
	case "year":
		s.Year = p.Int(0, 10_000)
	case "%growth":
		s.GrowthPercent = p.Number()
	case "voltagebases":
		s.VoltageBasesKV = p.Numbers()
	case "controlmode":
		s.ControlsOff = p.initial("off", "static", "event", "time", "multirate") == "off"
	case "earthmodel":
		s.earthModel = p.EarthModel()
	case "datapath":
		s.changeFolder(p.Place, p.Text)
	case "element", "object":
		s.edit(p.Place, s.object(p.Place, p.Text), nil)
	case "allocationfactors", "cfactors":
		s.batchEdit(p.Place, "load..*", []field{{name: strings.TrimSuffix(p.Name, "s"), text: p.Text}})
	case "cktmodel":
		if p.initial("multiphase", "positive") == "positive" {
			p.Failf("positive-sequence models are not supported")
		}
	case "allowduplicates", "longlinecorrection":
		if p.Bool() {
			p.Failf("not supported")
		}
	default:
		if !isHarmless("option", p.Name) {
			p.Failf("not supported")
		}
	}
}
