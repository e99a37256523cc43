package emulate

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Knobs are an emulator's misbehaviours by name, each taking one word.
type Knobs map[string]func(argument string) error

// Turn carries out a line such as "slow 800ms".
func (k Knobs) Turn(line string) error {
	words := strings.Fields(line)
	if len(words) != 2 || k[words[0]] == nil {
		return fmt.Errorf("%q: give one of %s, and a value", line, strings.Join(slices.Sorted(maps.Keys(k)), ", "))
	}
	if err := k[words[0]](words[1]); err != nil {
		return fmt.Errorf("%s: %w", words[0], err)
	}
	return nil
}

func toggle(set func(bool)) func(string) error {
	return func(word string) error {
		if word != "on" && word != "off" {
			return errors.New("give on or off")
		}
		set(word == "on")
		return nil
	}
}

func timed(set func(time.Duration)) func(string) error {
	return func(word string) error {
		length, err := time.ParseDuration(word)
		if err == nil {
			set(length)
		}
		return err
	}
}

func dropper(ports []*Port) func(string) error {
	return timed(func(lasting time.Duration) {
		for _, port := range ports {
			port.Drop(lasting)
		}
	})
}

// Knobs returns the knobs of a relay that sits on a bench.
func (r *Relay) Knobs(bench *Bench, ports ...*Port) Knobs {
	return Knobs{
		"refuse": toggle(r.Refuse),
		"slow":   timed(r.Slow),
		"drop":   dropper(ports),
		"pickup": toggle(bench.Pickup.Store),
		"panel": func(word string) error {
			if group, err := strconv.ParseUint(word, 10, 8); err != nil || !r.Panel(plan.Group(group)) {
				return fmt.Errorf("give a group from 1 to %d, while nothing is picked up", r.spec.Groups)
			}
			return nil
		},
	}
}

// Knobs returns the inverter's knobs.
func (v *Inverter) Knobs(ports ...*Port) Knobs {
	return Knobs{
		"refuse": toggle(v.Refuse),
		"slow":   timed(v.Slow),
		"drop":   dropper(ports),
		"sun": func(word string) error {
			share, err := strconv.ParseFloat(word, 64)
			switch {
			case word == "off":
				v.Offer(plan.Status{})
			case err == nil && share >= 0 && share <= 1:
				v.Offer(plan.Status{Connected: true, Output: int16(math.Round(share * plan.FullOutput))})
			default:
				return errors.New("give off, or a share of the nameplate from 0 to 1")
			}
			return nil
		},
	}
}
