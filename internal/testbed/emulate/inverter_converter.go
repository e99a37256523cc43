package emulate

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// logger is one connection's converter before an inverter. Its knobs are those of a relay's.
type logger struct {
	*InverterFront
	// store has the last answer for each address and count.
	store map[[2]int]storedAnswer
}

type storedAnswer struct {
	values []uint16
	at     time.Time
}

func (l logger) current() (now habits) {
	l.access(func(*model.Inverter) { now = l.habits })
	return now
}

func (l logger) readRegisters(function byte, address, count int) ([]uint16, exception) {
	request := [2]int{address, count}
	if old, has := l.store[request]; has && answersFromStore(l.current().converter, old.at) {
		return old.values, 0
	}
	values, refusal := l.InverterFront.readRegisters(function, address, count)
	if refusal == 0 {
		l.store[request] = storedAnswer{values, time.Now()}
	}
	return values, refusal
}

func (l logger) writeRegisters(function byte, address int, values []uint16) exception {
	now := l.current()
	if time.Sleep(now.hold); now.converter == "stores" {
		return 0
	}
	refusal := l.InverterFront.writeRegisters(function, address, values)
	if refusal == 0 && now.converter == "retries" {
		return deviceBusy
	}
	return refusal
}
