package plan

import "time"

// Limits that the planner and the protocol both keep to.
const (
	// LongestLease keeps a lease under 5 s on a clock that runs 1% slow.
	LongestLease = 4900 * time.Millisecond
	// LongestFallback bounds any relay's lease plus its stagger.
	LongestFallback = 8 * time.Second
	// LeaseSlack is what a primary's timeout must exceed its ordered backup's lease and stagger by,
	// to cover drift and the round trip.
	LeaseSlack = 200 * time.Millisecond
	// Promise is how long a site keeps to a cap without hearing from the zone.
	Promise = 13 * time.Second
)

// A node may pulse only while its grant has a timeout and a write bound left to run. The rest of
// the lease is its window, and must cover the age of the stamp that the grant counts from.
const (
	leastWindow   = 400 * time.Millisecond
	longestWindow = 1600 * time.Millisecond
	windowStep    = 50 * time.Millisecond
)

// ShortestLease is the least lease duration that a relay with this write bound can keep.
func ShortestLease(write time.Duration) time.Duration { return headLease(write, leastWindow) }

// headLease is the lease of a relay that is nobody's ordered primary. It has no long timeout to
// ride on, so its window also covers lost renewals.
func headLease(write, window time.Duration) time.Duration {
	return max(window*4/5, 3*write) + write + window*3/2
}

// BackupLease is the longest lease of an ordered backup with this stagger, given its primary's
// lease, write bound and least boot time. Below ShortestLease, the pair cannot be ordered.
func BackupLease(stagger, primaryLease, primaryWrite, primaryBoot time.Duration) time.Duration {
	return min(primaryLease-primaryWrite-leastWindow, outlasted(primaryBoot)) - stagger - LeaseSlack
}

// outlasted is the longest timeout that a boot outlasts, on a clock that runs 1% slow.
func outlasted(boot time.Duration) time.Duration { return boot - boot/100 }

// TimeLeases sets Lease and Timeout for each relay with more than one group, from its stagger, write
// bound, boot time and ordered pairs. It shares out the spare time as the widest window that fits,
// since a wider one needs fewer renewals and bears slower links. Validate refuses one that does not.
func (z *Zone) TimeLeases() {
	for window := longestWindow; !z.timeLeases(window) && window > leastWindow; {
		window -= windowStep
	}
}

func (z *Zone) timeLeases(window time.Duration) (fits bool) {
	backups, isBackup := make([][]int, len(z.Relays)), make([]bool, len(z.Relays))
	for _, p := range z.Pairs {
		if p.Ordered {
			backups[p.Primary], isBackup[p.Backup] = append(backups[p.Primary], p.Backup), true
		}
	}
	fits = true
	timed := make([]bool, len(z.Relays))
	var set func(index int) *Relay
	set = func(index int) *Relay {
		r := &z.Relays[index]
		if timed[index] || r.Default() == 1 {
			return r
		}
		timed[index] = true
		longest := min(LongestLease, LongestFallback-r.Stagger)
		if len(backups[index]) == 0 {
			if r.Lease = longest; isBackup[index] {
				r.Lease = min(longest, headLease(r.WriteBound, window))
			}
			r.Timeout = max(r.Lease/3, 3*r.WriteBound).Truncate(10 * time.Millisecond)
			return r
		}
		r.Timeout = 3 * r.WriteBound
		for _, b := range backups[index] {
			backup := set(b)
			r.Timeout = max(r.Timeout, backup.Lease+backup.Stagger+LeaseSlack)
		}
		// The last of a chain holds nobody up, so it takes all that is left.
		least := r.Timeout + r.WriteBound + window
		if r.Lease = least; !isBackup[index] {
			r.Lease = max(least, longest)
		}
		fits = fits && least <= longest && r.Timeout <= outlasted(r.Boot)
		return r
	}
	for index := range z.Relays {
		set(index)
	}
	return fits
}
