package dnp3

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

var errMalformed = errors.New("malformed DNP3 message")

// A frame is a header of 8 bytes and then blocks of data, each followed by a checksum.
const (
	frameStart   = "\x05\x64"
	headerSize   = 8
	countedBytes = 5 // of the header, in a frame's length
	blockSize    = 16
	checksumSize = 2

	// Bits of a frame's control byte.
	fromMaster   = 0x80
	primary      = 0x40
	linkFunction = 0x0f

	// What a primary frame asks, and what a secondary one answers.
	resetLink       = 0
	testLink        = 2
	confirmedData   = 3
	unconfirmedData = 4
	askLinkStatus   = 9
	linkAcknowledge = 0
	linkStatus      = 11

	// LastAddress is the highest address of a station. Those above are reserved, or for broadcasts.
	LastAddress = 0xffef
)

// A frame's data is one segment of a fragment, behind a byte that numbers it.
const (
	lastSegment     = 0x80
	firstSegment    = 0x40
	segmentSequence = 0x3f
	segmentSize     = 249
	maxFragment     = 2048
)

// remainders has the checksum's remainder for each byte.
var remainders = func() (table [256]uint16) {
	const reversedPolynomial = 0xa6bc
	for c := range table {
		sum := uint16(c)
		for range 8 {
			sum = sum>>1 ^ (sum&1)*reversedPolynomial
		}
		table[c] = sum
	}
	return table
}()

func checksum(b []byte) uint16 {
	var sum uint16
	for _, c := range b {
		sum = sum>>8 ^ remainders[byte(sum)^c]
	}
	return ^sum
}

type frame struct {
	control  byte
	to, from uint16
	data     []byte
}

func appendBlock(b, block []byte) []byte {
	return binary.LittleEndian.AppendUint16(append(b, block...), checksum(block))
}

func (f frame) appendTo(b []byte) []byte {
	header := append(append(make([]byte, 0, headerSize), frameStart...), byte(countedBytes+len(f.data)), f.control)
	b = slices.Grow(b, headerSize+len(f.data)+(2+len(f.data)/blockSize)*checksumSize)
	b = appendBlock(b, binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(header, f.to), f.from))
	for block := range slices.Chunk(f.data, blockSize) {
		b = appendBlock(b, block)
	}
	return b
}

// readBlock returns one that is valid until the next read.
func readBlock(in *bufio.Reader, size int) ([]byte, error) {
	b, err := in.Peek(size + checksumSize)
	if err != nil {
		return nil, err
	}
	_, _ = in.Discard(len(b)) // it is in the buffer
	if binary.LittleEndian.Uint16(b[size:]) != checksum(b[:size]) {
		return nil, fmt.Errorf("%w: wrong checksum", errMalformed)
	}
	return b[:size], nil
}

func readFrame(in *bufio.Reader) (frame, error) {
	header, err := readBlock(in, headerSize)
	if err != nil {
		return frame{}, err
	}
	if string(header[:2]) != frameStart || header[2] < countedBytes {
		return frame{}, fmt.Errorf("%w: not a frame", errMalformed)
	}
	size := int(header[2]) - countedBytes
	f := frame{control: header[3], to: binary.LittleEndian.Uint16(header[4:]), from: binary.LittleEndian.Uint16(header[6:])}
	f.data = slices.Grow(f.data, size)
	for left := size; left > 0; left -= blockSize {
		block, err := readBlock(in, min(left, blockSize))
		if err != nil {
			return frame{}, err
		}
		f.data = append(f.data, block...)
	}
	return f, nil
}

// link carries whole fragments between two stations. One goroutine may receive while others send.
type link struct {
	in *bufio.Reader
	// direction is fromMaster at a master, and 0 at an outstation.
	direction byte

	mutex      sync.Mutex
	out, aside io.Writer
	// addressed says that own and peer are known. If not, the first frame gives them.
	addressed bool
	own, peer uint16
	sequence  byte
}

// unasked is where acknowledgements and confirmations go.
func (l *link) unasked() io.Writer {
	if l.aside != nil {
		return l.aside
	}
	return l.out
}

func (l *link) send(fragment []byte) error { return l.sendOn(l.out, fragment) }

func (l *link) sendOn(out io.Writer, fragment []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var frames []byte
	for start := 0; start < len(fragment); start += segmentSize {
		end, header := min(start+segmentSize, len(fragment)), l.sequence&segmentSequence
		l.sequence++
		if start == 0 {
			header |= firstSegment
		}
		if end == len(fragment) {
			header |= lastSegment
		}
		frames = frame{l.direction | primary | unconfirmedData, l.peer, l.own, append([]byte{header}, fragment[start:end]...)}.appendTo(frames)
	}
	_, err := out.Write(frames)
	return err
}

// admit gives a frame the answer that the link layer owes it, and returns its segment, if it has one for us.
func (l *link) admit(f frame) (segment []byte, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if f.control&(fromMaster|primary) != l.direction^fromMaster|primary || f.to > LastAddress {
		return nil, nil
	}
	if !l.addressed {
		l.addressed, l.own, l.peer = true, f.to, f.from
	}
	if f.to != l.own || f.from != l.peer {
		return nil, nil
	}
	answer := byte(linkAcknowledge)
	switch f.control & linkFunction {
	case unconfirmedData:
		return f.data, nil
	case confirmedData:
		segment = f.data
	case askLinkStatus:
		answer = linkStatus
	case resetLink, testLink:
	default:
		return nil, nil
	}
	_, err = l.unasked().Write(frame{control: l.direction | answer, to: l.peer, from: l.own}.appendTo(nil))
	return segment, err
}

// receive returns the next whole fragment, which has at least its control byte and its function.
func (l *link) receive() ([]byte, error) {
	var (
		fragment []byte
		begun    bool
		next     byte
	)
	for {
		f, err := readFrame(l.in)
		if err != nil {
			return nil, err
		}
		segment, err := l.admit(f)
		switch {
		case err != nil:
			return nil, err
		case len(segment) == 0:
			continue
		case segment[0]&firstSegment != 0:
			fragment, begun = nil, true
		case begun && (segment[0]+1)&segmentSequence == next:
			continue // its frame was repeated
		case !begun || segment[0]&segmentSequence != next:
			begun = false
			continue
		}
		fragment, next = append(fragment, segment[1:]...), (segment[0]+1)&segmentSequence
		last := segment[0]&lastSegment != 0
		if len(fragment) > maxFragment || last && len(fragment) < requestHeader {
			return nil, fmt.Errorf("%w: a fragment of %d bytes", errMalformed, len(fragment))
		}
		if last {
			return fragment, nil
		}
	}
}
