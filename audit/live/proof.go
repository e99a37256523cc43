package live

import (
	"context"
	"errors"
	"os"
	"regexp"
)

// spoilProof checks P8: verify takes the planner's own groups, and says "Proven" of no spoiled input.
func (o *operator) spoilProof(ctx context.Context) {
	const check = "P8 refuses"
	spoil := func(file, pattern, with string) string {
		text, err := os.ReadFile(o.path(file))
		spoiled := regexp.MustCompile(pattern).ReplaceAll(text, []byte(with))
		if string(spoiled) == string(text) {
			err = errors.Join(err, errors.New(file+" has nothing like "+pattern))
		}
		path := o.path("spoiled" + regexp.MustCompile(`\.\w+$`).FindString(file))
		o.try(errors.Join(err, os.WriteFile(path, spoiled, 0o644)))
		return path
	}
	const sheet = "plan/groups.csv"
	verify := func(status int, says, groups string) {
		o.ran(ctx, outcome{check, status, says}, "verify", o.path("grid.toml"), "--groups", groups)
	}
	verify(0, "Proven", o.path(sheet))
	// A multiplier that the relay lacks, a head that is faster than its primaries, and a spur that sees nothing.
	verify(1, "F1.R1", spoil(sheet, `(?m)^(F1,F1\.R1,1,\w*,phase),[^,]*,[^,]*`, "$1,iec-vi,1.5"))
	verify(1, "F1.R1", spoil(sheet, `(?m)^(F1,F1\.R1,1,\w*,ground,[^,]*,[^,]*),[^,]*`, "$1,0.2"))
	verify(1, "F1.R6", spoil(sheet, `(?m)^(F1,F1\.R6,1,\w*,\w*,[^,]*,[^,]*,[^,]*,[^,]*),[^,]*,[^,]*,[^,]*,[^,]*,[^,]*,[^,]*,[^,]*,[^,]*`, "$1,,25,,,,,,"))
	// The same head, too fast only in another mode.
	verify(1, "F1.R1", spoil(sheet, `(?m)^(F1,F1\.R1,2,\w*,ground,[^,]*,[^,]*),[^,]*`, "$1,0.1"))
	// A second line from the busbar, which no relay covers.
	bare := spoil("grid.toml", `\[\[line\]\]\nname = 'F1\.L1'\n((?:.+\n)*?)to = .*\n((?:.+\n)*)`,
		"$0\n[[line]]\nname = 'bare'\n${1}to = 'stub'\n$2\n[[bus]]\nname = 'stub'\nkv = 12.47\n")
	o.ran(ctx, outcome{check, 1, "bare"}, "plan", bare, "--out", o.path("spoiled"))
}
