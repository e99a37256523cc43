package importer

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// edits carries a user's edits from an earlier grid into a new import. Each import leaves marks, which are digests of what it
// wrote. A value with no mark is therefore the user's, and one with a mark is the model's to change or to withdraw.
type edits struct {
	// earlier is empty if there is no such grid.
	earlier   *grid.Grid
	old, next map[string]bool
	// kept has the text of each value that is the user's.
	kept   map[place]string
	merged []table
	// unkept has the edits that may not be lost, and have no place or are in doubt.
	unkept []string
	// curves declares every curve that a relay may have.
	curves grid.Grid
	// staleBlind names the relays whose switch_time gave way to their type's.
	staleBlind map[string]bool

	sourceNames, siteNames renames
	// unpaired has the sources and sites that no entry of the model fits in full, and present the marks that the earlier grid's own entries would get.
	unpaired []string
	present  map[string]bool
}

// table lists the entries of one kind in a grid, with the keys that a user may edit.
type table func(*grid.Grid) []entry

type entry struct {
	name string
	keys []key
}

type key struct {
	name string
	// value points into the grid. usual is what it is when nothing gives it, if that is not zero.
	value, usual any
	origin       origin
}

// origin says where an import gets a key's value.
type origin int

const (
	// stated values come from a model, a list or a flag. A new one there is newer than the user's edit, and replaces it.
	stated origin = iota
	// chosen values may be the import's own choice.
	chosen
	// guessed values always are, and never replace the user's.
	guessed
	// yielding values never replace the earlier grid's, even if that has no marks.
	yielding
	// least values are chosen, but never raise one that the user has lowered.
	least

	// The rest are stated, but the first marks did not cover them. Where a grid with those differs, it is unknown who changed the value.

	// described values are then refused, unless only the user gives one.
	described
	// rated values are then the larger. Nor does a new statement lower one that the user has raised.
	rated
	// placed values are then the import's, with a note.
	placed
)

type place struct{ entry, key string }

// What a mark says.
const (
	markEntry   = "entry"
	markKey     = "key"
	markGiven   = "given"
	markWritten = "written"
	markOnBus   = "on bus"
	markAtLeast = "at least"
	// markFireRisk says that the import was for fire risk, which a later one must not drop unasked.
	markFireRisk = "fire risk"
	// markAll says that the marks cover the whole grid.
	markAll = "all"
)

const (
	keptNote = " is kept from the earlier grid (--fresh keeps nothing)"
	backNote = "these were taken out of the earlier grid, and are back"
	lostNote = "these keys of the earlier grid are lost, as nothing has that name now"
)

func newEdits(earlier *grid.Grid) *edits {
	if earlier == nil {
		earlier = &grid.Grid{Limits: grid.DefaultLimits()}
	}
	earlier = new(*earlier)
	earlier.Relays = slices.Clone(earlier.Relays)
	e := &edits{earlier: earlier, old: map[string]bool{}, next: map[string]bool{mark(markAll): true}, kept: map[place]string{}, present: map[string]bool{}}
	for each := range strings.FieldsSeq(earlier.Marks) {
		e.old[each] = true
	}
	e.readFirstBlindTimes()
	leaveToTypes(earlier)
	return e
}

// knowsAll is false for a grid that was written by hand, or that has only the first marks.
func (e *edits) knowsAll() bool { return e.old[mark(markAll)] }

func (e *edits) hasFirstMarks() bool { return len(e.old) > 0 && !e.knowsAll() }

func (e *edits) marks() string { return strings.Join(slices.Sorted(maps.Keys(e.next)), " ") }

// An import is refused if an edit to a feeder, a relay, a fuse or a site has no place in the new grid. So it is for a site, a source, a
// transfer, an island or a grounding bank that you have added.
//
//reference:import Edits that are kept
func (e *edits) refusal() error {
	if e.unkept == nil {
		return nil
	}
	return fmt.Errorf("these edits of the earlier grid cannot be kept; make it agree with the model and the lists, or give --fresh:\n  %s", strings.Join(e.unkept, "\n  "))
}

func mark(parts ...string) string {
	sum := sha256.Sum256([]byte(strings.Join(parts, "\n")))
	return base64.RawStdEncoding.EncodeToString(sum[:6])
}

func textOf(value any) string {
	text, _ := json.Marshal(value) // only a number that is not finite fails, and the grid is then refused
	return string(text)
}

// link is a key's value that names another entry, whose index differs from grid to grid.
type link struct {
	name string
	// follow points it at what has a name, and reports whether there is such a thing.
	follow func(name string) bool
}

func (l link) MarshalText() ([]byte, error) { return []byte(l.name), nil }

func (k key) isUsual() bool {
	if k.usual != nil {
		return textOf(k.value) == textOf(k.usual)
	}
	return reflect.Indirect(reflect.ValueOf(k.value)).IsZero()
}

// take gives a key another's value, and reports whether it could.
func (k key) take(other key) bool {
	if l, isLink := k.value.(link); isLink {
		return l.follow(other.value.(link).name)
	}
	reflect.ValueOf(k.value).Elem().Set(reflect.ValueOf(other.value).Elem())
	return true
}

// merge gives a table's entries the keys that the user edited in those of the same names. It names an edit that has no such entry.
func (e *edits) merge(d *draft.Draft, t table) {
	for _, at := range e.mergeKeys(d, t) {
		d.NoteInFull(lostNote, at.String())
	}
}

// mustMerge is merge for edits that may not be lost. Without marks nothing is known to be an edit.
func (e *edits) mustMerge(d *draft.Draft, t table) {
	if len(e.old) == 0 {
		e.merge(d, t)
		return
	}
	for _, at := range e.mergeKeys(d, t) {
		e.unkept = append(e.unkept, at.String()+" has no place now")
	}
}

func (at place) String() string { return at.key + " of " + at.entry }

func (e *edits) mergeKeys(d *draft.Draft, t table) (lost []place) {
	e.merged = append(e.merged, t)
	now := map[string][]key{}
	for _, entry := range t(d.Grid) {
		now[entry.name] = entry.keys
		for _, k := range entry.keys {
			if !k.isUsual() {
				e.next[mark(markKey, entry.name, k.name)], e.next[mark(markGiven, entry.name, k.name, textOf(k.value))] = true, true
			}
		}
	}
	for _, entry := range t(e.earlier) {
		for i, was := range entry.keys {
			e.markPresent(entry.name, was)
			switch at, keys := (place{entry.name, was.name}), now[entry.name]; {
			case !e.isEdited(entry.name, was), keys == nil && (e.isInDoubt(was) || isOnlyATypes(was)):
			case keys == nil:
				lost = append(lost, at)
			case !e.prevails(at, was, keys[i]):
				if textOf(was.value) != textOf(keys[i].value) {
					noteReplaced(d, at)
				}
			case keys[i].take(was):
				e.kept[at] = textOf(was.value)
			default:
				lost = append(lost, at)
			}
		}
	}
	return lost
}

func (e *edits) isInDoubt(k key) bool { return k.origin >= described && !e.knowsAll() }

// prevails says whether an edited value stands over the import's.
func (e *edits) prevails(at place, was, is key) bool {
	switch {
	case is.origin == yielding, is.origin == least && *was.value.(*float64) < *is.value.(*float64):
		return true
	case was.origin == rated && *was.value.(*float64) > *is.value.(*float64):
		return true
	case was.origin == rated && e.knowsAll() && textOf(was.value) == textOf(is.value): // that of a site which the user added
		return true
	case !e.isInDoubt(is):
		return e.isUnchangedButForCurves(at.entry, was, is) || !e.isRestated(at.entry, is)
	case is.origin != described || textOf(was.value) == textOf(is.value):
		return false
	case !is.isUsual():
		e.doubt(at.String())
	}
	return true
}

func (e *edits) doubt(what string) {
	e.unkept = append(e.unkept, what+" differs, and the grid does not show whether you changed it")
}

func noteReplaced(d *draft.Draft, at place) {
	d.NoteInFull("the import replaces "+at.key+" of the earlier grid", at.entry)
}

// isEdited says whether a key of the earlier grid was set, changed or taken out by hand. With no marks, any that is set may have been.
func (e *edits) isEdited(entry string, was key) bool {
	wasEverSet := !was.isUsual() || e.old[mark(markKey, entry, was.name)]
	return wasEverSet && !isProposedReason(was) && !e.old[mark(markWritten, entry, was.name, textOf(was.value))]
}

// isRestated says whether the import's value stands over the user's.
func (e *edits) isRestated(entry string, is key) bool {
	if len(e.old) == 0 && is.origin != stated {
		return true // the earlier value may be that import's choice
	}
	return is.origin != guessed && !is.isUsual() && !e.old[mark(markGiven, entry, is.name, textOf(is.value))]
}

// isProposedReason says whether a key holds a reason that an import gave, and that this one must find again.
func isProposedReason(k key) bool {
	reason, isText := k.value.(*string)
	return isText && (*reason == noBackupReason || strings.HasPrefix(*reason, secondaryReason))
}

// holds says whether a key has the user's own value, which the fitting must leave.
func (e *edits) holds(entry, key string) bool { return e != nil && e.kept[place{entry, key}] != "" }

// kind is a sort of entry that a user may add or take out whole.
type kind[T any] struct {
	list func(*grid.Grid) *[]T
	// describe gives an entry's name, and all else that makes it another one. It gives no name to those that are not of this kind.
	describe func(*grid.Grid, *T) (name, rest string)
	// move makes an entry of the earlier grid refer to the new one, if all that it names is there.
	move func(*T) bool
	// proposed is set if an import makes such entries up, so that only marks can tell the user's.
	proposed bool
	// needed is set if an entry that was taken out comes back.
	needed bool
	// writtenIfUsed is set if a grid may lack such an entry though nobody took it out.
	writtenIfUsed bool
	// witness is a key that every entry has. By that the first marks, which covered none of these whole, tell the imported ones.
	witness string
}

func (k kind[T]) names(g *grid.Grid) map[string]bool {
	names := map[string]bool{}
	for _, item := range *k.list(g) {
		name, _ := k.describe(g, &item)
		names[name] = true
	}
	return names
}

// wasImported says whether the earlier import made an entry.
func (k kind[T]) wasImported(e *edits, name, rest string) bool {
	return e.old[mark(markEntry, name, rest)] || k.proposed && len(e.old) == 0 || !e.knowsAll() && e.old[mark(markKey, name, k.witness)]
}

// mergeWhole takes out the entries that the user took out, and adds those that they added. An edited one is both.
//
// Each relay, fuse, transfer, island or grounding bank that you have added, moved or taken out stays so.
//
//reference:import Edits that are kept
func mergeWhole[T any](e *edits, d *draft.Draft, k kind[T]) {
	stayed, names := map[string]bool{}, map[string]string{}
	for _, was := range *k.list(e.earlier) {
		name, rest := k.describe(e.earlier, &was)
		stayed[name], stayed[mark(markEntry, name, rest)] = true, true
	}
	maps.Copy(e.present, stayed)
	keep(k.list(d.Grid), func(_ int, is *T) bool {
		name, rest := k.describe(d.Grid, is)
		if name == "" {
			return true
		}
		made := mark(markEntry, name, rest)
		e.next[made] = true
		switch {
		case !e.old[made] || stayed[made]:
			names[name] = made
		case stayed[name]:
		case k.writtenIfUsed:
			names[name] = made
		case k.needed:
			names[name] = made
			d.NoteInFull(backNote, name)
		default:
			d.NoteInFull("these were taken out of the earlier grid, and stay out (--fresh keeps nothing)", name)
		}
		return names[name] != ""
	})
	for _, was := range *k.list(e.earlier) {
		name, rest := k.describe(e.earlier, &was)
		made := mark(markEntry, name, rest)
		switch {
		case name == "" || k.wasImported(e, name, rest) || names[name] == made:
		case names[name] != "" && k.needed && !e.knowsAll():
			e.doubt(name)
		case names[name] != "":
			noteReplaced(d, place{name, "all"})
		case k.move(&was):
			*k.list(d.Grid) = append(*k.list(d.Grid), was)
			d.NoteInFull("all of each of these"+keptNote, name)
		default:
			e.unkept = append(e.unkept, name+" has no place now")
		}
	}
}

// finish names what was kept, and marks all else as the import's.
func (e *edits) finish(d *draft.Draft) {
	for _, t := range e.merged {
		for _, entry := range t(d.Grid) {
			for _, k := range entry.keys {
				e.finishKey(d, place{entry.name, k.name}, k)
			}
		}
	}
	takeFromTypes(d.Grid)
	e.noteStaleBlindTimes(d)
}

func (e *edits) finishKey(d *draft.Draft, at place, k key) {
	if own := e.kept[at]; own == textOf(k.value) {
		d.NoteInFull(at.key+keptNote, at.entry)
		return
	} else if own != "" {
		noteReplaced(d, at)
	}
	if isSet := mark(markKey, at.entry, at.key); e.next[isSet] || !k.isUsual() {
		e.next[isSet], e.next[mark(markWritten, at.entry, at.key, textOf(k.value))] = true, true
	}
}
