package docr

import (
	"math"
	"strconv"

	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// identity makes 7 and 7.0 one relay, since a spreadsheet may write a number either way.
func identity(name string) string {
	if number, err := strconv.ParseFloat(name, 64); err == nil && number == math.Trunc(number) && math.Abs(number) < 1e9 {
		return strconv.Itoa(int(number))
	}
	return name
}

// ReadTables fills the problem's relays and pairs from two CSV files.
//
// Currents are in primary amps. Any other filled column is an error, except for remarks and the labels `configuration`,
// `published_plug_a` and `published_tms`.
//
//reference:optimise Input
func (p *Problem) ReadTables(relaysPath, pairsPath string) error {
	relays, err := sheet.Read(relaysPath, "relay", "ct_ratio", "own_fault_a")
	if err != nil {
		return err
	}
	index := map[string]int{}
	for i, row := range relays.Rows {
		name := row.Name("relay")
		if first, twice := index[identity(name)]; twice {
			row.Failf("relay", "%q is already on line %d", name, relays.Rows[first].Line)
		}
		index[identity(name)] = i
		p.Relays = append(p.Relays, Relay{name, row.Ratio("ct_ratio"), row.Positive("own_fault_a")})
		if relays.Err() != nil {
			break
		}
	}
	if err := relays.Done("published_plug_a", "published_tms"); err != nil {
		return err
	}

	pairs, err := sheet.Read(pairsPath, "primary", "backup", "primary_fault_a", "backup_fault_a")
	if err != nil {
		return err
	}
	for _, row := range pairs.Rows {
		find := func(column string) int {
			relay, ok := index[identity(row.Name(column))]
			if !ok {
				row.Failf(column, "%s has no relay named %q", relaysPath, row.Text(column))
			}
			return relay
		}
		pair := Pair{find("primary"), find("backup"), row.Positive("primary_fault_a"), row.Positive("backup_fault_a")}
		if pair.Primary == pair.Backup {
			row.Failf("backup", "a relay cannot back itself up")
		}
		p.Pairs = append(p.Pairs, pair)
	}
	return pairs.Done("configuration") // every pair must hold, whichever network it is from
}
