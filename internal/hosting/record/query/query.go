// Package query answers from the agents' records: which group a relay was on at a time, and which modes a feeder had over a span.
package query

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// ErrUnknown says that the record holds nothing on a relay as early as the time asked for.
var ErrUnknown = errors.New("the record holds nothing on that relay at that time")

// Stay is a relay's time on one group.
type Stay struct {
	// Group is 0 if the relay was inactive.
	Group plan.Group `json:"group"`
	Since time.Time  `json:"since"`
	// MovedBy is who or what put it there. It is empty in the record of an earlier release.
	MovedBy string `json:"moved_by,omitempty"`
	// Epoch is the one that it moved under, if its leader moved it.
	Epoch uint64 `json:"epoch,omitempty"`
	// Certificate named that group. It is nil if the relay went there by itself, or was put there by hand.
	Certificate *record.Certificate `json:"certificate,omitempty"`
	// Held says that an operator held the relay, or its whole zone, at that time.
	Held bool `json:"held,omitempty"`
	// Tagged says that it had last shown a hot-line tag.
	Tagged bool `json:"tagged,omitempty"`
	// HeldUnknown says that no leader's record reaches that time, so Held and Tagged are only as last recorded.
	HeldUnknown bool `json:"held_unknown,omitempty"`
	// Mode is the one that the feeder had at that time, or partial, changing or unknown. Like OrderedMode, it is empty for normal.
	Mode        string `json:"mode,omitempty"`
	OrderedMode string `json:"ordered_mode,omitempty"`
	// Shortfalls say why the two differ.
	Shortfalls []achieved.Shortfall `json:"shortfalls,omitempty"`
	// Unswitched says that Mode is an order's, and rests on a line from a release which did not record switches.
	Unswitched bool `json:"-"`
	// SetAside says that it is from the record of an earlier deployment.
	SetAside bool `json:"set_aside,omitempty"`
	// Unsigned says that it rests on lines with no signature, in which an edit may not show.
	Unsigned bool `json:"unsigned,omitempty"`
	// Doubt gives every reason why the relay may have been on another group at the time asked for.
	Doubt string `json:"doubt,omitempty"`
}

// Query says which group a relay was on at a time, from the record folders of its zone's agents.
// A folder that does not exist belongs to an agent that has yet to record or copy anything.
func Query(dirs []string, relay node.ID, at time.Time) (Stay, error) {
	s := new(Searcher)
	for _, dir := range dirs {
		s.endings = append(s.endings, record.ReadContext(dir).Endings...)
	}
	return s.Query(dirs, relay, at)
}

// Query is the function of that name.
func (s *Searcher) Query(dirs []string, relay node.ID, at time.Time) (Stay, error) {
	tour := func(search []byte) (_ []byte, err error) {
		for i := 0; err == nil && i < len(dirs); i++ {
			search, err = s.Advance(search, dirs[i])
		}
		return search, err
	}
	stay, err := Gather(relay, at, tour)
	if errors.Is(err, ErrUnknown) {
		return queryEarlier(dirs, relay, at, tour)
	}
	return stay, err
}

// Gather is Query for the present deployment's records, which lie with the zone's agents.
func Gather(relay node.ID, at time.Time, tour Tour) (Stay, error) {
	if relay.Role() != node.RoleRelay {
		return Stay{}, fmt.Errorf("%s is not a relay", relay)
	}
	return gather(query{Relay: relay, At: at}, tour)
}

// gather goes by the signed lines, and then sees whether any that an earlier release wrote say more.
func gather(q query, tour Tour) (Stay, error) {
	first := q
	signed, err := first.run(tour)
	if !first.MetPlain {
		return signed, err
	}
	q.TakesPlain = true
	stay, err := q.run(tour)
	stay.Unsigned = err == nil && !reflect.DeepEqual(stay, signed)
	return stay, err
}

// run makes two tours, so that a search holds only a few entries.
func (q *query) run(tour Tour) (Stay, error) {
	q.Version = record.Version
	for _, q.Second = range []bool{false, true} {
		search, err := json.Marshal(q)
		if err == nil {
			search, err = tour(search)
		}
		var next *query
		if err == nil {
			next, err = parseSearch(search)
		}
		if err != nil {
			return Stay{}, err
		}
		*q = *next
		switch {
		case q.Latest == nil && q.Skipped != "":
			return Stay{}, record.DamagedAt(q.Skipped)
		case q.Latest == nil && q.Altered != "":
			return Stay{}, fmt.Errorf("%w at %s, and has nothing on that relay at that time", record.ErrAltered, q.Altered)
		case q.Latest == nil:
			return Stay{}, ErrUnknown
		}
	}
	return q.answer(), nil
}

func (q *query) answer() Stay {
	relay, at := q.Relay, q.At
	word := q.Latest.Confirmed
	stay := Stay{Group: word.Group, Since: word.Since, MovedBy: word.By}
	// A move that nobody saw has only an estimated time, which an answer with no doubt must not give.
	if slices.Contains([]string{record.ByUnknown, record.ByOutside, record.ByPerson}, word.By) && word.From.After(word.Since) && !word.From.After(at) {
		stay.Since = word.From
	}
	for _, doubt := range q.doubts() {
		stay.AddDoubt(doubt)
	}
	// Under another plan, that number had other settings.
	if c := q.Certificate; c != nil && c.Plan == q.Plan && !slices.Contains([]string{record.ByFallback, record.ByPerson, record.ByOutside}, word.By) {
		stay.Certificate = c
	}
	if word.By == record.ByGrant {
		stay.Epoch = word.Epoch
	}
	if q.InForce != nil {
		stay.Held = q.InForce.ZoneHeld || slices.Contains(q.InForce.Held, relay)
		stay.Tagged = slices.Contains(q.InForce.Tagged, relay)
		q.judgeMode(&stay)
	}
	// A leader that dies takes its last second with it, and with that perhaps a hold or a change of mode.
	if muddled := q.Lost || q.Changing || q.Rivals; q.InForce == nil || muddled || q.Led[q.era()].Before(at) {
		stay.forgetState()
	}
	if q.ReportedClosed && stay.Mode == stay.OrderedMode && stay.Mode != record.ModeUnknown {
		stay.AddDoubt(closedUnheard)
	}
	if altered := q.alteration(); altered != "" {
		stay.distrust(record.AlteredAt(altered).Error())
	}
	return stay
}

// alteration says where the record is not as it was written, if a seal or a signature shows that.
func (q *query) alteration() string {
	const unsigned = "epoch %d, whose signatures fit no keys that these agents have had"
	switch zone := q.Relay.Zone(); {
	case q.Altered != "":
		return q.Altered
	case q.Signers.Refute(q.InForce, zone, q.InForceAt) && !record.LostKeys(q.Losses, q.InForceAt):
		return fmt.Sprintf(unsigned, q.InForce.Epoch)
	case q.Signers.Refute(q.Certificate, zone, q.CertifiedAt) && !record.LostKeys(q.Losses, q.CertifiedAt):
		return fmt.Sprintf(unsigned, q.Certificate.Epoch)
	}
	return ""
}

// Advance adds to a search what one agent's record folder has.
func (s *Searcher) Advance(search []byte, dir string) ([]byte, error) {
	q, err := parseSearch(search)
	if err != nil {
		return nil, err
	}
	q.lines = s
	return q.advance(dir)
}

func (q *query) advance(dir string) ([]byte, error) {
	search := q.searchAll
	if q.Sought != nil {
		search, dir = q.advanceEarlier, filepath.Dir(dir)
	}
	if err := search(dir); err != nil {
		return nil, err
	}
	// Whatever has a later word of another term also has that term's reach.
	maps.DeleteFunc(q.Reach, func(term uint64, _ time.Time) bool { return q.Latest == nil || term != q.Latest.Term })
	maps.DeleteFunc(q.Led, func(era string, _ time.Time) bool { return q.InForce == nil || era != q.era() })
	return json.Marshal(q)
}

// searchAll reads one agent's record, and its copies of the others'.
func (q *query) searchAll(dir string) error {
	q.context = record.ReadContext(dir)
	q.Signers.Join(q.context.Signers)
	q.findLoss(dir)
	var err error
	if q.late, err = record.LateDays(dir); err != nil {
		return err
	}
	if err := q.search(dir); err != nil {
		return err
	}
	for _, copied := range record.CopiesIn(dir) {
		// A damaged copy ends at the damage, and the answer is then in doubt unless another reaches further.
		_ = q.search(copied)
	}
	return nil
}

// search reads one agent's record, or a copy of it.
func (q *query) search(dir string) error {
	names, err := record.Days(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The day before may have the state, and the day after a report that came late.
	i, found := slices.BinarySearch(names, q.At.UTC().Format(record.FileLayout))
	near := names[max(0, i-1):min(len(names), i+2)]
	if found && i > 0 {
		near[0], near[1] = near[1], near[0] // the day itself first, since it mostly settles the search
	}
	for _, name := range names[min(len(names), i+2):] {
		if slices.Contains(q.late, name) {
			near = append(slices.Clip(near), name)
		}
	}
	for _, name := range near {
		for _, path := range record.Versions(filepath.Join(dir, name)) {
			if err := record.WithFile(path, q.Relay.Zone(), func(f *record.DayFile) error { return q.searchFile(f, name) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// needed is as little of a file as answers the search.
func (q *query) needed(f *record.DayFile, witnesses []*witness) []record.Span {
	readsAll := q.lines != nil && q.lines.ReadsAll
	if !readsAll && f.Searchable() {
		return q.excerpt(f, witnesses)
	}
	return f.Whole()
}

func (q *query) searchFile(f *record.DayFile, name string) error {
	if q.lines != nil {
		f.Lines = &q.lines.decoder
	}
	q.sparse = name == q.At.UTC().Format(record.FileLayout) && f.FirstHeader().Thin
	witnesses := append(q.witnesses(), q.suspects(f)...)
	spans := q.needed(f, witnesses)
	if !q.Second && slices.Contains(q.late, name) {
		spans = append(spans, f.FirstFrom(0, []byte(`"late":true`), record.MostRemarks)...)
	}
	var last word
	read, signed := map[string]bool{}, q.judgeSigners(q.lines.check(f, name, spans), name)
	q.MetPlain = q.MetPlain || len(signed.plain) > 0
	skipped, err := f.ReadOn(spans, func(e *record.Entry, offset int64) {
		if signed.cut.have(offset) || (signed.plain.have(offset) && !q.TakesPlain) {
			e = new(record.Entry) // which ends each word, as a header does
		}
		if at := (place{name, offset}); q.Second {
			q.findCertificate(e)
			q.findMoves(e, at)
			for _, w := range witnesses {
				w.findWord(e, at, &w.last)
			}
		} else {
			q.findWord(e, at, &last)
			q.findState(e, read)
			q.ReportedClosed = q.ReportedClosed || heldUpReport(e).has(q.At)
		}
	})
	for _, w := range witnesses {
		q.hear(w)
	}
	q.Skipped, q.Altered = cmp.Or(q.Skipped, skipped), cmp.Or(q.Altered, skipped, f.Altered)
	if signed.forged {
		q.Altered = cmp.Or(q.Altered, f.Name()+record.Misfit)
	}
	return err
}

// judgeSigners takes a stranger's passage for forged, or for one with no signature if a restore may have lost its key.
// So it takes one whose key had ended.
func (q *query) judgeSigners(v verdict, name string) verdict {
	for i, head := range v.heads {
		switch stranger := q.namesAStranger(head); {
		case stranger && !record.LostKeys(q.Losses, head.At):
			v.forged = true
		case stranger, q.keyHadEnded(head, name):
			v.plain = append(slices.Clip(v.plain), v.signed[i])
		}
	}
	return v
}

// keyHadEnded also goes by the time asked for, since a forger can make any file the last before that.
func (q *query) keyHadEnded(head *record.Line, name string) bool {
	if q.lines == nil {
		return false
	}
	endings := q.lines.endings
	if q.lines.Told != nil {
		endings = q.lines.Told.Endings
	}
	return record.Outlives(endings, head, record.DayOf(name)) || record.Outlives(endings, head, q.At.Add(-2*record.DayLength).Truncate(record.DayLength))
}

// namesAStranger reports whether a header's key is known to be no agent's. Only the second tour has every folder's list of keys.
func (q *query) namesAStranger(head *record.Line) bool {
	if q.Sought == nil && q.lines != nil && q.lines.Told != nil {
		return !q.lines.Told.Admits(head, q.Relay.Zone())
	}
	return q.Second && !q.Signers.Admits(head, q.Relay.Zone())
}

// excerpt picks the lines of a large file that can bear on the answer: those near the time, the last
// certificate and the relay's last word before them, and its next words, which may tell of a stay that is over.
func (q *query) excerpt(f *record.DayFile, witnesses []*witness) []record.Span {
	now := f.Around(q.At.Add(-record.Nearby), q.At.Add(record.Nearby))
	if q.sparse {
		now.To += record.ProbeBytes // for the marks that end the present run
	}
	spans := slices.Concat(record.Head(), f.LastBefore(now.From, []byte(`certified":`)), []record.Span{now})
	if q.Second {
		for _, at := range [...]time.Time{q.Latest.Confirmed.Since, q.Latest.At} { // for the epoch that it moved under
			then := f.Around(at.Add(-record.Nearby), at.Add(record.Nearby))
			spans = slices.Concat(spans, []record.Span{then}, f.LastBefore(then.From, []byte(`certified":`)))
		}
		for _, w := range witnesses {
			spans = append(spans, wordsAround(f, now, w.Relay, q.At)...)
		}
		return spans
	}
	if best := (word{q.Latest, q.Place, q.Until}); best.Entry == nil || best.rank(q.At) < sure {
		spans = append(spans, wordsAround(f, now, q.Relay, q.At)...)
	}
	return spans
}

// wordsAround picks a relay's last word before a span, the lines that extend that to a time in it, and its next words.
func wordsAround(f *record.DayFile, s record.Span, relay node.ID, at time.Time) []record.Span {
	text := fmt.Appendf(nil, `relay":%d,`, relay.Index())
	s.To = max(s.To, heardAfter(f, s.From, at, relay.Index(), text))
	return slices.Concat(f.LastBefore(s.From, text), []record.Span{s}, f.FirstFrom(s.To, text, 2))
}

// heardAfter is the end of the first line that has a relay as heard at a time or later. For a metered relay, that can be a minute on.
// It is 0 for one that stays silent. wordText is in each of the relay's words.
func heardAfter(f *record.DayFile, offset int64, at time.Time, relay int, wordText []byte) int64 {
	for lines := bufio.NewReader(io.NewSectionReader(f, offset, f.Size-offset)); ; {
		text, err := lines.ReadBytes('\n')
		written := record.TimeOf(text)
		if err != nil || written.Sub(at) > node.MeteredSilence+record.Nearby {
			return 0
		}
		offset += int64(len(text))
		if written.Before(at) || (!bytes.Contains(text, wordText) && !bytes.Contains(text, []byte(`"heard":`))) {
			continue
		}
		switch e, err := f.Lines.Decode(text); {
		case err != nil:
		case e.Heard != nil && e.Heard.Covers(relay) && !e.Heard.Until.Before(at), e.Confirmed != nil && !e.Confirmed.Until.Before(at):
			return offset
		}
	}
}

// place is where an entry stands, in the original and in every copy.
type place struct {
	File   string
	Offset int64
}

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(p.File, other.File), cmp.Compare(p.Offset, other.Offset))
}

// query is a search under way.
type query struct {
	Version int
	Relay   node.ID
	At      time.Time
	// Second is set once Latest is final.
	Second bool
	// Sought is set for a search of the records that were set aside. Origins gathers those that
	// have the relay, and Origin is the one to read.
	Sought  *Sought  `json:",omitempty"`
	Origins []Origin `json:",omitempty"`
	Origin  *Origin  `json:",omitempty"`
	// Altered is the place of the first broken seal or signature.
	Altered string `json:",omitempty"`
	// Skipped is that of the first damage after which a file was read on.
	Skipped string `json:",omitempty"`
	// MetPlain says that a file has a passage that names no signer. Its lines count only with TakesPlain.
	MetPlain, TakesPlain bool `json:",omitempty"`

	// Latest is the last word from the relay about a stay that began by then.
	Latest *record.Entry
	Place  place
	// Until is how far that word reaches. One that vouches for the time comes before any other.
	Until time.Time `json:",omitzero"`
	// Reach is how far each term's entries go.
	Reach                map[uint64]time.Time `json:",omitempty"`
	Lost                 bool
	InForce, Certificate *record.Certificate
	Moves                moves
	// InForceAt and CertifiedAt are when those two were signed, or zero if that is not known.
	InForceAt, CertifiedAt time.Time      `json:",omitzero"`
	Signers                record.Signers `json:",omitzero"`
	// Terms are those of InForce. Vouched has, by index, the group that each of their relays vouches for.
	Terms   *record.Terms `json:",omitempty"`
	Vouched map[int]int   `json:",omitempty"`
	// Strays are the relays that vouch for another mode's group while InForce is normal.
	Strays []achieved.Shortfall `json:",omitempty"`
	// Unswitched says that the line of InForce is from a release which did not record switches.
	Unswitched bool `json:",omitempty"`
	// Inferred says that Terms are from the plan, since the line has none.
	Inferred bool `json:",omitempty"`
	// Plan is that of the leader which recorded Latest.
	Plan string `json:",omitempty"`
	// Stretch is that of InForce. Led is how far the leader of each era is known to have led.
	Stretch int                  `json:",omitempty"`
	Led     map[string]time.Time `json:",omitempty"`
	// Changing says that a hold or the mode changed too near that time to tell which came first.
	Changing bool `json:",omitempty"`
	// Loss is set if that time lies between a backup and its restore.
	Loss *record.Loss `json:",omitempty"`
	// Losses are all that it has met.
	Losses []record.Loss `json:",omitempty"`
	// Rivals says that two groups are vouched for at that time, which only wrong clocks can cause.
	Rivals bool `json:",omitempty"`

	// ReportedClosed says that the report of a closed tie was on its way at that time.
	ReportedClosed bool `json:",omitempty"`

	// late lists the days with late lines, in the record that is being read.
	late []string
	// sparse is set while a thinned file of the very day is read. The next mark may then be hours away.
	sparse bool
	lines  *Searcher
	// context is that of the folder which is being read.
	context record.Context
}

func (q *query) era() string { return (&record.Entry{Term: q.InForce.Term, Stretch: q.Stretch}).Era() }

func parseSearch(search []byte) (*query, error) {
	q := &query{Reach: map[uint64]time.Time{}, Led: map[string]time.Time{}, Vouched: map[int]int{}}
	err := json.Unmarshal(search, q)
	lacksMaps := q.Reach == nil || q.Led == nil || q.Vouched == nil
	lacksWord := (q.Second && q.Latest == nil) || (q.Latest != nil && q.Latest.Confirmed == nil)
	if err != nil || q.Version != record.Version || lacksMaps || lacksWord {
		return nil, errors.New("the search is not in this build's format")
	}
	return q, nil
}

// word is a relay's entry, and how far the entries after it extend it.
type word struct {
	*record.Entry
	place place
	until time.Time
}

func (w *word) vouches(at time.Time) bool { return !w.Confirmed.From.After(at) && !w.until.Before(at) }

// rank is how good a word is for a time.
type rank int

const (
	misdated rank = iota
	unvouched
	// unsure vouches for the time by clocks that did not agree.
	unsure
	sure
)

func (w *word) rank(at time.Time) rank {
	switch vouches := w.vouches(at); {
	case vouches && w.Unsure:
		return unsure
	case vouches:
		return sure
	case w.Unsure:
		return misdated
	}
	return unvouched
}

// retells reports whether two leaders vouch for one stay at a time, but from different times. The later has had to allow for more drift.
func (w *word) retells(other word, at time.Time) bool {
	sameStay := min(w.rank(at), other.rank(at)) == sure && w.Confirmed.Group == other.Confirmed.Group
	return sameStay && w.Term != other.Term && !w.Confirmed.From.Equal(other.Confirmed.From)
}

// findWord follows the relay's words through a file. last is the one that stands.
func (q *query) findWord(e *record.Entry, at place, last *word) {
	relay, c := q.Relay.Index(), e.Confirmed
	if last.Entry != nil && !e.SameEra(last.Entry) { // a header is of no term, and may follow a loss
		*last = word{}
	}
	switch {
	case c != nil && c.Relay == relay:
		q.extend(last, c.Left)
		*last = word{Entry: e, place: at}
		q.extend(last, c.Until)
	case e.Heard != nil && e.Heard.Covers(relay):
		q.extend(last, e.Heard.Until)
	}
}

// extend lets a word reach a time, and takes it if it is the best so far.
func (q *query) extend(w *word, until time.Time) {
	if w.Entry == nil || w.Confirmed.Since.After(q.At) {
		return
	}
	if until.After(w.until) && !w.Confirmed.From.IsZero() {
		w.until = until
	}
	best := word{q.Latest, q.Place, q.Until}
	if best.Entry != nil && min(w.rank(q.At), best.rank(q.At)) == sure && w.Confirmed.Group != best.Confirmed.Group {
		q.Rivals = true
	}
	switch {
	case best.Entry == nil:
	case w.rank(q.At) != best.rank(q.At):
		if w.rank(q.At) < best.rank(q.At) {
			return
		}
	case w.retells(best, q.At):
		if w.Confirmed.From.After(best.Confirmed.From) {
			return
		}
	case cmp.Or(cmp.Compare(w.Term, best.Term), w.place.compare(best.place), w.until.Compare(best.until)) <= 0:
		return // terms order what clocks cannot, and within one the file does
	}
	q.Latest, q.Place, q.Until = w.Entry, w.place, w.until
}

// findState looks for the epoch in force, and for how far the record goes. read has the eras of which the file has had one.
func (q *query) findState(e *record.Entry, read map[string]bool) {
	if e.Term != 0 && e.At.After(q.Reach[e.Term]) {
		q.Reach[e.Term] = e.At
	}
	if e.Unsure {
		return
	}
	// A later line, or one in another file, would not show that all from the epoch in force have been read.
	if e.Certified != nil && !e.At.After(q.At) {
		read[e.Era()] = true
	}
	follows := q.sparse || e.At.Sub(q.At) <= record.Nearby
	if led := e.Led(); !led.Before(q.At) && follows && read[e.Era()] {
		q.Led[e.Era()] = led
	}
	q.Changing = q.Changing || (q.At.After(e.Earliest()) && q.At.Before(e.At.Add(e.Slack)))
	switch {
	case e.Certified != nil && !e.At.After(q.At):
		if q.InForce == nil || cmp.Or(cmp.Compare(e.Certified.Epoch, q.InForce.Epoch), e.Stretch-q.Stretch) > 0 {
			q.InForce, q.InForceAt, q.Stretch, q.Terms = e.Certified, e.At, e.Stretch, nil
		}
		if q.Terms == nil && e.Certified.Epoch == q.InForce.Epoch {
			q.Terms, q.Inferred, q.Unswitched = q.context.TermsIn(e), e.Terms == nil, e.Deeds == nil
		}
	case e.LostSince != nil:
		q.Lost = q.Lost || (!e.LostSince.After(q.At) && !q.At.After(e.At))
	}
}

// findCertificate takes the one that the relay moved under or, failing that, the newest by then
// that named its group.
func (q *query) findCertificate(e *record.Entry) {
	c, stay, index := e.Certified, q.Latest.Confirmed, q.Relay.Index()
	if c != nil && c.Term == q.Latest.Term {
		q.Plan = c.Plan
	}
	namesGroup := func(c *record.Certificate) bool {
		return c != nil && index < len(c.Groups) && c.Groups[index] == int(stay.Group)
	}
	exact := func(c *record.Certificate) bool { return c != nil && c.Epoch == stay.Epoch }
	if r := e.Recalled; namesGroup(r) && exact(r) && !exact(q.Certificate) {
		q.Certificate, q.CertifiedAt = r, time.Time{}
	}
	if !namesGroup(c) || (e.Unsure && !q.Latest.Unsure) {
		return
	}
	better := q.Certificate == nil || exact(c) || (!exact(q.Certificate) && c.Epoch > q.Certificate.Epoch)
	if better && !e.At.After(q.At) {
		q.Certificate, q.CertifiedAt = c, e.At
	}
}

// findLoss gathers a record's losses and the deployment's, and notes the one of the record's that covers the time asked for.
func (q *query) findLoss(dir string) {
	all := record.LossesIn(dir)
	for _, loss := range all {
		if q.At.After(loss.From) && q.At.Before(loss.To) {
			q.Loss = &loss
		}
	}
	if q.lines != nil && q.lines.Told != nil {
		all = append(all, q.lines.Told.Losses...)
	}
	for _, loss := range all {
		if !slices.ContainsFunc(q.Losses, func(known record.Loss) bool { return known.To.Equal(loss.To) }) {
			q.Losses = append(q.Losses, loss)
		}
	}
}
