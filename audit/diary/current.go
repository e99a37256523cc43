package diary

import (
	"regexp"
	"slices"
	"time"
)

// This file checks P7: a reading that is called live is current, and what is not known is not given as 0.

type heard struct {
	at    time.Duration
	epoch uint64
}

var zeroForUnknown = regexp.MustCompile(`"(epoch|term|group)": ?0[,}\s]`)

func (j *judge) judgeCurrent(call, reply Entry, answer *Answer) {
	for _, in := range answer.Epochs {
		j.hear(in.Zone, in.Epoch)
	}
	if call.Op != "zone" {
		return
	}
	j.check("P7 unknown", !zeroForUnknown.Match(reply.Body), "%s has %s", call.Path, zeroForUnknown.Find(reply.Body))
	if answer.State != "live" {
		return
	}
	j.check("P7 current", j.leaderless(j.zone(answer.Name)) > call.T, "%s is live, and has had no majority since before the request", answer.Name)
	before := j.toldBy(answer.Name, call.T)
	j.check("P7 current", answer.Epoch >= before, "%s is live at epoch %d, and a client had heard of %d before the request", answer.Name, answer.Epoch, before)
	j.hear(answer.Name, answer.Epoch)
	j.judgeShownMode(call, answer)
	j.judgeListedHolds(call, answer)
	for _, r := range answer.Relays {
		if j.known(r.Node, call.T) {
			j.check("local shown", r.Local || r.Stale, "a person has %s, and the API does not say so", r.Node)
		}
	}
}

func (j *judge) hear(zone string, epoch uint64) {
	if all := j.told[zone]; len(all) == 0 || all[len(all)-1].epoch < epoch {
		j.told[zone] = append(all, heard{j.now, epoch})
	}
}

// toldBy is the highest epoch of a zone of which any client had heard by a time.
func (j *judge) toldBy(zone string, at time.Duration) uint64 {
	for _, h := range slices.Backward(j.told[zone]) {
		if h.at < at {
			return h.epoch
		}
	}
	return 0
}
