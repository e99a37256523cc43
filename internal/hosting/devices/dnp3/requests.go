package dnp3

import (
	"bytes"
	"time"
)

// This file has what every outstation makes of a master's requests.

// operateWithin is how long a selected control stays so.
const operateWithin = 5 * time.Second

// inbox has the requests that come on a link, until that is lost or done is closed.
type inbox struct {
	requests chan []byte
	lost     chan error
	done     chan struct{}
}

func (l *link) listen() inbox {
	in := inbox{make(chan []byte), make(chan error, 1), make(chan struct{})}
	go func() {
		for {
			request, err := l.receive()
			if err != nil {
				in.lost <- err
				return
			}
			select {
			case in.requests <- request:
			case <-in.done:
				return
			}
		}
	}()
	return in
}

// selection has the operate request that would match a select.
type selection struct {
	operate []byte
	at      time.Time
}

func selectionBy(request []byte) selection {
	return selection{append([]byte{onlyFragment | (request[0]+1)&fragmentSequence, operate}, request[requestHeader:]...), time.Now()}
}

func (s selection) allows(request []byte) bool {
	return bytes.Equal(request, s.operate) && time.Since(s.at) < operateWithin
}

// confirmationOf is the request that confirms a fragment with some control byte.
func confirmationOf(control byte) []byte {
	return []byte{onlyFragment | control&(unsolicited|fragmentSequence), confirm}
}

func (h header) isClassOne() bool { return h.group == groupClass && h.variation == classOne }

func (h header) clearsRestart() bool {
	return h.group == groupIndications && h.first == restartIndex && h.last == restartIndex && h.objects[0].value == 0
}

// spans are the first and last of each run that a read asks for, of so many points.
func (h header) spans(points int) (spans [][2]int) {
	switch h.qualifier {
	case allPoints:
		return [][2]int{{0, points - 1}}
	case indexed8, indexed16:
		for _, o := range h.objects {
			spans = append(spans, [2]int{int(o.index), int(o.index)})
		}
	default:
		if h.count > 0 {
			spans = [][2]int{{h.first, h.first + h.count - 1}}
		}
	}
	return spans
}

// setStatus writes a control's into the fragment that has it.
func (o object) setStatus(status Status) { o.raw[len(o.raw)-1] = byte(status) }
