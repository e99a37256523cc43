package deploy_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// spurWith gives the relay that is never leased a profile for DNP3, with some more keys.
func spurWith(keys string) []string {
	const points = "protocol = 'dnp3'\nselect = 'analog-output:0'\nactive = 'counter:0'\npickup = ['binary:0']\n"
	return []string{`profile = "old"`, `profile = "recloser"`, "[profile.old]", "[profile.recloser]\n" + points + keys + "\n[profile.old]"}
}

func unleasedPlan() *plan.Plan {
	p := smallPlan()
	head := &p.Zones[0].Relays[0]
	head.Gateway, head.Timeout, head.Ladder = "plain", 0, head.Ladder[:1]
	return p
}

func TestNoRelayOfAFeederThatLeasesMayHaveOldReadings(t *testing.T) {
	for key, keys := range map[string]string{"integrity_s": "direct = true\nintegrity_s = 50", "fresh_within_s": "fresh_within_s = 10"} {
		_, err := lay(t, smallPlan(), spurWith(keys)...)
		require.ErrorContains(t, err, "(spur): "+key+": the plan leases relays of this feeder")
		_, err = lay(t, unleasedPlan(), spurWith(keys)...)
		require.NoError(t, err)
	}
}

func TestDeployNamesWhatAQuietRelaysLinkCannotMeet(t *testing.T) {
	layout, err := lay(t, unleasedPlan(), spurWith("direct = true\nintegrity_s = 50\ntimeout_ms = 500")...)
	require.NoError(t, err)
	notes := strings.Join(layout.Notes(), "\n")
	require.Contains(t, notes, "for r0.1 and the relays like it, 1 in all, timeout_ms is 500")
	require.Contains(t, notes, "plan again with a longer write_bound")
}
