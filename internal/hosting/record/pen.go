package record

import (
	"encoding/json"
	"io"
	"os"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
)

// pen writes the lines that follow one header. It keeps the key that the header names.
type pen struct {
	zone  int
	name  string
	key   *keys.Signer
	chain chain
	// written counts their bytes.
	written int
}

// newPen names the agent's present key in a header.
func (s Settings) newPen(name string, head *header) pen {
	p := pen{zone: s.Zone, name: name}
	if s.Signer != nil {
		p.key = s.Signer()
		head.Signer = &signer{p.key.ID, p.key.Point()}
	}
	return p
}

// appendLines seals each entry for its place at the file's end, and signs the last.
func (p *pen) appendLines(file *os.File, entries []entry) error {
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	var text []byte
	if entries[0].Header != nil {
		text = []byte("\n") // ends a line that a crash tore
	}
	for i := range entries {
		object, err := json.Marshal(&entries[i])
		if err != nil {
			return err
		}
		l := &line{entry: &entries[i], body: object[:len(object)-len("}")]}
		if l.Header == nil {
			p.chain.add(l)
		}
		if i == len(entries)-1 && p.key != nil {
			l.signature = new(p.key.Sign(p.chain.statement(p.zone, p.name)))
		}
		text = append(text, l.text(end+int64(len(text)))...)
	}
	p.written += len(text)
	_, err = file.Write(text)
	return err
}
