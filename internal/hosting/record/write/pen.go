package write

import (
	"encoding/json"
	"io"
	"os"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// usualLine is a little longer than a relay's word, which most lines are.
const usualLine = 320

// pen writes the lines that follow one header. It keeps the key that the header names.
type pen struct {
	zone  int
	name  string
	key   *keys.Signer
	chain record.Chain
	// written counts their bytes.
	written int
	// end is the file's size after them.
	end int64
}

// newPen names the agent's present key in a header.
func newPen(s record.Settings, name string, head *record.Header) pen {
	p := pen{zone: s.Zone, name: name}
	if s.Signer != nil {
		p.key = s.Signer()
		head.Signer = &record.Signer{Agent: p.key.ID, Key: p.key.Point()}
	}
	return p
}

// appendLines seals each entry for its place at the file's end, and signs the last.
func (p *pen) appendLines(file *os.File, entries []record.Entry) error {
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	text := make([]byte, 0, usualLine*len(entries))
	if entries[0].Header != nil {
		text = append(text, '\n') // ends a line that a crash tore
	}
	for i := range entries {
		object, err := json.Marshal(&entries[i])
		if err != nil {
			return err
		}
		l := &record.Line{Entry: &entries[i], Body: object[:len(object)-len("}")]}
		if l.Header == nil {
			p.chain.Add(l)
		}
		if i == len(entries)-1 && p.key != nil {
			l.Signature = new(p.key.Sign(p.chain.Statement(p.zone, p.name)))
		}
		text = append(text, l.Text(end+int64(len(text)))...)
	}
	p.written, p.end = p.written+len(text), end+int64(len(text))
	_, err = file.Write(text)
	return err
}
