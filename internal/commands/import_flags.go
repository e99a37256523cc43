package commands

import (
	"errors"
	"strconv"

	"github.com/spf13/pflag"
)

// heeded is a flag's value that refuses what would otherwise be lost without a word:
// an earlier value, and the 0 or the empty text that stands for a flag that was not given.
type heeded struct {
	pflag.Value
	given bool
}

func (h *heeded) Set(text string) error {
	number, err := strconv.ParseFloat(text, 64)
	isZero := err == nil && number == 0 && (h.Type() == "float64" || h.Type() == "int")
	switch {
	case h.given && h.Type() != "stringSlice":
		return errors.New("it may be given only once")
	case text == "":
		return errors.New("it needs a value")
	case isZero:
		return errors.New("it must be above zero")
	}
	h.given = true
	return h.Value.Set(text)
}

// heedAll does that for each flag so far that takes a value.
func heedAll(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.NoOptDefVal == "" {
			flag.Value = &heeded{Value: flag.Value}
		}
	})
}
