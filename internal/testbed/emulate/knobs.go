package emulate

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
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

func choice(set func(string), words ...string) func(string) error {
	return func(word string) error {
		if !slices.Contains(words, word) {
			return fmt.Errorf("give one of %s", strings.Join(words, ", "))
		}
		set(word)
		return nil
	}
}

func lasting(set func(time.Duration)) func(string) error {
	return func(word string) error {
		length, err := time.ParseDuration(word)
		switch {
		case err != nil:
			return err
		case length < 0:
			return errors.New("give a time that is not negative")
		}
		set(length)
		return nil
	}
}
