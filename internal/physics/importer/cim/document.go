package cim

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/ianaindex"

	"github.com/epochrelay/epochrelay/internal/files"
)

const rdf = "http://www.w3.org/1999/02/22-rdf-syntax-ns#"

// The model must be one file of up to 64 MiB, 500,000 objects and 4 million tags, nested at most 12 deep. A tag with its text may have
// 1 MiB. A file with a `DOCTYPE` is refused, so no entity is expanded or fetched.
//
//reference:cim What is refused
const (
	mostObjects  = 500_000
	mostDepth    = 12
	mostTags     = 4_000_000
	mostTagBytes = 1 << 20
)

// document is the objects of an RDF/XML file, and what is wrong with them.
type document struct {
	path     string
	objects  []*object
	byID     map[string]*object
	problems files.Problems
	// item leaves out the equipment that is being read, and flawed says that it has had its error.
	item   string
	flawed bool
}

func readDocument(path string) (*document, error) {
	text, err := files.ReadText(path)
	if err != nil {
		return nil, err
	}
	if err := screenTags(text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	p := parser{document: &document{path: path, byID: map[string]*object{}}, decoder: xml.NewDecoder(strings.NewReader(text))}
	p.decoder.CharsetReader = decoded
	if err := p.parse(); err != nil {
		if syntax, isSyntax := errors.AsType[*xml.SyntaxError](err); isSyntax {
			err = fmt.Errorf("this is not whole XML: %.200s", syntax.Msg)
		}
		return nil, fmt.Errorf("%s:%d: %w", path, p.line(), err)
	}
	p.link()
	return p.document, nil
}

// screenTags refuses at once what would take the decoder many seconds, or gigabytes.
func screenTags(text string) error {
	if strings.Count(text, "<") > mostTags {
		return fmt.Errorf("more tags than the limit of %d", mostTags)
	}
	for tag := range strings.SplitSeq(text, "<") {
		if len(tag) > mostTagBytes {
			return fmt.Errorf("a tag or a text is longer than the limit of %d MiB: %.40q", mostTagBytes>>20, tag)
		}
	}
	return nil
}

func decoded(charset string, text io.Reader) (io.Reader, error) {
	if strings.HasPrefix(strings.ToLower(charset), "utf") { // its byte-order mark has been followed already
		return text, nil
	}
	encoding, err := ianaindex.IANA.Encoding(charset)
	if err != nil || encoding == nil {
		return nil, errors.New("save the file as UTF-8")
	}
	return encoding.NewDecoder().Reader(text), nil
}

// parser follows the three levels of a file: its root, an object, and one of the object's properties.
type parser struct {
	*document
	decoder  *xml.Decoder
	depth    int
	object   *object
	property *property
	text     []byte
}

const rootDepth, objectDepth, propertyDepth = 1, 2, 3

func (p *parser) line() int {
	line, _ := p.decoder.InputPos()
	return line
}

func (p *parser) parse() error {
	for {
		token, err := p.decoder.Token()
		switch token := token.(type) {
		case xml.Directive:
			err = errors.New("a DOCTYPE or an entity is not read; take it out")
		case xml.StartElement:
			p.depth++
			err = p.start(token)
		case xml.CharData:
			if p.depth >= propertyDepth {
				p.text = append(p.text, token...)
			}
		case xml.EndElement:
			if p.depth == propertyDepth {
				p.property.value = cmp.Or(p.property.value, strings.TrimSpace(string(p.text)))
				p.object.add(p.property)
			}
			p.depth--
		}
		switch {
		case errors.Is(err, io.EOF) && len(p.objects) == 0:
			return errors.New("there is no CIM object in this file")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

func (p *parser) start(element xml.StartElement) error {
	id := cmp.Or(attribute(element, "about"), attribute(element, "ID"))
	switch {
	case p.depth == rootDepth && element.Name != xml.Name{Space: rdf, Local: "RDF"}:
		return fmt.Errorf("expected CIM's rdf:RDF, and not <%.40s>", element.Name.Local)
	case p.depth == objectDepth:
		return p.startObject(element.Name.Local, identifier(id))
	case p.depth == propertyDepth:
		p.property, p.text = &property{name: element.Name.Local, line: p.line()}, p.text[:0]
		resource := attribute(element, "resource")
		if _, kind, isKind := strings.Cut(resource, "#"); isKind && strings.HasPrefix(resource, "http") && strings.Contains(kind, ".") {
			p.property.value = afterDot(kind)
		} else if resource != "" {
			p.property.value, p.property.isReference = identifier(resource), true
		}
	case p.depth > mostDepth:
		return fmt.Errorf("nested deeper than the limit of %d", mostDepth)
	case p.depth > propertyDepth && id != "":
		return errors.New("an object within another is not read; each must lie directly in rdf:RDF")
	case p.depth > propertyDepth && strings.HasSuffix(strings.ToLower(element.Name.Local), "multiplier"):
		p.property.hasMultiplier = p.property.hasMultiplier || afterDot(attribute(element, "resource")) != "none"
	}
	return nil
}

// startObject begins an object, or goes on with one that the file gives in several pieces.
func (p *parser) startObject(class, id string) error {
	p.object = p.byID[id]
	switch {
	case id == "":
		return fmt.Errorf("this %.40s has no rdf:about or rdf:ID", class)
	case p.object != nil && p.object.class != class:
		return fmt.Errorf("this %.40s has the identifier of the %.40s on line %d", class, p.object.class, p.object.line)
	case p.object != nil:
	case len(p.objects) == mostObjects:
		return fmt.Errorf("more objects than the limit of %d", mostObjects)
	default:
		p.object = &object{document: p.document, class: class, id: id, line: p.line(), values: map[string]*property{}}
		p.byID[id], p.objects = p.object, append(p.objects, p.object)
	}
	return nil
}

func attribute(element xml.StartElement, name string) string {
	for _, a := range element.Attr {
		if a.Name == (xml.Name{Space: rdf, Local: name}) {
			return strings.TrimSpace(a.Value)
		}
	}
	return ""
}

// identifier is the same for urn:uuid:X, #_X and _X.
func identifier(text string) string {
	text = strings.TrimPrefix(text[strings.LastIndex(text, "#")+1:], "urn:uuid:")
	return strings.TrimPrefix(text, "_")
}

func afterDot(name string) string { return name[strings.LastIndex(name, ".")+1:] }

// link joins objects both ways, since a file may state an association at either end.
func (d *document) link() {
	joined := map[[2]*object]bool{}
	join := func(from, to *object) {
		if from.links == nil {
			from.links = map[string][]*object{}
		}
		if pair := [2]*object{from, to}; !joined[pair] {
			joined[pair], from.links[to.class] = true, append(from.links[to.class], to)
		}
	}
	for _, o := range d.objects {
		for _, reference := range o.references {
			if other := d.byID[reference.value]; other != nil {
				join(o, other)
				join(other, o)
			}
		}
	}
}
