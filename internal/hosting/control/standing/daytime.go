package standing

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Only the time says which came first of an order and a cancelling whose APIs did not hear of each other.
// So an API dates them by the zones' clocks if its own is wrong, and keeps that time on its steady clock while it is cut off.

// daytime is a zone's time of day as it had it, at most delay before an instant on the steady clock.
type daytime struct {
	wall      time.Time
	at, delay node.Time
}

// date is the time by which words are dated. Until a zone has given its own, it follows no step of this API's clock,
// so that one correction then mends them all. It needs the lock.
func (d *Client) date() time.Time {
	if d.dated {
		return d.watcher.Wall().Add(d.correction()).Round(0)
	}
	if d.guessed.wall.IsZero() {
		d.guessed = daytime{wall: d.watcher.Wall().Round(0), at: d.node.Now()}
	}
	return d.guessed.wall.Add(d.node.Now() - d.guessed.at)
}

// Date is the time by which what people do is dated, so that this API's clock alone cannot misdate it.
func (d *Client) Date() time.Time {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	return d.date()
}

// HearDaytime takes in that of a view. The first also dates what was given before it. It needs the lock.
func (d *Client) HearDaytime(z *picture.Zone, delay time.Duration, view *wire.View) {
	if view.Origin == 0 {
		return
	}
	d.errandsOf(z).daytime = daytime{time.UnixMicro(int64(view.Origin)).Add(view.Now), d.node.Now(), delay}
	if d.dated {
		return
	}
	guess := d.date()
	d.dated = true
	lack := d.date().Sub(guess).Round(time.Millisecond)
	for edition, k := range d.register.known {
		if k.Unsaved {
			k.Said += lack.Milliseconds()
			k.Author, k.Lifter = redated(k.Author, lack), redated(k.Lifter, lack)
			d.register.known[edition], d.register.lag = k, lacksNews
		}
	}
}

func redated(a wire.Author, by time.Duration) wire.Author {
	if a.At != 0 {
		a.At = max(1, time.Unix(a.At, 0).Add(by.Round(time.Second)).Unix())
	}
	return a
}

// correction is what this API's clock lacks of most zones' time, or 0 if it may be right. It needs the lock.
func (d *Client) correction() time.Duration {
	var all []time.Duration
	wall, now := d.watcher.Wall(), d.node.Now()
	for _, z := range d.watcher.InService {
		if d.errandsOf(z).daytime.wall.IsZero() {
			continue
		}
		age := now - d.errandsOf(z).daytime.at
		lack := d.errandsOf(z).daytime.wall.Add(age).Sub(wall)
		if lack.Abs() <= record.Tolerance+d.errandsOf(z).daytime.delay+node.AtMost(age)-age {
			lack = 0
		}
		all = append(all, lack)
	}
	if len(all)%2 == 0 {
		all = append(all, 0)
	}
	slices.Sort(all)
	return all[len(all)/2]
}
