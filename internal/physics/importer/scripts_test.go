package importer

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// An outline is an object to be written in a random way. In its assignments, <a~b> is a number between
// the two and <x/y> is either word. Each of needed is made once, and a few of optional, in any order.
// first comes before them all.
type outline struct{ name, first, needed, optional string }

const (
	sequenceData = "r1=<.1~.5>; x1=<.2~.8>; r0=<.5~1>; x0=<1~2>; c1=<5~900>; c0=<3~500>; b1=<2~300>; b0=<1~200>"
	matrixData   = `rmatrix=[<.4~.6>|<.1~.2> <.4~.6>|<.1~.2> <.1~.2> <.4~.6>]; xmatrix=[<1~1.2>|<.3~.5> <1~1.2>|<.3~.5> <.3~.5> <1~1.2>];
		cmatrix=[<300~900>|-50 <300~900>|-40 -30 <300~900>]`
	unitData    = "units=<km/mi/kft/none>; basefreq=<50/60/60>; rho=<30~300>; rg=<.01~.05>; xg=<.1~.2>; normamps=300"
	windingData = `kva=<2000~6000>; kvas=[<2000~6000> <2000~6000>]; wdg=<1/2>; %r=<.2~2>; %rs=[<.2~2> <.2~2>]; %loadloss=<.5~3>; tap=<.95~1.05>;
		taps=[<.95~1.05> <.95~1.05>]; conn=<wye/delta>; conns=[<wye/delta> wye]; xhl=<3~9>; x12=<3~9>; %imag=<1~5>; %noloadloss=<.5~2>;
		rneut=<0~9>; xneut=<0~9>; ppm_antifloat=<1/2/500>; maxtap=1.15`
	tertiaryData = "xht=<9~11>; xlt=<6~8>; x13=<9~11>; x23=<6~8>; xscarray=[<6~8> <9~11> <6~8>]; wdg=3; conns=[<wye/delta> wye <wye/delta>]"
	powerData    = `kw=<200~3000>; kvar=<-500~1500>; pf=<.7~1>; pf=-<.8~1>; kva=<300~3000>; xfkva=<500~4000>; allocationfactor=<.3~1>;
		kwh=<50000~400000>; kwhdays=<20~40>; cfactor=<2~5>; conn=<wye/delta>; status=<fixed/variable/exempt>; model=<1/2/5>; kv=<12~13>;
		daily=<actual/scaled>; yearly=actual; basefreq=<50/60/60>; enabled=<yes/yes/no>`
	switchData = "normal=<open/closed>; state=<open/closed>; action=<open/close>; monitoredterm=<1/2>; switchedterm=<1/2>; enabled=<yes/no>"
	plainLine  = "r1=.3 x1=.6 r0=.7 x0=1.9 c1=300 c0=200 length=2 units=km"
)

// topics lists the things that a script tries. Each hangs from bus a.
func topics() [][]outline {
	code := outline{"linecode.k", "", "r1=<.1~.5>", sequenceData + ";" + matrixData + ";" + unitData + "; nphases=3"}
	line := func(name, ends, more string) outline {
		return outline{name, "", ends, "length=<.5~4>; length=<.5~4>; units=<km/mi/kft>; linecode=k; linecode=k;" + sequenceData + ";" + matrixData + ";" + unitData + more}
	}
	bank := func(name, first, needed, more string) outline {
		return outline{name, first, needed, windingData + more}
	}
	wire := outline{"wiredata.w", "", "<rac/rdc>=<.2~.6>; runits=<km/mi>; <diam/radius>=<.4~.9>; radunits=<in/cm>", "gmrac=<.1~.3>; gmrunits=<in/cm>; rac=<.3~.6>; rdc=<.3~.6>; capradius=<1~2>; normamps=400"}
	spacing := outline{"linespacing.p", "nconds=4", "nphases=3; x=[<-4~-3> <-1~0> <2~4> 0]; h=[<28~30> <28~30> <28~30> <22~25>]", "units=<ft/m>"}
	return [][]outline{
		{code, line("line.b", "bus1=a; bus2=b", "; switch=<y/n>; phases=3")},
		{code, {"linecode.j", "like=k", "", sequenceData + ";" + unitData}, line("line.b", "bus1=a; bus2=b", "; linecode=j"), line("line.c", "bus1=b; bus2=c; like=b", "")},
		{{"linecode.k", "", "nphases=1", sequenceData + "; rmatrix=[<.4~.9>]; xmatrix=[<.5~1>]; cmatrix=[<9~900>]; units=km"},
			{"line.b", "", "bus1=a.2; bus2=b.2; <linecode=k/phases=1>", sequenceData + "; length=<1~4>; units=<km/kft>; phases=1"}},
		{{"linecode.k", "nphases=3", matrixData, "neutral=<1/2/3>; units=mi"}, {"linecode.k", "kron=yes", "", "units=km"}, {"line.b", "", "bus1=a.1.3; bus2=b.1.3; linecode=k", "length=<1~4>; units=kft"}},
		{wire, spacing, {"linegeometry.g", "nconds=4 nphases=3 reduce=y spacing=p wires=[w w w w]", "", "cond=<1/2/3/4>; x=<5~9>; h=<31~39>; units=<ft/m>; wire=w"},
			{"line.b", "", "bus1=a; bus2=b; geometry=g; length=<1~4>; units=<km/mi/kft>", "earthmodel=<carson/fullcarson/deri>; rho=<30~300>; r1=<.1~.5>; switch=y"}},
		{wire, spacing, {"line.b", "spacing=p wires=[w w w w]", "bus1=a; bus2=b; length=<1~4>; units=<km/mi/kft>", "earthmodel=<carson/fullcarson/deri>; rho=<30~300>; phases=3; x1=<.3~.9>"}},
		{bank("transformer.t", "", "buses=[a <b/b/b.1.2.3.4>]; kvs=[12.47 4.16]", "; leadlag=<lead/lag>; xscarray=[<3~9>]; basefreq=<50/60>; xrconst=y"), {"load.b", "bus1=b kv=4.16 kw=300", "", ""}},
		{bank("transformer.t", "windings=3", "buses=[a b c]; kvs=[12.47 4.16 2.4]", ";"+tertiaryData), {"load.b", "bus1=b kv=4.16", "", ""}, {"load.c", "bus1=c kv=2.4", "", ""},
			{"!", "<open/close> transformer.t <2/3>", "", ""}},
		{bank("xfmrcode.x", "xhl=<3~9> kvs=[12.47 4.16]", "", ""), bank("transformer.t", "", "buses=[a b]; xfmrcode=x", ""),
			bank("transformer.u", "", "buses=[a c]; like=t", ""), {"load.b", "bus1=b kv=4.16", "", ""}, {"load.c", "bus1=c kv=4.16", "", ""}},
		{bank("transformer.t", "phases=1", "buses=[<a.1/a.2> b.1]; kvs=[7.2 2.4]", ""), {"load.b", "phases=1 bus1=b.1 kv=2.4", "", "kw=<50~500>"}},
		{{"autotrans.t", "", "buses=[a b]; kvs=[12.47 7.2]", "kvas=[<2000~6000> 3000]; xhx=<3~9>; %rs=[<.2~2> <.2~2>]; %loadloss=<.5~2>; conns=[s w]"}, {"load.b", "bus1=b kv=7.2", "", ""}},
		{{"transformer.t", "buses=[a b] kvs=[12.47 12.47] kvas=[9000 9000] xhl=1", "", "taps=[1 <.95~1.05>]"},
			{"regcontrol.t", "transformer=t winding=2 maxtapchange=0", "", "tapnum=<-3/4/9>; enabled=<yes/no>; vreg=122"}},
		{{"load.b", "", "bus1=<a/a/a.1.2.3.4>", powerData + "; rneut=<0~20>; xneut=<0~20>"}, {"load.c", "", "bus1=a; like=b", powerData}},
		{{"load.b", "", "phases=1; bus1=<a.1/a.2.3>; kv=<7~12>", powerData}, {"load.c", "", "phases=2; bus1=a.3.1", powerData}},
		{{"capacitor.b", "", "bus1=a", "kvar=<600~6000>; kv=<12~14>; cuf=<20~90>; r=<.5~4>; xl=<1~6>; harm=<4~7>; states=<0/1>; conn=<wye/delta>; basefreq=<50/60>; bus2=a.4.4.4; bus1=a"},
			{"capacitor.c", "", "bus1=a; like=b", "kvar=<600~6000>; kv=13"}},
		{{"capacitor.b", "bus1=a kvar=<600~6000> numsteps=2", "", "kv=<12~14>; states=[<0/1> <0/1>]; r=[<.5~4> <.5~4>]; xl=[<1~6> <1~6>]; harm=[5 7]; cuf=[<20~90> <20~90>]"},
			{"capacitor.c", "phases=1", "bus1=a.2; kv=7.2", "kvar=<300~2000>; xl=<1~6>; numsteps=3"}},
		{{"reactor.b", "", "bus1=a; bus2=b; x=<.5~4>", `r=<.1~2>; z=[<.1~2> <.5~4>]; lmh=<2~9>; rp=<5~50>; z1=[<.1~2> <.5~4>]; z0=[<1~2> <3~6>]; kvar=<20000~90000>; kv=<12~13>;
			basefreq=<50/60>; rmatrix=[1|.2 1|.2 .2 1] xmatrix=[3|1 3|1 1 3]; parallel=<y/n>`}, {"reactor.c", "", "bus1=b; bus2=c; like=b", "x=<.5~4>; r=<.1~2>"}},
		{{"reactor.b", "", "bus1=a", "kvar=<600~6000>; kv=<12~14>; conn=<wye/delta>; r=<1~9>; x=<30~90>; rp=<100~900>; bus2=a.4.4.4; bus1=a"}},
		{{"line.b", "bus1=a bus2=b " + plainLine, "", ""}, {"line.c", "bus1=a bus2=b " + plainLine, "", "enabled=<yes/no>"},
			{"<relay/recloser>.r", "monitoredobj=line.c", "", switchData}, {"!", "<open/close> line.c <1/2/>", "", ""}, {"!", "<reset/set mode=snap/reset monitors>", "", ""}},
		{{"line.b", "bus1=a bus2=b " + plainLine, "", ""}, {"line.c", "bus1=a bus2=b " + plainLine, "", ""}, {"!", "<open/close> line.c <1/2>", "", ""},
			{"fuse.f", "monitoredobj=line.c ratedcurrent=400", "", "action=<open/close>; state=[open open open]; normal=[open open open]; switchedterm=2"},
			{"swtcontrol.s", "switchedobj=line.b", "", "switchedterm=2; state=<open/closed>; lock=<y/n>"}, {"!", "<reset/totals>", "", ""}},
		{{"vsource.v", "bus1=b basekv=12.47 mvasc3=90 mvasc1=80", "", sourceData}, {"line.b", "bus1=a bus2=b " + plainLine, "", ""}, {"!", "<open/close> vsource.v 1", "", ""}},
	}
}

const sourceData = `mvasc3=<150~200>; mvasc1=<120~200>; isc3=<7000~9000>; isc1=<6000~9000>; x1r1=<2~12>; x0r0=<2~12>; r1=<.05~.3>; x1=<.6~1.2>;
	r0=<.1~.6>; x0=<.6~2>; z1=[<.05~.3> <.6~1.2>]; z0=[<.1~.6> <.6~2>]; puz1=[<.05~.2> <.4~.8>]; puz0=[<.1~.4> <.4~1>]; basemva=<80~120>;
	basekv=<12~13>; pu=<.95~1.05>; angle=<0~10>; basefreq=<50/60/60>; model=<thevenin/thevenin/ideal>`

type scriptWriter struct {
	*rand.Rand
	lines []string
	// later holds commands that may wait until other objects have been defined.
	later []string
}

var slot = regexp.MustCompile(`<[^<>]*>`)

func (w *scriptWriter) fill(text string) string {
	return slot.ReplaceAllStringFunc(text, func(choice string) string {
		choice = choice[1 : len(choice)-1]
		if low, high, isRange := strings.Cut(choice, "~"); isRange {
			least, _ := strconv.ParseFloat(low, 64)
			most, _ := strconv.ParseFloat(high, 64)
			return strconv.FormatFloat(least+w.Float64()*(most-least), 'f', 3, 64)
		}
		words := strings.Split(choice, "/")
		return words[w.IntN(len(words))]
	})
}

func assignments(list string) (all []string) {
	for item := range strings.SplitSeq(list, ";") {
		if item = strings.TrimSpace(item); item != "" {
			all = append(all, item)
		}
	}
	return all
}

// write spreads an object's assignments over one command or several, of each kind that edits.
func (w *scriptWriter) write(o outline) {
	if o.name == "!" {
		w.later = slices.Insert(w.later, w.IntN(len(w.later)+1), w.fill(o.first))
		return
	}
	name, all, optional := w.fill(o.name), assignments(o.needed), assignments(o.optional)
	for range min(len(optional), w.IntN(7)) {
		all = append(all, optional[w.IntN(len(optional))])
	}
	w.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	command, into := "new "+name+" "+o.first, &w.lines
	if slices.ContainsFunc(w.lines, func(line string) bool { return strings.HasPrefix(line, "new "+name+" ") }) {
		command = "edit " + name + " " + o.first
	}
	name = strings.Replace(name, "circuit.c", "vsource.source", 1)
	for _, assignment := range all {
		if w.IntN(3) > 0 {
			command += " " + assignment
			continue
		}
		*into = append(*into, w.fill(command))
		forms := []string{"edit " + name + " ", name + ".", "batchedit " + name + "$ ", "~ ", "more "}
		// A line's rho makes OpenDSS keep its geometry's wires as they are then.
		if w.IntN(5) == 0 && name != "wiredata.w" || into == &w.later {
			into, forms = &w.later, forms[:3]
		}
		command = forms[w.IntN(len(forms))] + assignment
	}
	*into = append(*into, w.fill(command))
}

// generatedScript returns a small circuit whose properties are set, edited and reordered at random.
func generatedScript(seed int) string {
	w := &scriptWriter{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
	w.lines = []string{"clear", w.fill("set defaultbasefrequency=<60/60/60/50>")}
	source := outline{"circuit.c", "bus1=s basekv=12.47 mvasc3=180 mvasc1=170", "", ""}
	if seed%3 == 0 {
		source = outline{"circuit.c", "bus1=s basekv=12.47", "", sourceData}
	}
	w.write(source)
	w.lines = append(w.lines, "new line.a bus1=s bus2=a "+plainLine,
		w.fill("new loadshape.actual npts=3 mult=[<100~2000> <100~2000> 50] <qmult=[300 200 100]/> useactual=yes"), "new loadshape.scaled npts=2 mult=[.5 .9]")
	all := topics()
	for _, o := range all[seed/3%len(all)] {
		w.write(o)
	}
	for _, command := range []string{"set loadmult=<.5~1.2>", "set year=<1/3> %growth=<1~9>", "<buildy/calcv/_solvedirect>"} {
		if w.IntN(6) == 0 {
			w.write(outline{name: "!", first: command})
		}
	}
	return fmt.Sprintln(strings.Join(append(w.lines, w.later...), "\n"))
}
