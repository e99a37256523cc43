package script

import "strings"

// Harmless is a group of names that no reader consumes, since they cannot change a fault current or a device's operation.
type Harmless struct {
	// Of is "class", "command" or "option", or else the classes whose properties these are: "*" is any.
	Of, Names, Why string
}

const (
	sites = "generator pvsystem storage indmach012 windgen"
	banks = "transformer xfmrcode autotrans"
)

// HarmlessList is all that is passed over. Anything else that nothing reads is an error.
func HarmlessList() []Harmless {
	return []Harmless{
		{"class", "monitor energymeter sensor fmonitor", "They only measure, but for `AllocateLoads`"},
		{"class", "tshape priceshape xycurve spectrum growthshape dynamicexp", "Data, which acts only through a property that names it"},
		{"class", "gendispatcher storagecontroller invcontrol expcontrol espvlcontrol upfccontrol", "They dispatch sites, which are proven at every output"},
		{"command", `save show plot dump help ? panel about get export fileedit formedit voltages currents powers seqvoltages
			seqcurrents seqpowers losses phaselosses cktlosses totals classes userclasses zsc zsc10 zsc012 zscrefresh ysc puvoltages
			varvalues varnames variable alignfile top vdiff summary di_plot comparecases yearlycurves visualize closedi addbusmarker
			clearbusmarkers uuids cvrtloadshapes nodediff nodelist pstcalc relcalc calcincmatrix calcincmatrix_o refine_buslevels
			calclaplacian exportoverloads exportvviolations allpceatbus allpdeatbus totalpowers connect disconnect makebuslist
			reprocessbuses setkvbase interpolate rotate giscoords`, "They report, label or draw"},
		{"command", "buildy next sample init cleanup finishtimestep updatestorage wait abort _initsnap _samplecontrols _docontrolactions _showcontrolqueue",
			"They restart a solution, or step it through time"},
		{"option", `hour sec time stepsize h number random tolerance maxiterations miniterations maxcontroliter algorithm loadmodel
			trapezoidal harmonics neglectloady %mean %stddev defaultdaily defaultyearly loadshapeclass pricesignal
			pricecurve numcpus numcores numactors activeactor cpu actorprogress parallel numanodes coverage
			adiakoptics num_subcircuits linkbranches usemylinkbranches`, "They steer OpenDSS's solver, or say which points of a series it solves, and every point is covered"},
		{"option", `genkw genpf capkvar addtype autobuslist ueweight lossweight ueregs lossregs keeplist reduceoption keepload zmag`,
			"They serve commands that are refused"},
		{"option", `circuit terminal bus editor normvminpu normvmaxpu emergvminpu emergvmaxpu zonelock tracecontrol demandinterval
			%normal diverbose casename log recorder overloadreport voltexceptionreport showexport querylog registryupdate processtime
			totaltime steptime sampleenergymeters dssvisualizationtool seasonrating seasonsignal linetypes eventlogdefault showreports
			concatenatereports markercode nodewidth daisysize markswitches switchmarkercode marktransformers transmarkercode
			transmarkersize markcapacitors markregulators markpvsystems markstorage capmarkercode regmarkercode pvmarkercode
			storemarkercode capmarkersize regmarkersize pvmarkersize storemarkersize markfuses fusemarkercode fusemarkersize
			markreclosers reclosermarkercode reclosermarkersize markrelays relaymarkercode relaymarkersize`, "They shape reports and plots"},
		{"*", "normamps emergamps seasons ratings faultrate pctperm repair linetype class debugtrace eventlog", "Ratings for steady load, reliability, labels and logs"},
		{"*", "spectrum scantype", "Harmonics"},
		{sites, "dutystart tyearly tdaily tduty", "They say when a site gives which output, and the proof covers every one"},
		{"loadshape", "mean stddev memorymapping interpolation", "They change no point of the shape"},
		{"load", "model vminpu vmaxpu vlowpu zipv cvrwatts cvrvars cvrcurve", "How power follows voltage. As in OpenDSS's fault study, a load is its impedance at rated voltage. What a constant power draws beyond that must fit under cold load"},
		{"load", "vminnorm vminemerg %mean %stddev relweight %seriesrl puxharm xrharm", "Reports, random studies and harmonics"},
		{banks, "thermal n m flrise hsrise normhkva emerghkva sub subname bank wdgcurrents core rdcohms", "Heat, labels and direct current. OpenDSS's impedances ignore the core's type"},
		{"tsdata", "diacable", "The jacket carries no current"},
		{sites, `pf kvar status vpu maxkvar minkvar pvfactor forceon dispmode dispvalue usefuel fuelkwh %fuel %reserve refuel irradiance
			pmpp %pmpp pctpmpp temperature %cutin %cutout effcurve p-tcurve varfollowinverter wattpriority pfpriority %pminnovars
			%pminkvarmax kvarmax kvarmaxabs kvarlimit %kwrated kwhrated kwhstored %stored state %discharge %charge %effcharge
			%effdischarge %idlingkw %idlingkvar dischargetrigger chargetrigger timechargetrig slip maxslip slipoption vss pss qss vwind
			qmode apcflg qflg vv_curve ag cp lamda p pd ploss rad vcutin vcutout`, "They set the output within the rating. The proof covers every active output, and names the reactive output that it does not"},
		{"storage indmach012 pvsystem windgen", "model", "It too sets the output"},
		{"storage pvsystem", "kw daily yearly duty", "OpenDSS holds their output to the rating, whatever these say"},
		{sites, `xd h d purr %r %x vmaxpu balanced kvdc kp pitol safevoltage safemode amplimitgain userdata shaftmodel shaftdata dynadata
			dynout simmechflg delt0 basefreq`, "Behaviour after a fault's first cycles, or within an inverter's limit. A grid-forming battery's %r and %x are used"},
		{"vccs", "bp1 filter fsample vrmstau irmstau", "They shape its current within its limit"},
		{"regcontrol", "delay tapdelay revdelay inversetime reset", "They set how soon a tap is reached, and not which"},
		{"capcontrol", `element terminal type ptratio ctratio onsetting offsetting delay voltoverride vmax vmin delayoff deadtime ctphase
			ptphase vbus eventlog usermodel userdata pctminkvar reset controlsignal`, "They set when a capacitor is switched, and it is proven both in and out"},
		{"relay recloser", "reset", "It only restarts the count of shots, and every shot is graded"},
		{"swtcontrol", "delay", "A switch is taken in the state that it comes to"},
		{"relay recloser fuse swtcontrol regcontrol capcontrol", "basefreq", "A control has no impedance"},
	}
}

func isHarmless(of, name string) bool {
	for _, group := range HarmlessList() {
		if (listed(of, group.Of) || group.Of == "*" && !listed(of, "class command option")) && listed(name, group.Names) {
			return true
		}
	}
	return false
}

func inertClasses() map[string]bool {
	inert := map[string]bool{"loadshape": true}
	for _, group := range HarmlessList() {
		for name := range strings.FieldsSeq(group.Names) {
			if group.Of == "class" {
				inert[name] = true
			}
		}
	}
	return inert
}

// Done returns the problems, or else refuses the first assignment that nothing has read in each
// object that was consulted.
func (s *Script) Done() error {
	if err := s.Err(); err != nil {
		return err
	}
	harmless := map[[2]string]bool{}
	for _, o := range s.consulted {
		for _, p := range o.properties {
			if key := [2]string{o.Class, p.Name}; s.err == nil && !s.read[p.Order] && !harmless[key] {
				if harmless[key] = isHarmless(o.Class, p.Name); !harmless[key] {
					p.Failf("this could change the result, and is not supported here; remove it")
				}
			}
		}
		s.Next(o)
	}
	return s.Err()
}
