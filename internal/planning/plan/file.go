package plan

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files"
)

// FileName is what a plan is called in an output directory.
//
// The file is gzipped JSON Lines: a header, then a line for each zone. Each line is a gzip
// member of its own and the header gives their sizes, so zones can be read side by side.
const FileName = "plan.jsonl.gz"

// GridFileName is what the grid that it was proven for is called beside it.
const GridFileName = "plan.grid.toml"

type header struct {
	Version    int    `json:"version"`
	Digest     string `json:"digest"`
	Grid       string `json:"grid,omitempty"`
	Scheme     string `json:"scheme,omitempty"`
	EveryGroup bool   `json:"every_group,omitempty"`
	Sites      []Site `json:"sites"`
	// Proof is that of every zone but the Outdated ones.
	Proof    int   `json:"proof,omitempty"`
	Outdated []int `json:"outdated,omitempty"`
	// ZoneDigests are the SHA-256 of each zone's line, and ZoneBytes its compressed size.
	ZoneDigests []string `json:"zone_digests"`
	ZoneBytes   []int64  `json:"zone_bytes,omitempty"`
}

func sum(line []byte) string {
	digest := sha256.Sum256(line)
	return hex.EncodeToString(digest[:])
}

// digest covers the content, and not how it was compressed.
func (h header) digest() string {
	h.Digest, h.Grid, h.Scheme, h.EveryGroup, h.ZoneBytes = "", "", "", false, nil
	h.Proof, h.Outdated = 0, nil
	line, _ := json.Marshal(h) // strings and integers cannot fail
	return sum(line)
}

func eachZone(count int, do func(zone int) error) error {
	workers, failed := errgroup.WithContext(context.Background())
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for zone := 0; zone < count && failed.Err() == nil; zone++ {
		workers.Go(func() error { return do(zone) })
	}
	return workers.Wait()
}

// encode hands each zone's line to use, and returns the header.
func (p *Plan) encode(use func(zone int, line []byte)) (header, error) {
	h := header{Version: Version, Grid: p.Grid, Scheme: p.Scheme, EveryGroup: p.EveryGroup, Sites: p.Sites, ZoneDigests: make([]string, len(p.Zones))}
	err := eachZone(len(p.Zones), func(zone int) error {
		line, err := json.Marshal(p.Zones[zone])
		if err != nil {
			return fmt.Errorf("zone %d: %w", zone, err)
		}
		line = append(line, '\n')
		h.ZoneDigests[zone] = sum(line)
		use(zone, line)
		return nil
	})
	h.Digest = h.digest()
	return h, err
}

// Seal validates the plan and sets its version and digest. Call it again after any change.
func (p *Plan) Seal() error {
	if err := p.Validate(); err != nil {
		return err
	}
	h, err := p.encode(func(int, []byte) {})
	p.Version, p.Digest = h.Version, h.Digest
	return err
}

// compressors are kept, since making one costs more than compressing a zone.
var compressors = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return w
}}

func compress(line []byte) []byte {
	var member bytes.Buffer
	w, _ := compressors.Get().(*gzip.Writer)
	defer compressors.Put(w)
	w.Reset(&member)
	_, _ = w.Write(line) // a buffer cannot fail
	_ = w.Close()
	return member.Bytes()
}

// Save writes a sealed plan. An older file stays whole until the new one replaces it.
func (p *Plan) Save(path string) error {
	stored, err := p.Stored()
	if err != nil {
		return err
	}
	return files.Replace(path, stored, files.Public)
}

// Stored is the file of a sealed plan.
func (p *Plan) Stored() ([]byte, error) {
	members := make([][]byte, 1+len(p.Zones))
	h, err := p.encode(func(zone int, line []byte) { members[1+zone] = compress(line) })
	if err != nil {
		return nil, err
	}
	if h.Digest != p.Digest {
		return nil, errors.New("the plan has changed since it was sealed")
	}
	for z, zone := range p.Zones {
		if zone.Outdated {
			h.Outdated = append(h.Outdated, z)
		} else {
			h.Proof = Proof
		}
	}
	if h.Proof == 0 {
		h.Outdated = nil
	}
	for _, member := range members[1:] {
		h.ZoneBytes = append(h.ZoneBytes, int64(len(member)))
	}
	line, _ := json.Marshal(h) // strings and integers cannot fail
	members[0] = compress(append(line, '\n'))
	return bytes.Join(members, nil), nil
}

// Load reads a whole plan, and checks its version, digest and indices.
func Load(path string) (*Plan, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	p, err := read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

// inflate reads one gzip member and leaves r just past it.
func inflate(r *bufio.Reader) ([]byte, error) {
	var line bytes.Buffer
	err := files.Unpack(&line, r, files.MaxBytes)
	return line.Bytes(), err
}

func readHeader(file *os.File) (h header, end int64, err error) {
	buffered := bufio.NewReader(file)
	line, err := inflate(buffered)
	if err == nil {
		err = files.DecodeJSON(line, &h)
	}
	switch {
	case err != nil && (h.Version == 0 || h.Version == Version):
		return h, 0, fmt.Errorf("not a plan file: %w", err)
	case h.Version != Version:
		return h, 0, fmt.Errorf("plan version %d, but this program reads version %d: plan again", h.Version, Version)
	case h.Digest != h.digest() || len(h.ZoneBytes) != len(h.ZoneDigests):
		return h, 0, errors.New("the header does not match its digest")
	}
	end, err = file.Seek(0, io.SeekCurrent)
	return h, end - int64(buffered.Buffered()), err
}

func read(file *os.File) (*Plan, error) {
	h, offset, err := readHeader(file)
	if err != nil {
		return nil, err
	}
	members := make([]io.Reader, len(h.ZoneBytes))
	for zone, size := range h.ZoneBytes {
		members[zone] = io.NewSectionReader(file, offset, size)
		offset += size
	}
	p := &Plan{Version: h.Version, Digest: h.Digest, Grid: h.Grid, Scheme: h.Scheme, EveryGroup: h.EveryGroup, Sites: h.Sites, Zones: make([]*Zone, len(members))}
	err = eachZone(len(members), func(zone int) error {
		line, err := inflate(bufio.NewReader(members[zone]))
		if err != nil {
			return fmt.Errorf("zone %d: %w", zone, err)
		}
		if sum(line) != h.ZoneDigests[zone] {
			return fmt.Errorf("zone %d does not match its digest", zone)
		}
		p.Zones[zone] = new(Zone)
		if err := files.DecodeJSON(line, p.Zones[zone]); err != nil {
			return fmt.Errorf("zone %d: %w", zone, err)
		}
		p.Zones[zone].Outdated = h.Proof < Proof || slices.Contains(h.Outdated, zone)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return p, p.Validate()
}
