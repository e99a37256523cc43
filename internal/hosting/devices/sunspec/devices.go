package sunspec

import (
	"errors"
	"slices"
)

var errSeveral = errors.New("several inverters share this unit ID; a site must be one")

// devicesOf splits a map's models where each common model but the first begins another device.
func devicesOf(listed []span) (devices [][]span) {
	from, named := 0, false
	for i, s := range listed {
		if s.model == modelCommon && named {
			devices, from = append(devices, listed[from:i]), i
		}
		named = named || s.model == modelCommon
	}
	return append(devices, listed[from:])
}

func (s span) measures() bool {
	_, measures := meters[s.model]
	return measures
}

// repeats reports whether two models can only be of two inverters. One may be given in integers, in floats and in the 700 series.
func (s span) repeats(other span) bool {
	controls := s.model == modelControls || s.model == modelDERControls
	return controls && s.model == other.model || s.measures() && other.measures() && s.model/10 == other.model/10
}

// inverterAmong gives the address of each model of a map's one inverter.
//
// A SunSpec map may list meters and other devices beside its inverter. Only their storage counts. A map with two inverters is not
// read, so its site counts at nameplate.
//
//reference:devices Inverters
func inverterAmong(listed []span) (map[uint16]int, error) {
	models, found := map[uint16]int{}, false
	for _, device := range devicesOf(listed) {
		inverts := slices.ContainsFunc(device, span.measures)
		if inverts && found {
			return nil, errSeveral
		}
		found = found || inverts
		for i, s := range device {
			if slices.ContainsFunc(device[:i], s.repeats) {
				return nil, errSeveral
			}
			if stores := storageRatings[s.model] != 0 && s.model != modelCapacity; inverts || stores && models[s.model] == 0 {
				models[s.model] = s.address
			}
		}
	}
	return models, nil
}
