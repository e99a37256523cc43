package where

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// Record is the command that profiles a machine while it runs another. The profile's file comes next, and then the other command.
// Its clock is the history's, on a machine that has never been suspended.
var Record = []string{"perf", "record", "--all-cpus", "-g", "--clockid=monotonic_raw", "--event=cpu-clock", "--count=1000000", "--quiet", "--output"}

// period is the time for which a sample of Record stands.
const period = time.Millisecond

// ProfileFile is where a machine's profile belongs. A run on one machine calls that "local".
func ProfileFile(dir, machine string) string { return filepath.Join(dir, machine+".perf") }

// class is something that a stack shows. In a list of them, the first that matches counts.
type class struct {
	name   string
	frames *regexp.Regexp
}

const agents, field, others, idle = "agents", "field", "other programs and the kernel", "idle"

var (
	// owners say whose a process is, if any of its stacks matches.
	owners = []class{
		{"test bed's grid and devices", regexp.MustCompile(`testbed/launch\.`)},
		{agents, regexp.MustCompile(`protocol/agent\.|go\.etcd\.io/`)},
		{field, regexp.MustCompile(`protocol/(relay|site)\.|bench/rival\.`)},
		{others, regexp.MustCompile(``)},
	}
	// uses say what a core was doing.
	uses = []class{
		{"sending", regexp.MustCompile(`net_rx_action|sys_(send|recv)|sock_(read|write)_iter|tun_chr_`)},
		{"disk", regexp.MustCompile(`hosting/disk\.|ext4_|jbd2|blk_`)},
		{"test bed", regexp.MustCompile(`worker\.\(\*member\)\.(record|Receiving|command)|testbed/pipe\.\(\*Pipe\)\.Send`)},
		{"computing", regexp.MustCompile(``)},
	}
)

func classify(classes []class, stack string) (i int) {
	for !classes[i].frames.MatchString(stack) {
		i++
	}
	return i
}

// process is what one did in the profiled time, with its owner as a place in owners.
type process struct {
	owner int
	spent map[string]time.Duration
}

// readProfile returns what each of a machine's processes did within some spans of its clock. Idle cores are process 0.
func readProfile(path string, spans [][2]time.Duration) (map[string]*process, error) {
	var within []string
	for _, span := range spans {
		within = append(within, fmt.Sprintf("%.6f,%.6f", span[0].Seconds(), span[1].Seconds()))
	}
	cmd := exec.Command("perf", "script", "--force", "--no-inline", "--input", path, "--fields=pid,ip,sym", "--time", strings.Join(within, " "))
	cmd.Stderr = os.Stderr
	text, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return parseProfile(string(text)), nil
}

func parseProfile(text string) map[string]*process {
	processes := map[string]*process{}
	for sample := range strings.SplitSeq(strings.TrimSpace(text), "\n\n") {
		id, stack, _ := strings.Cut(strings.TrimSpace(sample), "\n")
		id = strings.TrimSpace(id)
		p := cmp.Or(processes[id], &process{owner: len(owners) - 1, spent: map[string]time.Duration{}})
		processes[id], p.owner = p, min(p.owner, classify(owners, stack))
		use := uses[classify(uses, stack)].name
		if id == "0" && use == "computing" {
			use = idle
		}
		p.spent[use] += period
	}
	return processes
}
