package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// blunders gives the check that each wrong way of rolling out a plan must fail.
var blunders = map[string]string{"wrong_order": "rollout margin", "agents_running": "rollout on defaults"}

// catchBlunder plays a rollout that is done wrongly, and requires that the audit notices.
func (b *bench) catchBlunder(ctx context.Context, blunder string) error {
	text, err := scenarios.ReadFile("scenarios/rollout.toml")
	if err == nil {
		err = os.WriteFile(filepath.Join(b.dir, "scenarios", blunder+".toml"), fmt.Appendf(text, "blunder = %q\n", blunder), 0o644)
	}
	if err == nil {
		err = b.play(ctx, blunder, "sim", blunder+".toml")
	}
	if err != nil {
		return err
	}
	sheet, err := judge(filepath.Join(b.dir, blunder))
	if err == nil && !slices.Contains(sheet.Failed(), blunders[blunder]) {
		err = fmt.Errorf("the blunder %s passes %q", blunder, blunders[blunder])
	}
	return err
}
