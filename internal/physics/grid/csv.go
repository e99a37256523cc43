package grid

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// ReadCurve reads a tabulated curve from a CSV file with the columns multiple and seconds.
// A column clearing_s makes it a fuse, with that total clearing.
func ReadCurve(path string) (*protection.Table, error) {
	rows, err := sheet.Read(path, "multiple", "seconds")
	if err != nil {
		return nil, err
	}
	table := &protection.Table{}
	for _, row := range rows.Rows {
		multiple := row.Positive("multiple")
		table.Points = append(table.Points, protection.Point{multiple, row.Positive("seconds")})
		if row.Filled("clearing_s") {
			table.Fuse, table.Clearing = true, append(table.Clearing, protection.Point{multiple, row.Positive("clearing_s")})
		}
	}
	if err := rows.Done(); err != nil {
		return nil, err
	}
	if err := table.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}
