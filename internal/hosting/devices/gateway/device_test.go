package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

var leased = &plan.Relay{Ladder: make([]protection.Settings, 3), Timeout: time.Second, WriteBound: 50 * time.Millisecond}

// profile is a sound one of a protocol, with some keys replaced.
func profile(t *testing.T, protocol Protocol, keys string) Device {
	d := map[Protocol]Device{
		DNP3:    {Select: "analog-output:0", Active: "counter:0", Pickup: []string{"binary:0"}, Local: "binary:1", Pulse: "binary-output:0"},
		Modbus:  {Select: "holding:0", Active: "input:0", Pickup: []string{"discrete:0"}, Local: "discrete:1", Pulse: "coil:0"},
		MMS:     {Select: "P/LLN0$SP$SGCB$ActSG", Pickup: []string{"P/PTOC1$ST$Str$general"}, Local: "P/LLN0$ST$Loc$stVal", Pulse: "P/GAPC1$CO$SPCSO1$Oper"},
		SunSpec: {SwitchMS: 500},
	}[protocol]
	d.Protocol, d.Address = protocol, "127.0.0.1:1"
	require.NoError(t, files.DecodeTOML("profile", keys, &d))
	return d
}

func TestAProfileMustFitItsProtocolAndThePlan(t *testing.T) {
	for _, c := range []struct {
		protocol   Protocol
		keys, want string
	}{
		{DNP3, `unit = 1024`, ""},
		{DNP3, `switch_ms = 50`, ""},
		{Modbus, "pulse = ''\nlocal = ''\nwatchdog = 'holding:1'\nswitch_ms = 1000", ""},
		{MMS, "ap_title = '1.3.9999.23'\nt_selector = '0002'\nreport = 'P/LLN0$RP$a01'", ""},
		{DNP3, `switch_ms = 51`, "the plan is proven for 50 ms"},
		{Modbus, `alive_ms = 50`, "alive_ms: it is for alive"},
		{Modbus, `alive = "input:0"`, `active: "input:0" is in alive already`},
		{Modbus, `arm = "coil:0"`, `arm: "coil:0" is in pulse already`},
		{DNP3, `pulse = ""`, "pulse: none is given"},
		{DNP3, `local = ""`, "local: none is given"},
		{DNP3, `active = "analog-output:0"`, "last written"},
		{DNP3, `stamp = "binary:7"`, "stamp: \"binary:7\" is a number that the relay shows"},
		{DNP3, `stamp = "counter:0"`, "is in active already"},
		{Modbus, `stamp = "input:7.1"`, "must be a whole register"},
		{Modbus, `stamp_bits = ["input:7.1"]`, "all 16"},
		{Modbus, `stamp = "coil:7"`, "must be a whole register"},
		{DNP3, `pulse = "binary:0"`, "must be a binary-output"},
		{DNP3, `password = "x"`, "password: dnp3 has no use for it"},
		{DNP3, `deadband = 5`, "deadband: dnp3 has no use for it"},
		{DNP3, `unit = 65535`, "unit: 65535 is not between 0 and 65519"},
		{Modbus, `unit = 256`, "unit: 256 is not between 0 and 255"},
		{Modbus, `master = 0`, "master: modbus has no use for it"},
		{Modbus, `watchdog = "holding:1"`, "pulse replaces it"},
		{Modbus, `select_bits = ["coil:1"]`, "give either it or select_bits"},
		{Modbus, "select = ''\nselect_bits = ['coil:1', 'coil:2']", "it has 2, and the plan gives the relay 3 groups"},
		{Modbus, "select = ''\nselect_bits = ['coil:1', 'coil:2', 'coil:0']", `pulse: "coil:0" is in select_bits already`},
		{Modbus, "active = ''\nactive_bits = ['input:1.0']", "active_bits: it has 1"},
		{Modbus, "active = ''\nactive_bits = []", "active_bits"},
		{Modbus, `active = "holding:0"`, "last written"},
		{Modbus, `pickup = ["discrete:0", ""]`, `"" is not a Modbus point`},
		{Modbus, `pulse = "input:0"`, "must be a coil"},
		{MMS, `unit = 0`, "unit: mms has no use for it"},
		{MMS, `pulse = "P/GAPC1$SP$OpDlTmms$setVal"`, "must be a control"},
		{MMS, `report = "P/LLN0$BR$a01"`, "not an unbuffered report control block"},
		{MMS, "report = 'P/LLN0$RP$a01'\npoll_ms = 10", "is not polled"},
		{MMS, `s_selector = "1"`, "s_selector"},
		{MMS, `ap_title = "1,1,1"`, "ap_title"},
		{SunSpec, ``, "a relay speaks"},
	} {
		if err := profile(t, c.protocol, c.keys).CheckRelay(leased); c.want == "" {
			require.NoError(t, err, c.keys)
		} else {
			require.ErrorContains(t, err, c.want, c.keys)
		}
	}
	require.ErrorContains(t, profile(t, SunSpec, `local = "coil:0"`).CheckSite(plan.Permit), "local: sunspec has no use for it")
}

func TestARelayWithModesAndNoLeaseNeedsNoPulse(t *testing.T) {
	modal := &plan.Relay{Ladder: make([]protection.Settings, 1), WriteBound: time.Second}
	modal.Others = slices.Grow(modal.Others, 2)[:2]
	require.NoError(t, profile(t, Modbus, `pulse = ""`).CheckRelay(modal))
	require.ErrorContains(t, profile(t, Modbus, `local = ""`).CheckRelay(modal), "local: none is given")
	require.ErrorContains(t, profile(t, Modbus, "select = ''\nselect_bits = ['coil:1', 'coil:2']").CheckRelay(modal), "3 groups")
}

func TestUnitZeroIsZero(t *testing.T) {
	require.EqualValues(t, 0, newModbus(profile(t, Modbus, "unit = 0"), nil).Unit)
	require.EqualValues(t, 1, newModbus(profile(t, Modbus, ""), nil).Unit)
}

func TestTheShippedProfilesAreSound(t *testing.T) {
	for _, name := range []string{"sel-351", "abb-615", "ge-ur"} {
		text, err := files.ReadText("../../../../examples/profiles/" + name + ".toml")
		require.NoError(t, err)
		var file struct{ Profile map[string]Device }
		require.NoError(t, files.DecodeTOML(name, text, &file))
		d := file.Profile[name]
		d.Address = "127.0.0.1:1"
		planned := &plan.Relay{Ladder: make([]protection.Settings, 6), Timeout: 2 * time.Second, WriteBound: 500 * time.Millisecond}
		if name == "sel-351" { // it takes seconds to change group, and so has modes only
			require.Error(t, d.CheckRelay(planned))
			planned = &plan.Relay{Ladder: make([]protection.Settings, 1), WriteBound: 5 * time.Second}
			planned.Others = slices.Grow(planned.Others, 5)[:5]
		} else {
			require.Empty(t, d.Unleased(), name)
		}
		require.NoError(t, d.CheckRelay(planned), name)
	}
}

func TestSwitchgearsProfileIsChecked(t *testing.T) {
	text, err := files.ReadText("../../../../examples/profiles/switchgear.toml")
	require.NoError(t, err)
	for want, change := range map[string]func(*Device){
		"":                           func(*Device) {},
		"switch: a transfer":         func(d *Device) { d.Switch = nil },
		"switchgear has only local":  func(d *Device) { d.Pulse = "binary-output:9" },
		"local: none is given":       func(d *Device) { d.Local = "" },
		"switch_ms: give":            func(d *Device) { d.SwitchMS = 0 },
		"switch.at_open: none":       func(d *Device) { d.Switch.AtOpen = "" },
		"is in switch.at_home":       func(d *Device) { d.Switch.AtAway = "!" + d.Switch.AtHome },
		`switch.to_away: "binary:9"`: func(d *Device) { d.Switch.ToAway = "binary:9" },
		"sunspec has no use":         func(d *Device) { d.Protocol = SunSpec },
	} {
		var file struct{ Profile map[string]Device }
		require.NoError(t, files.DecodeTOML("switchgear", text, &file))
		d := file.Profile["switchgear"]
		d.Address = "127.0.0.1:1"
		if change(&d); want == "" {
			require.NoError(t, d.CheckSwitch())
			require.ErrorContains(t, d.CheckRelay(new(plan.Relay)), "this is a relay")
		} else {
			require.ErrorContains(t, d.CheckSwitch(), want)
		}
	}
}

// registers is a session whose points are bits of one word.
type registers struct {
	modbusSession
	word int64
}

func (r registers) read() (values []int64, _ error) {
	for _, point := range r.inputs {
		values = append(values, r.word&int64(point.mask))
	}
	return values, nil
}

func readWord(t *testing.T, d Device, word int64) (sample, error) {
	open, err := opener(d, parseRegister, func(_ connection, w *wiring[register], _ func(error)) (session[register], error) {
		return registers{modbusSession{inputs: w.points}, word}, nil
	})
	require.NoError(t, err)
	port, err := open(connection{}, nil)
	require.NoError(t, err)
	return port.read()
}

func TestOnlyOneBitNamesAGroup(t *testing.T) {
	d := profile(t, Modbus, "active = ''\nactive_bits = ['input:0.0', 'input:0.1', 'input:0.2']\npickup = ['input:0.3', 'input:0.4']\nlocal = '!input:0.5'")
	for word, want := range map[int64]*device.Reading{
		0b100_010: {Group: 2}, 0b110_100: {Group: 3, PickedUp: true}, 0b000_001: {Group: 1, Local: true}, 0b100_000: nil, 0b100_101: nil,
	} {
		got, err := readWord(t, d, word)
		if want == nil {
			require.ErrorIs(t, err, errBetween, "%b", word)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, *want, got.Reading, "%b", word)
	}
}

// The text is that of the last release. A node's memory of its relay's place is tied to it.
func TestAnOldProfileKeepsItsIdentity(t *testing.T) {
	direct := profile(t, Modbus, "direct = true")
	require.Equal(t, `modbus 127.0.0.1:1 1 holding:0[] "input:0" [] false ["discrete:0"] "discrete:1" "coil:0"`, direct.Identity())
	require.NotEqual(t, direct.Identity(), profile(t, Modbus, "alive = 'input:2'").Identity())
}

func TestALeaseNeedsALatchAndAFence(t *testing.T) {
	const latch, arm, direct = "was_leased = 'discrete:9'\n", "arm = 'coil:9'\n", "direct = true\n"
	require.Contains(t, profile(t, Modbus, arm+direct).Unleased(), "no was_leased")
	require.Contains(t, profile(t, Modbus, latch+direct).Unleased(), "give arm")
	require.Contains(t, profile(t, Modbus, latch+arm).Unleased(), "direct = true")
	require.Contains(t, profile(t, MMS, "was_leased = 'P/GGIO1$ST$Ind1$stVal'").Unleased(), "no select")
	require.Empty(t, profile(t, DNP3, "was_leased = 'binary:9'").Unleased())
	require.Empty(t, profile(t, Modbus, latch+arm+direct).Unleased())
	require.NotEqual(t, profile(t, Modbus, latch+arm).Identity(), profile(t, Modbus, latch+arm+direct).Identity(), "a pass covers the fence")
}

func TestTheGEProfileTakesOutputOneAsTheHighestBit(t *testing.T) {
	text, err := files.ReadText("../../../../examples/profiles/ge-ur.toml")
	require.NoError(t, err)
	var file struct{ Profile map[string]Device }
	require.NoError(t, files.DecodeTOML("ge-ur", text, &file))
	const groupTwoPickedUp = 0b0100_0010_0000_0000
	got, err := readWord(t, file.Profile["ge-ur"], groupTwoPickedUp)
	require.NoError(t, err)
	require.Equal(t, device.Reading{Group: 2, PickedUp: true, Stamp: groupTwoPickedUp}, got.Reading, "every register has that word")
}
