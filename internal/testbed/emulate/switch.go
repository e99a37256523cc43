package emulate

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

var positions = []string{plan.Home: "home", plan.Open: "open", plan.Away: "away"}

// Switchgear has a relay's points: a group for each position, and then these two.
const (
	askBit plan.Group = 4 + iota
	withdrawBit
)

// SwitchBench is modelled switchgear with no grid around it. It starts at home.
type SwitchBench struct {
	served[*model.Switch]
	moved func(to string, byHand bool)
	local bool
}

// NewSwitchBench returns switchgear that runs until Close, and calls moved as it makes each move.
func NewSwitchBench(writeBound time.Duration, synchronises bool, moved func(to string, byHand bool)) *SwitchBench {
	b := &SwitchBench{moved: moved}
	b.panel = func(s *model.Switch) panel { return switchPanel{s, b.local} }
	b.run(&model.Switch{WriteBound: writeBound, Synchronises: synchronises, Report: b.report, Move: func(to plan.Position) bool {
		if !b.local {
			moved(positions[to], false)
		}
		return !b.local
	}})
	return b
}

// Position is where it stands.
func (b *SwitchBench) Position() (position string) {
	b.Access(func(s *model.Switch) { position = positions[s.Read().Position] })
	return position
}

// Knobs returns the switchgear's knobs.
func (b *SwitchBench) Knobs() Knobs {
	return b.withCommon(Knobs{
		// With `on`, its control system asks for away, and with `off` for home.
		"request": toggle(func(on bool) {
			b.Access(func(s *model.Switch) { s.Set(device.SwitchReading{Position: s.Read().Position, Asks: on}) })
		}),
		// A person takes control, and moves it `away`, `open` or `home`.
		"hand": choice(func(word string) {
			b.Access(func(s *model.Switch) {
				to := plan.Position(slices.Index(positions, word))
				b.local = true
				b.moved(word, true)
				s.Set(device.SwitchReading{Position: to, Asks: to == plan.Away || to == plan.Open && s.Read().Asks})
			})
		}, positions...),
		// With `on`, a person takes control, and with `off` hands it back.
		"local": toggle(func(on bool) {
			b.Access(func(s *model.Switch) {
				b.local = on
				s.Report()
			})
		}),
	})
}

// SwitchProfile is how a gateway reaches emulated switchgear, but for its address and switch_ms.
//
// Emulated switchgear has the relay's points. The bits of groups 1 to 3 are home, open and away, those of 4 and 5 are `ask` and
// `withdraw`, and `pickup` is the request.
//
//reference:emulators Switchgear
func SwitchProfile(protocol gateway.Protocol) gateway.Device {
	d := gateway.Device{Protocol: protocol, Local: "binary:1", Direct: true}
	output, input, request, offset := "binary-output:%d", "binary:%d", "binary:0", 1
	switch protocol {
	case gateway.Modbus:
		output, input, request, d.Local = "coil:%d", "discrete:%d", "discrete:0", "discrete:1"
		d.Alive = modbusProfile().Alive
	case gateway.MMS:
		relay := mmsProfile()
		output, input, offset = logicalDevice+"/GGIO1$CO$SPCSO%d$Oper", logicalDevice+"/GGIO1$ST$Ind%d$stVal", 0
		request, d.Local, d.Report = relay.Pickup[0], relay.Local, relay.Report
	default:
	}
	out := func(n plan.Group) string { return fmt.Sprintf(output, n) }
	in := func(n int) string { return fmt.Sprintf(input, n+offset) }
	d.Switch = &gateway.SwitchPoints{
		ToHome: out(1), ToOpen: out(2), ToAway: out(3), AtHome: in(1), AtOpen: in(2), AtAway: in(3), Request: request, Ask: out(askBit), Withdraw: out(withdrawBit),
	}
	return d
}

// SwitchFront is a protocol's port on modelled switchgear.
type SwitchFront struct{ *RelayFront }

// ServeSwitch is ServeRelay for switchgear with the model's own write bound.
func ServeSwitch(protocol gateway.Protocol, address string, access func(func(*model.Switch))) (SwitchFront, error) {
	front, err := serveRelay(host.Linux{}, protocol, address, "", func(use func(panel)) { access(func(s *model.Switch) { use(switchPanel{Switch: s}) }) })
	return SwitchFront{front}, err
}

// Device is how a gateway reaches the switchgear.
func (f SwitchFront) Device() gateway.Device {
	d := SwitchProfile(f.protocol)
	d.Address, d.SwitchMS = f.Address(), int(model.SwitchWriteBound.Milliseconds())
	return d
}

type switchPanel struct {
	*model.Switch
	local bool
}

func (switchPanel) Up() bool                { return true }
func (switchPanel) Boots() int              { return 0 }
func (switchPanel) wasLeased() bool         { return false }
func (switchPanel) armedFor() time.Duration { return 0 }
func (switchPanel) groups() int             { return int(withdrawBit) }

func (s switchPanel) Announced() device.Reading { return s.Read() }

func (s switchPanel) Read() device.Reading {
	r := s.Switch.Read()
	return device.Reading{Group: plan.Group(r.Position) + 1, PickedUp: r.Asks, Local: s.local}
}

func (s switchPanel) Write(op device.Op, group plan.Group) device.Outcome {
	switch {
	case s.local || op != device.Select:
		return device.Refused
	case group == askBit:
		return s.Switch.Write(device.SwitchCommand{Ask: true, To: plan.Away})
	case group == withdrawBit:
		return s.Switch.Write(device.SwitchCommand{Ask: true, To: plan.Home})
	}
	return s.Switch.Write(device.SwitchCommand{Move: true, To: plan.Position(group - 1)})
}
