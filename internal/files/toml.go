package files

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// headBytes of a file hold its version.
const headBytes = 16 << 10

// DecodeTOML fills a value from a file's text, and refuses unknown keys. Errors name the
// path, the line and the key. After one, the first keys are filled all the same, so that the
// caller can name another version as the cause.
func DecodeTOML(path, text string, into any) error {
	data := []byte(text)
	if err := screenTOML(path, data, reflect.TypeOf(into)); err != nil {
		_ = toml.Unmarshal(data[:min(len(data), headBytes)], into) // for the version
		return err
	}
	err := toml.Unmarshal(data, into)
	if err == nil {
		return nil
	}
	located, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", path, err)
	}
	cause := strings.TrimPrefix(located.Error(), "toml: ")
	if found := regexp.MustCompile(`^cannot decode TOML (.+) into `).FindStringSubmatch(cause); found != nil {
		cause = "cannot be a TOML " + found[1] // the rest names Go's types
	}
	line, column := located.Position()
	if key := located.Key(); len(key) > 0 {
		return fmt.Errorf("%s:%d: %s: %s", path, line, strings.Join(key, "."), cause)
	}
	return fmt.Errorf("%s:%d:%d: %s", path, line, column, cause)
}

// HasTOMLKey reports whether a text gives any of some keys at its top level, without decoding it.
func HasTOMLKey(text string, keys ...string) bool {
	data := []byte(text)
	if measure(data).mostInStatement > maxValues {
		return false // DecodeTOML will say so
	}
	var parser unstable.Parser
	inTable := false
	for parser.Reset(data); parser.NextExpression(); {
		node := parser.Expression()
		if node.Kind == unstable.KeyValue && inTable {
			continue
		}
		inTable = node.Kind != unstable.KeyValue
		if parts := node.Key(); parts.Next() && slices.Contains(keys, string(parts.Node().Data)) {
			return true
		}
	}
	return false
}
