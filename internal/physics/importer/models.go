package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

var labelled = regexp.MustCompile(`(?s)^(?:([\w-]+)=)?(.*)$`)

// readModels makes one draft of some models. It reads them all, so that one run lists the errors of each.
func readModels(paths []string, options Options) (*draft.Draft, error) {
	if len(paths) == 1 {
		return readModel(paths[0], options)
	}
	joined, pathOf := draft.New("utility"), map[string]string{}
	var problems []error
	for _, given := range paths {
		parts := labelled.FindStringSubmatch(given)
		path := parts[2]
		d, err := readModel(path, options)
		if err != nil {
			problems = append(problems, err)
			continue
		}
		label := cmp.Or(parts[1], d.Name)
		if first := pathOf[draft.Key(label)]; first != "" {
			problems = append(problems, fmt.Errorf("%s: %s is named %q too; give one another name, as NAME=%s", path, first, label, path))
		}
		pathOf[draft.Key(label)] = path
		joined.Join(d, label)
		joined.Note("each of these models keeps its own source, so none feeds a fault on another", label)
	}
	if problems != nil {
		return nil, errors.Join(problems...)
	}
	return joined, readTypes(joined, options.TypeFile)
}

// `--types` names a TOML file with `version = 1`, and the `[[relay_type]]` and `[[curve]]` tables of a grid file.
//
//reference:import The list of relays
func readTypes(d *draft.Draft, path string) error {
	if path == "" {
		return nil
	}
	return d.ReadTypes(path)
}

// `--relay-type` becomes the grid's `default_type`, and relays are fitted within its ranges.
//
//reference:import The list of relays
func takeRelayType(d *draft.Draft, name string) error {
	if name == "" {
		return nil
	}
	t := d.TypeNamed(name)
	if t == nil {
		return fmt.Errorf("%s: %s", draft.RelayType, noSuchType(name))
	}
	if d.DefaultType = name; slices.Contains(d.RelayTypes, t) {
		d.Applies(draft.TypeFile, name)
	}
	return nil
}

func noSuchType(name string) string {
	return fmt.Sprintf("there is no type named %q; those built in are %q and %q, and --types gives more", name, grid.DefaultTypeName, grid.WideRangeTypeName)
}
