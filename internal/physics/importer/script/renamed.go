package script

// renamed gives the old name of each property of a device that current OpenDSS calls otherwise.
var renamed = map[string]map[string]string{
	"recloser": {
		"phfastcurve": "phasefast", "phslowcurve": "phasedelayed", "gndfastcurve": "groundfast", "gndslowcurve": "grounddelayed",
		"phinst": "phaseinst", "gndinst": "groundinst", "resettime": "reset", "mechanicaldelay": "delay",
		"tdgndfast": "tdgrfast", "tdphslow": "tdphdelayed", "tdgndslow": "tdgrdelayed",
	},
	"relay": {
		"phcurve": "phasecurve", "oc_gndcurve": "groundcurve", "phpickup": "phasetrip", "oc_gndpickup": "groundtrip",
		"tdph": "tdphase", "oc_tdgnd": "tdground", "phinst": "phaseinst", "oc_gndinst": "groundinst", "resettime": "reset",
		"definitetimedelay": "delay", "mechanicaldelay": "breakertime", "voltage_ovcurve": "overvoltcurve", "voltage_uvcurve": "undervoltcurve",
		"generic_variable": "variable", "generic_overtrip": "overtrip", "generic_undertrip": "undertrip",
	},
}

// oldName translates a property's name, and records whether the object is written for current OpenDSS.
//
// Devices may have the property names of current OpenDSS, spelt in full, such as `PhFastCurve`. Such a device has no curve by
// default, and its instantaneous stage cannot be kept.
//
//reference:opendss Protective devices
func (o *Object) oldName(name string) string {
	old, isRenamed := renamed[o.Class][name]
	isNew := o.isGear() && listed(name, "curvemultiplier interruptingrating phfastpickup phslowpickup gndfastpickup gndslowpickup")
	o.NewNames = o.NewNames || isRenamed || isNew
	if isRenamed {
		return old
	}
	return name
}
