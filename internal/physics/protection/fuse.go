package protection

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The rules for grading fuses.
const (
	// FuseShare is the share of a fuse's minimum melt within which whatever protects it must clear.
	FuseShare = 0.75
	// FuseMarginS is how long a relay must trail a fuse's total clearing.
	FuseMarginS = 0.12
)

// Link is a fuse link by its rating and speed, such as "25K" or "65T".
type Link string

// linkSize gives the least current that melts a link in minutes, and in 0.1 s if it is K or T.
type linkSize struct{ ratingA, meltA, fastA, slowA float64 }

var linkSizes = [...]linkSize{
	{1, 2, 12, 20}, {2, 4, 24, 40}, {3, 6, 36, 60},
	{6, 12, 72, 120}, {8, 15, 97, 166}, {10, 19.5, 128, 224}, {12, 25, 166, 296}, {15, 31, 215, 388},
	{20, 39, 273, 496}, {25, 50, 350, 635}, {30, 63, 447, 812}, {40, 80, 565, 1040}, {50, 101, 719, 1310},
	{65, 128, 918, 1650}, {80, 160, 1180, 2080}, {100, 200, 1520, 2620}, {140, 310, 2470, 4000}, {200, 480, 3880, 6250},
}

// LinkFor returns the smallest K link that carries a current: a standard one or, above those, one of whole amps.
func LinkFor(amps float64) Link {
	ratingA := min(math.Ceil(amps), mostLinkA)
	if i := slices.IndexFunc(linkSizes[:], func(s linkSize) bool { return s.ratingA >= amps }); i >= 0 {
		ratingA = linkSizes[i].ratingA
	}
	return Link(fmt.Sprintf("%gK", ratingA))
}

const mostLinkA = 10_000

// like is the link of this size that would replace a fuse. It is T unless that is K.
func (s linkSize) like(fuse *Element) Link {
	if fuse.Curve == FuseK {
		return Link(fmt.Sprintf("%gK", s.ratingA))
	}
	return Link(fmt.Sprintf("%gT", s.ratingA))
}

// LinksNear lists the standard links within a few sizes of a fuse, the nearest first.
func LinksNear(fuse *Element) (links []Link) {
	const few = 4
	at, _ := slices.BinarySearchFunc(linkSizes[:], fuse.PickupA, func(s linkSize, amps float64) int { return cmp.Compare(s.meltA, amps) })
	for step := range 2*few + 1 {
		if i := at + (step+1)/2*(1-2*(step%2)); i >= 0 && i < len(linkSizes) && linkSizes[i].meltA != fuse.PickupA {
			links = append(links, linkSizes[i].like(fuse))
		}
	}
	return links
}

// LinksAbove lists the standard links that are larger than a fuse, the smallest first.
func LinksAbove(fuse *Element) (links []Link) {
	for _, size := range linkSizes {
		if size.meltA > fuse.PickupA {
			links = append(links, size.like(fuse))
		}
	}
	return links
}

// LinkOf undoes Link.Element. It is empty for an element that is no link's.
func LinkOf(e *Element) Link {
	ratingA, speed := e.PickupA/2, map[Curve]string{FuseK: "K", FuseT: "T"}[e.Curve]
	if i := slices.IndexFunc(linkSizes[:], func(s linkSize) bool { return s.meltA == e.PickupA }); i >= 0 {
		ratingA = linkSizes[i].ratingA
	}
	link := Link(fmt.Sprintf("%g%s", ratingA, speed))
	if same, err := link.Element(); err != nil || same.PickupA != e.PickupA || same.TMS != e.TMS {
		return ""
	}
	return link
}

// RatingA is the current that the link is named for, or 0 if it is malformed.
func (l Link) RatingA() float64 {
	amps, _ := strconv.ParseFloat(strings.TrimSpace(strings.TrimRight(string(l), "KTkt")), 64)
	return amps
}

// Element returns the link's band. A rating that is not a standard one melts from twice that.
func (l Link) Element() (Element, error) {
	text := strings.ToUpper(string(l))
	number, slow := strings.CutSuffix(text, "T")
	fast := false
	if !slow {
		number, fast = strings.CutSuffix(text, "K")
	}
	ratingA, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || !fast && !slow || !(ratingA >= 0.1 && ratingA <= mostLinkA) {
		return Element{}, fmt.Errorf("%q is not a link such as \"25K\" or \"65T\"", l)
	}
	e := Element{Curve: FuseK, PickupA: 2 * ratingA, TMS: 1}
	if slow {
		e.Curve = FuseT
	}
	if i := slices.IndexFunc(linkSizes[:], func(s linkSize) bool { return s.ratingA == ratingA }); i >= 0 {
		size := linkSizes[i]
		quickA := size.fastA
		if slow {
			quickA = size.slowA
		}
		e.PickupA, e.TMS = size.meltA, math.Round(1e3*0.1/e.Curve.Formula(quickA/size.meltA))/1e3
	}
	return e, nil
}

// Settings returns the link as a fixed device.
func (l Link) Settings() (*Settings, error) {
	e, err := l.Element()
	return &Settings{Fuse: true, Phase: e}, err
}

// IsFuse says whether the device melts, which Settings.Fuse alone does not.
func (s *Settings) IsFuse() bool { return s.Phase.IsFuse() }

// LeastBackupS is the least time that a backup's fastest edge may take, if its primary's
// slowest takes primaryS. Only between two relays is the rule their margin.
func LeastBackupS(primaryS, relayMarginS float64, primaryIsFuse, backupIsFuse bool) float64 {
	switch {
	case primaryIsFuse && backupIsFuse:
		return primaryS / FuseShare
	case primaryIsFuse:
		return primaryS + FuseMarginS
	}
	return primaryS + relayMarginS
}
