package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Stamp is a digest of a relay's settings. It is entered along with them, so that the relay itself can show which plan it holds.
type Stamp uint16

// NoStamp is that of a fuse, of a relay in a plan from before there were stamps, and of one in which none has been entered.
const NoStamp Stamp = 0

// Digits is how many of a setting's count. A float has more, and a relay takes fewer.
const Digits = 12

// Entered is every value that is entered in a relay, in a form that is the same however the values were written or worked out.
// Stamps in relays depend on that form, so it must never change.
type Entered string

// Entered takes the CTs from the relay of a grid.
func (r *Relay) Entered(wired *grid.Relay) Entered {
	var e entering
	e.numbers("ct", wired.CTRatio)
	if len(r.Ladder) > 1 {
		e.numbers("leases", float64(len(r.Ladder)), r.Timeout.Seconds(), r.Stagger.Seconds())
	}
	for g := Group(1); g <= r.Groups(); g++ {
		e.group(r.Settings(g))
	}
	return Entered(e.String())
}

// Stamps are the two that may stand for the values. The second is for a relay whose last settings had the first.
func (e Entered) Stamps() [2]Stamp {
	sum := sha256.Sum256([]byte(e))
	n := binary.BigEndian.Uint64(sum[:]) % math.MaxUint16
	return [2]Stamp{Stamp(1 + n), Stamp(1 + (n+1)%math.MaxUint16)}
}

// In names the relay too, so that two with the same settings cannot pass for each other. Earlier plans' stamps lack that.
func (e Entered) In(relay string) Entered { return e + Entered(" in "+relay) }

type entering struct{ strings.Builder }

func (e *entering) numbers(name string, values ...float64) {
	fmt.Fprintf(e, "%s%.*g", name, Digits, values)
}

func (e *entering) group(s *protection.Settings) {
	fmt.Fprintf(e, "group directional=%t", !s.Fuse)
	for _, element := range s.Elements() {
		e.element(element)
	}
	if s.Reclosing == nil || len(s.Reclosing.OpenS) == 0 {
		return
	}
	e.numbers("reclose", s.Reclosing.OpenS...)
	for i := range s.Reclosing.Fast {
		e.element(&s.Reclosing.Fast[i].Phase)
		e.element(&s.Reclosing.Fast[i].Ground)
	}
}

// element leaves out what describes the relay and is no setting, such as where its curves go flat.
func (e *entering) element(element *protection.Element) {
	if element.PickupA == 0 {
		e.WriteString("off")
		return
	}
	curve := string(element.Curve)
	if element.Table != nil {
		curve = "points" // its name is only a label
		for _, point := range element.Table.Points {
			e.numbers("point", point[:]...)
		}
	}
	e.numbers(curve, element.PickupA, element.TMS, element.AdderS, element.BackstopS)
	for _, stage := range element.Stages {
		e.numbers("stage", stage.PickupA, stage.DelayS)
	}
}
