package script

import "strings"

// Every list here is in OpenDSS's own order, which decides abbreviations and values given by position.

const (
	delivery   = " normamps emergamps faultrate pctperm repair basefreq enabled like"
	conversion = " spectrum basefreq enabled like"
	control    = " basefreq enabled like"
	wire       = " rdc rac runits gmrac gmrunits radius radunits normamps emergamps diam seasons ratings capradius like"
	cable      = " epsr inslayer diains diacable" + wire
	dynamics   = " kvdc kp pitol safevoltage safemode dynamiceq dynout controlmode amplimit amplimitgain"
	thermal    = " xscarray thermal n m flrise hsrise %loadloss %noloadloss normhkva emerghkva"
	monitoring = "monitoredobj monitoredterm switchedobj switchedterm"
)

// properties lists the properties of each class that is read.
func properties(class string) []string {
	return strings.Fields(map[string]string{
		"vsource": `bus1 basekv pu angle frequency phases mvasc3 mvasc1 x1r1 x0r0 isc3 isc1 r1 x1 r0 x0 scantype
			sequence bus2 z1 z0 z2 puz1 puz0 puz2 basemva yearly daily duty model puzideal` + conversion,
		"line": `bus1 bus2 linecode length phases r1 x1 r0 x0 c1 c0 rmatrix xmatrix cmatrix switch rg xg rho geometry
			units spacing wires earthmodel cncables tscables b1 b0 seasons ratings linetype` + delivery,
		"linecode": `nphases r1 x1 r0 x0 c1 c0 units rmatrix xmatrix cmatrix basefreq normamps emergamps faultrate
			pctperm repair kron rg xg rho neutral b1 b0 seasons ratings linetype like`,
		"linegeometry": `nconds nphases cond wire x h units normamps emergamps reduce spacing wires cncable tscable
			cncables tscables seasons ratings linetype like`,
		"linespacing": "nconds nphases x h units like",
		"wiredata":    wire,
		"cndata":      "k diastrand gmrstrand rstrand" + cable,
		"tsdata":      "diashield tapelayer tapelap" + cable,
		"transformer": "phases windings wdg bus conn kv kva tap %r rneut xneut buses conns kvs kvas taps xhl xht xlt" + thermal +
			` sub maxtap mintap numtaps subname %imag ppm_antifloat %rs bank xfmrcode xrconst x12 x13 x23 leadlag
			wdgcurrents core rdcohms seasons ratings` + delivery,
		"xfmrcode": "phases windings wdg conn kv kva tap %r rneut xneut conns kvs kvas taps xhl xht xlt" + thermal +
			" maxtap mintap numtaps %imag ppm_antifloat %rs x12 x13 x23 rdcohms seasons ratings like",
		"autotrans": "phases windings wdg bus conn kv kva tap %r rdcohms core buses conns kvs kvas taps xhx xht xxt" + thermal +
			" sub maxtap mintap numtaps subname %imag ppm_antifloat %rs bank xfmrcode xrconst leadlag wdgcurrents" + delivery,
		"reactor":   "bus1 bus2 phases kvar kv conn rmatrix xmatrix parallel r x rp z1 z2 z0 z rcurve lcurve lmh" + delivery,
		"capacitor": "bus1 bus2 phases kvar kv conn cmatrix cuf r xl harm numsteps states" + delivery,
		"fault":     "bus1 bus2 phases r %stddev gmatrix ontime temporary minamps" + delivery,
		"load": `phases bus1 kv kw pf model yearly daily duty growth conn kvar rneut xneut status class vminpu vmaxpu
			vminnorm vminemerg xfkva allocationfactor kva %mean %stddev cvrwatts cvrvars kwh kwhdays cfactor cvrcurve
			numcust zipv %seriesrl relweight vlowpu puxharm xrharm` + conversion,
		"generator": `phases bus1 kv kw pf kvar model vminpu vmaxpu yearly daily duty dispmode dispvalue conn status
			class vpu maxkvar minkvar pvfactor forceon kva mva xd xdp xdpp h d usermodel userdata shaftmodel shaftdata
			dutystart debugtrace balanced xrdp usefuel fuelkwh %fuel %reserve refuel dynamiceq dynout` + conversion,
		"pvsystem": `phases bus1 kv irradiance pmpp %pmpp temperature pf conn kvar kva %cutin %cutout effcurve p-tcurve
			%r %x model vminpu vmaxpu balanced limitcurrent yearly daily duty tyearly tdaily tduty class usermodel
			userdata debugtrace varfollowinverter dutystart wattpriority pfpriority %pminnovars %pminkvarmax kvarmax
			kvarmaxabs` + dynamics + conversion + " pctpmpp kvarlimit",
		"storage": `phases bus1 kv conn kw kvar pf kva %cutin %cutout effcurve varfollowinverter kvarmax kvarmaxabs
			wattpriority pfpriority %pminnovars %pminkvarmax kwrated %kwrated kwhrated kwhstored %stored %reserve state
			%discharge %charge %effcharge %effdischarge %idlingkw %idlingkvar %r %x model vminpu vmaxpu balanced
			limitcurrent yearly daily duty dispmode dischargetrigger chargetrigger timechargetrig class dynadll
			dynadata usermodel userdata debugtrace` + dynamics + conversion,
		"indmach012": `phases bus1 kv kw pf conn kva h d purs puxs purr puxr puxm slip maxslip slipoption yearly daily
			duty debugtrace` + conversion,
		"windgen": `phases bus1 kv kw pf model yearly daily duty conn kvar class debugtrace vminpu vmaxpu kva mva dutystart
			dynamiceq dynout rthev xthev vss pss qss vwind qmode simmechflg apcflg qflg delt0 n_wtg vv_curve ag cp lamda p pd
			ploss rad vcutin vcutout` + conversion,
		"loadshape": `npts interval mult hour mean stddev csvfile sngfile dblfile action qmult useactual pmax qmax sinterval
			minterval pbase qbase pmult pqcsvfile memorymapping interpolation like`,
		"relay": monitoring + ` type phasecurve groundcurve phasetrip groundtrip tdphase tdground phaseinst groundinst
			reset shots recloseintervals delay overvoltcurve undervoltcurve kvbase 47%pickup 46baseamps 46%pickup
			46isqt variable overtrip undertrip breakertime action z1mag z1ang z0mag z0ang mphase mground eventlog
			debugtrace distreverse normal state doc_tiltanglelow doc_tiltanglehigh doc_tripsettinglow
			doc_tripsettinghigh doc_tripsettingmag doc_delayinner doc_phasecurveinner doc_phasetripinner
			doc_tdphaseinner doc_p1blocking` + control + " ratedcurrent interruptingrating",
		"recloser": monitoring + ` numfast phasefast phasedelayed groundfast grounddelayed phasetrip groundtrip phaseinst
			groundinst reset shots recloseintervals delay action tdphfast tdgrfast tdphdelayed tdgrdelayed normal state` + control +
			" phfastpickup phslowpickup gndfastpickup gndslowpickup singlephtrip singlephlockout eventlog debugtrace ratedcurrent interruptingrating",
		"fuse":       monitoring + " fusecurve ratedcurrent delay action normal state" + control + " curvemultiplier interruptingrating",
		"isource":    "bus1 amps angle frequency phases scantype sequence yearly daily duty bus2" + conversion,
		"vccs":       "bus1 phases prated vrated ppct bp1 bp2 filter fsample rmsmode imaxpu vrmstau irmstau" + conversion,
		"swtcontrol": "switchedobj switchedterm action lock delay normal state reset" + control,
		"regcontrol": `transformer winding vreg band ptratio ctprim r x bus delay reversible revvreg revband revr revx
			tapdelay debugtrace maxtapchange inversetime tapwinding vlimit ptphase revthreshold revdelay revneutral
			eventlog remoteptratio tapnum reset ldc_z rev_z cogen` + control,
		"capcontrol": `element terminal capacitor type ptratio ctratio onsetting offsetting delay voltoverride vmax vmin delayoff
			deadtime ctphase ptphase vbus eventlog usermodel userdata pctminkvar reset controlsignal` + control,
		"tcc_curve": "npts c_array t_array like",
	}[class])
}

// `UPFC` and the other special sources can be defined, but are an error unless they are disabled or left out.
//
//reference:opendss What is refused
const unmodelledClasses = "upfc vsconverter gicline gicsource gictransformer generic5"

const commandNames = `new edit more m ~ select save show solve enable disable plot reset compile set dump open close
	redirect help quit ? next panel sample clear about calcvoltagebases setkvbase buildy get init export fileedit
	voltages currents powers seqvoltages seqcurrents seqpowers losses phaselosses cktlosses allocateloads formedit totals
	capacity classes userclasses zsc zsc10 zscrefresh ysc puvoltages varvalues varnames buscoords makebuslist makeposseq
	reduce interpolate alignfile top rotate vdiff summary distribute di_plot comparecases yearlycurves cd visualize
	closedi doscmd estimate reconductor addbusmarker uuids setloadandgenkv cvrtloadshapes nodediff rephase setbusxy
	updatestorage obfuscate latlongcoords batchedit pstcalc variable reprocessbuses clearbusmarkers relcalc var cleanup
	finishtimestep nodelist connect disconnect remove calcincmatrix calcincmatrix_o refine_buslevels calclaplacian
	exportoverloads exportvviolations zsc012 allpceatbus allpdeatbus totalpowers giscoords clearall newactor wait solveall
	aggregateprofiles tear_circuit abort clone _initsnap _solvenocontrol _samplecontrols _docontrolactions
	_showcontrolqueue _solvedirect _solvepflow`

const optionNames = `type element hour sec year frequency stepsize mode random number time class object circuit editor
	tolerance maxiterations h loadmodel loadmult normvminpu normvmaxpu emergvminpu emergvmaxpu %mean %stddev ldcurve
	%growth genkw genpf capkvar addtype allowduplicates zonelock ueweight lossweight ueregs lossregs voltagebases
	algorithm trapezoidal autobuslist controlmode tracecontrol genmult defaultdaily defaultyearly allocationfactors
	cktmodel pricesignal pricecurve terminal basefrequency harmonics maxcontroliter bus datapath keeplist reduceoption
	demandinterval %normal diverbose casename markercode nodewidth log recorder overloadreport voltexceptionreport
	cfactors showexport numallociterations defaultbasefrequency markswitches switchmarkercode daisysize marktransformers
	transmarkercode transmarkersize loadshapeclass earthmodel querylog markcapacitors markregulators markpvsystems
	markstorage capmarkercode regmarkercode pvmarkercode storemarkercode capmarkersize regmarkersize pvmarkersize
	storemarkersize neglectloady markfuses fusemarkercode fusemarkersize markreclosers reclosermarkercode
	reclosermarkersize registryupdate markrelays relaymarkercode relaymarkersize processtime totaltime steptime
	sampleenergymeters miniterations dssvisualizationtool keepload zmag seasonrating seasonsignal linetypes
	eventlogdefault longlinecorrection showreports numcpus numcores numactors activeactor cpu actorprogress parallel
	concatenatereports numanodes coverage num_subcircuits adiakoptics linkbranches usemylinkbranches`

func listed(word, list string) bool {
	for name := range strings.FieldsSeq(list) {
		if name == word {
			return true
		}
	}
	return false
}
