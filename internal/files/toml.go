package files

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// DecodeTOML fills a value from a file's text, and refuses unknown keys. Errors name the
// path, the line and the key.
func DecodeTOML(path, text string, into any) error {
	err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(into)
	if err == nil {
		return nil
	}
	located, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", path, err)
	}
	cause := strings.TrimPrefix(located.Error(), "toml: ")
	if _, unknown := errors.AsType[*toml.StrictMissingError](err); unknown {
		cause = "unknown key"
	} else if found := regexp.MustCompile(`^cannot decode TOML (.+) into `).FindStringSubmatch(cause); found != nil {
		cause = "cannot be a TOML " + found[1] // the rest names Go's types
	}
	line, column := located.Position()
	if key := located.Key(); len(key) > 0 {
		return fmt.Errorf("%s:%d: %s: %s", path, line, strings.Join(key, "."), cause)
	}
	return fmt.Errorf("%s:%d:%d: %s", path, line, column, cause)
}
