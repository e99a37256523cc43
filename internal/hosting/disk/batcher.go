package disk

// A blob that is larger than largestShared goes to its own slots, so that it delays no other.
const largestShared = 32 << 10

// Batcher decides which writes share a flush, and what a failed flush does to them. It has no lock, clock or file, so the
// simulator runs it too. One flush is under way at a time, from Take to Answer. The zero Batcher is ready.
type Batcher struct {
	// accounts go by their tickets' numbers.
	accounts map[uint64]*Account
	queue    []request
	// failure is that of the last flush. While it stands no account is opened, and stores write their own slots.
	failure error
}

// Account is a store's place in a Batcher.
type Account struct {
	// entry is the last that was synced. Its serial is 0 until one has been.
	entry
	// open is set while it takes writes, and queued counts those that have had no answer.
	open   bool
	queued int
}

// request is a write that waits for a flush. One with no account only asks for the flush.
type request struct {
	account *Account
	blob    []byte
	done    func(error)
}

// Flush is the writes that share a sync. The zero Flush has none, and only tries the disk.
type Flush struct {
	requests []request
	// batch has an entry for each request that has an account.
	batch entries
}

// NewAccount returns one for a store's name and its ticket's number.
func (b *Batcher) NewAccount(name string, ticket uint64) *Account {
	return &Account{entry: entry{ticket: ticket, name: []byte(name)}, open: b.failure == nil}
}

// Failing reports whether the last flush failed.
func (b *Batcher) Failing() bool { return b.failure != nil }

// Put queues a blob for the next flush, or reports that it must go to its store's own slots.
func (b *Batcher) Put(a *Account, blob []byte, done func(error)) (taken bool) {
	if len(blob) > largestShared || (a != nil && !a.open) {
		return false
	}
	if a != nil {
		a.queued++
	}
	b.queue = append(b.queue, request{a, blob, done})
	return true
}

// Take empties the queue into a flush, and reports whether it had anything.
func (b *Batcher) Take() (f Flush, ready bool) {
	f.requests, b.queue = b.queue, nil
	f.batch = make(entries, 0, len(f.requests))
	for _, r := range f.requests {
		if r.account != nil {
			e := r.account.entry
			e.serial, e.blob = e.serial+1, r.blob
			f.batch = append(f.batch, e)
		}
	}
	return f, len(f.requests) > 0
}

// Answer takes in the outcome of a flush. An account that has met a failure is shut, so its store's next write goes to its own slots.
func (b *Batcher) Answer(f Flush, err error) {
	if b.accounts == nil {
		b.accounts = map[uint64]*Account{}
	}
	for _, r := range f.requests {
		a := r.account
		if a == nil {
			continue
		}
		if err == nil {
			a.entry, b.accounts[a.ticket] = f.batch[0], a
		}
		a.open, a.queued, f.batch = a.open && err == nil, a.queued-1, f.batch[1:]
	}
	b.failure = err
}

// Tell gives each write its outcome. It follows Answer.
func (f Flush) Tell(err error) {
	for _, r := range f.requests {
		r.done(err)
	}
}
