// Package sunspec reads and limits an inverter through the SunSpec Modbus models.
package sunspec

// The map starts with "SunS" at one of three addresses. Each model follows as its ID, its
// length and its points.
const (
	MarkerHigh = 0x5375
	MarkerLow  = 0x6e53
	UsualBase  = 40000
	// ModelHeader is the ID and the length.
	ModelHeader = 2
)

// Model IDs.
const (
	ModelCommon   = 1
	ModelInverter = 103
	ModelSettings = 121
	ModelStatus   = 122
	ModelControls = 123
	ModelEnd      = 0xffff
)

// Points, as offsets from their model's ID register.
const (
	InverterW      = 14
	InverterWScale = 15
	InverterState  = 38
	// In the floating-point inverter models, 111 to 113.
	floatW     = 22
	floatState = 48

	SettingsWMax      = 2
	SettingsWMaxScale = 22

	StatusPVConn      = 2
	StatusWAvail      = 31
	StatusWAvailScale = 32

	ControlsConnWindow  = 2
	ControlsConnRevert  = 3
	ControlsConn        = 4
	ControlsLimit       = 5
	ControlsLimitWindow = 6
	ControlsLimitRevert = 7
	ControlsLimitRamp   = 8
	ControlsLimitEnable = 9
	ControlsLimitScale  = 23
)

// Operating states.
const (
	StateOff = iota + 1
	StateSleeping
	StateStarting
	StateTracking
	StateThrottled
	StateShuttingDown
	StateFault
	StateStandby
)

// Bits of PVConn.
const (
	PVConnected = 1 << iota
	PVAvailable
	PVOperating
)

// What a point reads as if the device does not implement it.
const (
	NoUnsigned = 0xffff
	NoSigned   = 0x8000
)
