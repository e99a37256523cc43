// Package sunspec reads and limits an inverter through the SunSpec Modbus models: the 100 series,
// or the 700 series.
package sunspec

import "math"

// The map starts with "SunS" at one of three addresses. Each model follows as its ID, its
// length and its points.
const (
	markerHigh, markerLow = 0x5375, 0x6e53
	modelHeader           = 2
	modelEnd              = 0xffff

	// What a point reads as if the device does not implement it.
	noUnsigned = 0xffff
	noSigned   = 0x8000
	noLong     = 0xffffffff
)

// Points are given as offsets from their model's ID register.

// The common model starts with so many registers of text.
const modelCommon, commonText = 1, 64

// meter is a model that gives output and operating state.
type meter struct {
	watts, scale, vars, varScale, state int
	// float says that watts and vars are floating-point numbers, with no scale.
	float bool
	// firstState is the number of the state "off".
	firstState uint16
}

var (
	integerMeter = meter{watts: 14, scale: 15, vars: 20, varScale: 21, state: 38, firstState: 1}
	floatMeter   = meter{watts: 22, vars: 28, state: 48, float: true, firstState: 1}
	meters       = map[uint16]meter{
		101: integerMeter, 102: integerMeter, 103: integerMeter, 111: floatMeter, 112: floatMeter, 113: floatMeter,
		701: {watts: 10, scale: 116, vars: 12, varScale: 119, state: 4},
	}
)

// Operating states, counted from "off".
const (
	stateOff = iota
	stateSleeping
	_ // starting
	_ // running
	stateThrottled
	_ // shutting down
	stateFault
	stateStandby
)

// Model 121 goes with the controls of model 123, and 702 with 704. Each has WMax, of which limits are shares.
const (
	modelSettings     = 121
	settingsWMax      = 2
	settingsWMaxScale = 22

	modelCapacity  = 702
	capacityRating = 2
	capacityWMax   = 26
	capacityScale  = 45
)

const (
	modelStatus    = 122
	statusPVConn   = 2
	statusStorConn = 3
	// These are bits of both.
	connAvailable     = 1 << 1
	connOperating     = 1 << 2
	statusWAvail      = 31
	statusWAvailScale = 32

	// modelEnterService has the permission to run, which has no revert timer.
	modelEnterService = 703
	servicePermitted  = 2
)

const (
	modelControls = 123
	connWindow    = 2
	connRevert    = 3
	conn          = 4
	limitPercent  = 5
	limitWindow   = 6
	limitRevert   = 7
	limitRamp     = 8
	limitEnable   = 9
	limitScale    = 23

	modelDERControls = 704
	derEnable        = 14
	derPercent       = 15
	derPercentAfter  = 16
	derEnableAfter   = 17
	// These two take two registers each, with the high one first.
	derRevert    = 18
	derRemaining = 20
	// A set-point may outrank the limit, now or when its own timer ends.
	derSetPoint      = 22
	derSetPointAfter = 30
	derSetRemaining  = 33
	derScale         = 54
)

// storageRatings gives, for each model that may describe storage, a point that is zero or missing if none is fitted.
var storageRatings = map[uint16]int{124: 2, modelCapacity: 10, 713: 2, 802: 3}

// scaled applies a scale factor, and gives NaN for one that is missing or out of range.
func scaled(value float64, factor uint16) float64 {
	if exponent := int(int16(factor)); exponent >= -10 && exponent <= 10 {
		return value * math.Pow10(exponent)
	}
	return math.NaN()
}

// unsigned is scaled for a point that may be missing.
func unsigned(value, factor uint16) float64 {
	if value == noUnsigned {
		return math.NaN()
	}
	return scaled(float64(value), factor)
}
