package cim

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

// Harmless is some classes that cannot change a current, or some attributes that cannot in the classes Of, and why. A * stands for any text.
type Harmless struct{ Classes, Attributes, Of, Why string }

// HarmlessList is all that is passed over without a word.
func HarmlessList() []Harmless {
	return []Harmless{
		{
			"*CIMVersion FullModel *Region Substation Feeder Line Bay VoltageLevel *Area Topological* BusbarSection Junction Name NameType PSRType",
			"name mRID description aliasName localName *Container *Area BaseVoltage TopologicalNode retained aggregate sizeDescription usage vectorGroup", "*", "They name and group things",
		},
		{"Location PositionPoint CoordinateSystem Diagram*", "Location", "*", "They place and draw things"},
		{
			"Analog* Discrete* SvVoltage SvPowerFlow SvTapStep SvStatus SvSwitch OperationalLimit* *Limit UsagePoint EndDevice* Meter", "OperationalLimitSet ratedCurrent breakingCapacity shortTermS emergencyS insulationU",
			"*", "They are readings, and limits for operators",
		},
		{"", "*Delay ltcFlag discrete ctRatio minLimitVoltage", "RatioTapChanger *Control LinearShuntCompensator", "A regulator is put where it settles, and a capacitor may be on or off"},
		{"LoadResponseCharacteristic", "LoadResponse", "EnergyConsumer *Load", "Every load is a constant impedance at its peak"},
		{
			"*GeneratingUnit DER* *Settings RemoteInputSignal", "maxQ minQ maxP minP controlMode ratedPowerFactor ratedE storedE batteryState ikk",
			"PowerElectronicsConnection *Machine *Unit", "A site counts at every output up to its rating",
		},
		{
			"", "rAC50 *trandCount coreRadius material insulated insulationMaterial isStrandFill isCable diameterOverCore diameterOverJacket nominalTemperature " +
				"sheathAsNeutral constructionKind outerJacketKind phaseWireSpacing",
			"*WireInfo *CableInfo WireSpacingInfo", "The impedance follows from other data",
		},
		{"", "temperature energisedEndVoltage *EndStep", "*Test", "They say how a test was made"},
	}
}

// harmlessAttributes returns a function that says whether an attribute of a class is on that list.
func harmlessAttributes() func(class, name string) bool {
	var of, attributes []func(string) bool
	for _, h := range HarmlessList() {
		of, attributes = append(of, screen(h.Of)), append(attributes, screen(h.Attributes))
	}
	return func(class, name string) bool {
		for i := range of {
			if attributes[i](name) && of[i](class) {
				return true
			}
		}
		return false
	}
}

// partClasses are read with the equipment that they belong to.
const partClasses = `ConnectivityNode Terminal BaseVoltage BaseFrequency ACLineSegmentPhase PerLengthPhaseImpedance PerLengthSequenceImpedance
	PhaseImpedanceData WireSpacingInfo WirePosition OverheadWireInfo ConcentricNeutralCableInfo TapeShieldCableInfo SwitchPhase
	PowerTransformerEnd TransformerMeshImpedance TransformerCoreAdmittance TransformerTank TransformerTankEnd TransformerTankInfo
	TransformerEndInfo ShortCircuitTest NoLoadTest RatioTapChanger TapChangerControl RegulatingControl EnergyConsumerPhase
	LinearShuntCompensatorPhase PowerElectronicsConnectionPhase SynchronousMachinePhase PhotovoltaicUnit PhotoVoltaicUnit BatteryUnit
	PowerElectronicsWindUnit EnergyConnectionProfile`

// screen says whether a name is on a list, and remembers, since a file has few names many times.
func screen(names string) func(string) bool {
	list, known := omit.List(strings.Fields(names)), map[string]bool{}
	return func(name string) bool {
		if _, isKnown := known[name]; !isKnown {
			known[name] = list.Find(name) != ""
		}
		return known[name]
	}
}

// refuseUnread makes an obstacle of all that was neither read nor is harmless.
//
// Any other class is refused, such as a `PhaseTapChangerLinear`, a `MutualCoupling` or a `House`. So is any other attribute of equipment
// that is read, unless it is zero or false. `--leave-out` takes the name of the class or of the attribute, as the error gives it.
//
//reference:cim What is refused
func (b *builder) refuseUnread() {
	var classes string
	for _, h := range HarmlessList() {
		classes += " " + h.Classes
	}
	isHarmless, isHarmlessAttribute, isPart := screen(classes), harmlessAttributes(), screen(partClasses)
	network, shunts, refused := networkReaders(), shuntReaders(), map[string]bool{}
	refuse := func(o *object, item, why string) {
		if !refused[item] && !b.Omits(b.supplied, item) {
			b.problems.Add(omit.Offer(fmt.Errorf("%s: %.100s: %s", o.place(), o, why), item))
		}
		refused[item] = true
	}
	// Equipment with an error is read only in part, so the rest of it waits for the next round.
	isWhole := len(b.problems) == 0
	for _, o := range b.objects {
		isKnown := network[o.class] != nil || shunts[o.class] != nil || isPart(o.class)
		switch {
		case b.problems.Full():
			return
		case !isKnown && isHarmless(o.class):
			continue
		case !isKnown && len(o.links["Terminal"]) > 0:
			refuse(o, o.String(), "this kind of equipment is not supported")
			continue
		case o.class == "TransformerTank" && len(o.links["PowerTransformer"]) == 0:
			refuse(o, o.String(), "it belongs to no PowerTransformer")
			continue
		case !isKnown:
			refuse(o, o.class, "this class is not read, and may change a current")
			continue
		}
		for _, p := range o.references {
			if b.byID[p.value] == nil && !isHarmlessAttribute(o.class, afterDot(p.name)) {
				refuse(o, p.name, fmt.Sprintf("its %.60s is %.60s, which is not in this file", afterDot(p.name), p.value))
			}
		}
		if !o.isRead || !isWhole {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(o.values)) {
			if p := o.values[name]; !p.isRead && !isNothing(p.value) && !isHarmlessAttribute(o.class, name) {
				refuse(o, p.name, fmt.Sprintf("its %.60s is not read, and may change a current", name))
			}
		}
	}
}

func isNothing(value string) bool {
	number, err := strconv.ParseFloat(value, 64)
	return (err == nil && number == 0) || strings.EqualFold(value, "false")
}
