package main

import (
	"context"
	"encoding/csv"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A period has one of these in place of a mode.
const changing, partial, unknown = "changing", "partial", "unknown"

// period is a row of what ctl history prints.
type period struct {
	feeder, ordered, achieved string
	exceptions, doubt         string
	from, to                  time.Time
	orders, by, relays        []string
}

func (d *deployment) historyFile() string { return filepath.Join(d.dir, "history.csv") }

func (d *deployment) saveHistory(ctx context.Context, from, to time.Time) error {
	table, err := os.Create(d.historyFile())
	if err != nil {
		return err
	}
	args := d.ctlArgs("history", "--csv", "--from", from.Format(time.RFC3339Nano), "--to", to.Format(time.RFC3339Nano))
	ctl := d.program(ctx, "epochrelay", args...)
	ctl.Stdout, ctl.Stderr = table, os.Stderr
	return errors.Join(ctl.Run(), table.Close())
}

func (d *deployment) readHistory() (periods []period, err error) {
	table, err := os.Open(d.historyFile())
	if err != nil {
		return nil, err
	}
	defer func() { _ = table.Close() }()
	rows, err := csv.NewReader(table).ReadAll()
	for i := 1; i < len(rows) && err == nil; i++ {
		row := rows[i]
		from, badFrom := time.Parse(time.RFC3339, row[1])
		to, badTo := time.Parse(time.RFC3339, row[2])
		periods = append(periods, period{
			feeder: row[0], from: from, to: to, ordered: row[4], achieved: row[5], orders: parts(row[6]), by: parts(row[7]),
			relays: parts(row[10]), exceptions: row[11], doubt: row[12],
		})
		err = errors.Join(badFrom, badTo)
	}
	return periods, err
}

func parts(cell string) []string {
	if cell == "" {
		return nil
	}
	return strings.Split(cell, " | ")
}
