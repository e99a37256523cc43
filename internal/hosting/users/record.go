package users

import (
	"regexp"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// It is the checked names that are marked in the record. So nothing given with a shared token passes for a person's, even from before they were added.
const checked, unchecked = wire.Checked, wire.Unchecked

// Recorded is the name that the record has for all that they do.
func (u *User) Recorded() string { return checked + u.Name }

// IsCalled reports whether a name that comes with their order is their own.
func (u *User) IsCalled(by string) bool {
	return strings.EqualFold(strings.TrimPrefix(by, checked), u.Name)
}

var (
	unseen = regexp.MustCompile(`[\pC\pZ\p{Mn}]`)
	// likeChecked also finds the mark in other alphabets, or written from right to left.
	likeChecked = regexp.MustCompile(`(?i)[u[:^ascii:]][s[:^ascii:]][e[:^ascii:]][r[:^ascii:]][:꞉∶ː։׃˸ꓽ]|:resu`)
)

// Unchecked is the name that the record has for one that came with a shared token. It is the same, unless it could be taken for a listed person's.
func (l List) Unchecked(by string) string {
	seen := unseen.ReplaceAllString(norm.NFKC.String(by), "")
	if l.Index(seen) >= 0 || likeChecked.MatchString(seen) {
		return unchecked + by
	}
	return by
}
