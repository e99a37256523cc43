package room_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestActionsComeFromTheRecordWhateverHasRestarted(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		time.Sleep(2 * time.Second)
		from, tie := time.Now().Format(time.RFC3339), c.SwitchOf(plan.Restoration)
		relay, ada := c.Plan.Zones[0].Relays[1].Name, c.Hire("ada", users.Supervisor, "*")
		const formula = "=HYPERLINK(\"x\")"
		for _, do := range []func(){
			func() { ada.Must("PUT", "/v1/orders/fire?wait=30s&reason="+url.QueryEscape(formula), fire) },
			func() { ctl(c, 0, "hold", "relay", relay, "--id", "job", "--by", "Bo") },
			func() { c.Restart(c.Agents()...) },
			func() { ada.Must("DELETE", "/v1/orders/fire?wait=30s&despite_holds=true", "") },
			func() { ctl(c, 0, "release", "relay", relay, "--id", "job", "--by", "Bo") },
			func() { ctl(c, 0, "transfer", tie, "--by", "Bo", "--wait", "30s") },
			func() { ctl(c, 0, "withdraw", tie, "--wait", "30s") },
			func() { ctl(c, 0, "abnormal", "F2", "--id", "SO-1", "--by", "Bo") },
			func() { c.Restart(rig.Operator) },
		} {
			do()
			time.Sleep(5 * time.Second)
		}
		ctl(c, 0, "mode", "normal", "F2", "--by", "Cy")
		listed := func(args ...string) (lines []string) {
			text, _ := ctl(c, 0, append([]string{"actions", "--from", from}, args...)...)
			var all archive.Actions
			require.NoError(t, json.Unmarshal([]byte(text), &all))
			require.Empty(t, all.Doubts)
			for _, a := range all.Actions {
				lines = append(lines, strings.Join(strings.Fields(fmt.Sprint(a.By, " ", a.Did, " ", a.Mode, " ", a.ID, " ", len(a.Feeders))), " ")+" "+a.To)
			}
			return lines
		}
		adas := []string{"user:ada order fast-trip fire 2 ", "user:ada cancel fast-trip fire 2 ", "user:ada override 1 "}
		require.Equal(t, []string{
			adas[0], "Bo hold job 1 " + relay, adas[1], adas[2], "Bo release job 1 " + relay, "Bo transfer 2 " + tie, "withdraw 2 " + tie,
			"Bo abnormal SO-1 1 ", "Cy order normal 1 ",
		}, listed())
		require.Equal(t, adas, listed("--by", "Ada"))
		table, _ := ctl(c, 0, "actions", "--from", from, "--zone", "F2", "--csv")
		require.Equal(t, "'"+formula, rowsOf(t, table)[0]["reason"])

		c.Without(c.Agents()...)
		time.Sleep(5 * time.Second)
		text, _ := ctl(c, 0, "actions", "--from", from)
		require.Contains(t, text, "could not be read", "a short list must not pass for the whole")
	})
}

func TestTotalsAddUpEachFeedersPeriodsInFastTrip(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		from := rig.Amid()
		c.Must("PUT", "/v1/orders/fire?wait=30s", fire)
		time.Sleep(time.Minute)
		ctl(c, 0, "abnormal", "F2", "--id", "SO-1")
		time.Sleep(time.Minute)
		ctl(c, 0, "cancel", "fire")
		span := []string{"totals", "--from", from.Format(time.RFC3339), "--to", rig.Amid().Format(time.RFC3339)}
		list := filepath.Join(t.TempDir(), "feeders.csv")
		require.NoError(t, os.WriteFile(list, []byte("Feeder\r\nF2\r\n"), 0o600))
		table, _ := ctl(c, 0, append(span, "--list", list, first(c))...)
		totals, summed := map[string][2]float64{}, map[string]float64{}
		for _, row := range rowsOf(t, table) {
			number := func(column string) float64 {
				value, err := strconv.ParseFloat(row[column], 64)
				require.NoError(t, err)
				return value
			}
			if row["row"] != "period" {
				totals[row["feeder"]] = [2]float64{number("fast_trip_s"), number("short_s")}
			} else if row["achieved"] == plan.FastTrip {
				summed[row["feeder"]] += number("seconds")
			}
		}
		for feeder, want := range map[string][2]float64{first(c): {120, 0}, "F2": {60, 60}, "": {180, 60}} {
			got := totals[feeder]
			require.InDeltaSlice(t, want[:], got[:], 3, feeder)
		}
		require.InDelta(t, summed["F2"], totals["F2"][0], 1e-6)
		printed, said := ctl(c, 2, append(span, "F2", "F9")...)
		require.Empty(t, printed)
		require.Contains(t, said, `no zone named "F9"`)
	})
}
