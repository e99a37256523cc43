package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// primitives are what this machine takes for the things that no protocol can do without. All but SyncWait are processor time.
type primitives struct {
	// Warm is a datagram, sent and received, that wakes nobody. Waking is one of forty that each wake a thread.
	Warm, Waking   time.Duration
	SyncWait, Sync time.Duration
	Sign, Verify   time.Duration
	// HMAC and GCM are of 64 bytes.
	HMAC, GCM time.Duration
}

// datagram is one that is sealed, wakes its receiver, and is opened.
func (p *primitives) datagram() time.Duration { return p.Waking + 2*p.GCM }

// move takes two agents' words to the relay, a write to its device and the answer, and a report.
func (p *primitives) move() time.Duration { return 5 * p.datagram() }

// epoch takes a status to two agents, who sync, sign and answer, and a notice to each of forty relays.
func (p *primitives) epoch() (agents, field time.Duration) {
	// A datagram costs its sender and its receiver about alike.
	const datagrams = 2 + 2 + 40
	return datagrams*p.datagram()/2 + 2*(p.Sync+p.Sign), datagrams * p.datagram() / 2
}

// poll is the node's half of a request and of its answer, and the timer's wake-up.
func (p *primitives) poll() time.Duration { return 3 * p.Waking / 2 }

func threadTime() time.Duration {
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &clock)
	return time.Duration(clock.Nano())
}

// each is the median, over five batches, of this thread's time for one round.
func each(rounds int, do func()) time.Duration {
	var batches [5]time.Duration
	for i := range batches {
		start := threadTime()
		for range rounds {
			do()
		}
		batches[i] = (threadTime() - start) / time.Duration(rounds)
	}
	slices.Sort(batches[:])
	return batches[len(batches)/2]
}

// measure times the disk that dir is on.
func (p *primitives) measure(dir string) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return errors.Join(p.timeCryptography(), p.timeSync(dir), p.timeDatagrams())
}

func (p *primitives) timeCryptography() error {
	key, text, room := make([]byte, 32), make([]byte, 64), make([]byte, 0, 128)
	private, mac := ed25519.NewKeyFromSeed(key), hmac.New(sha256.New, key)
	public, signature := private.Public().(ed25519.PublicKey), ed25519.Sign(private, text)
	block, err := aes.NewCipher(key)
	if err != nil {
		return err
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return err
	}
	p.Sign = each(1000, func() { ed25519.Sign(private, text) })
	p.Verify = each(1000, func() { ed25519.Verify(public, text, signature) })
	p.GCM = each(100_000, func() { gcm.Seal(room, key[:gcm.NonceSize()], text, nil) })
	p.HMAC = each(100_000, func() {
		mac.Reset()
		mac.Write(text)
		mac.Sum(room)
	})
	return nil
}

// timeSync overwrites one page, as an agent does.
func (p *primitives) timeSync(dir string) error {
	file, err := os.OpenFile(filepath.Join(dir, "sync"), os.O_WRONLY|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	var waits []time.Duration
	page := make([]byte, os.Getpagesize())
	p.Sync = each(100, func() {
		start := time.Now()
		_, failure := file.WriteAt(page, 0)
		waits, err = append(waits, time.Since(start)), errors.Join(err, failure)
	})
	slices.Sort(waits)
	p.SyncWait = waits[len(waits)/2]
	return errors.Join(err, file.Close())
}

func (p *primitives) timeDatagrams() error {
	const fan, rounds = 40, 300
	var sockets [fan]int
	var addresses [fan]unix.Sockaddr
	for i := range sockets {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer func() { _ = unix.Close(fd) }()
		if err = unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err == nil {
			addresses[i], err = unix.Getsockname(fd)
		}
		if sockets[i] = fd; err != nil {
			return err
		}
	}
	payload := make([]byte, 64)
	p.Warm = each(10_000, func() {
		_ = unix.Sendto(sockets[0], payload, 0, addresses[1])
		_, _ = unix.Read(sockets[1], payload)
	})
	received := make(chan time.Duration)
	for _, fd := range sockets {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			room, start := make([]byte, 64), threadTime()
			// An empty datagram ends it.
			for n := 1; n != 0; {
				n, _ = unix.Read(fd, room)
			}
			received <- threadTime() - start
		}()
	}
	var spent time.Duration
	for round := range rounds + 1 {
		if time.Sleep(3 * time.Millisecond); round == rounds {
			payload = nil
		}
		start := threadTime()
		for _, to := range addresses {
			_ = unix.Sendto(sockets[0], payload, 0, to)
		}
		spent += threadTime() - start
	}
	for range sockets {
		spent += <-received
	}
	p.Waking = spent / (fan * rounds)
	return nil
}
