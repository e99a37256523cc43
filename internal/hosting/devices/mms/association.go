package mms

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// ISO 8327 session units and parameters.
const (
	sessionConnect  = 13
	sessionAccept   = 14
	sessionUserData = 0xc1
	// sessionOptions asks for version 2 and full duplex.
	sessionOptions = "\x05\x06\x13\x01\x00\x16\x01\x02\x14\x02\x00\x02"
	// sessionData is an empty give-tokens unit and then a data-transfer unit.
	sessionData = "\x01\x00\x01\x00"

	callingSession = "\x33\x02\x00\x01"
	calledSession  = 0x34
)

// Object identifiers, encoded.
const (
	syntaxACSE     = "\x52\x01\x00\x01"     // 2.2.1.0.1
	syntaxMMS      = "\x28\xca\x22\x02\x01" // 1.0.9506.2.1
	contextMMS     = "\x28\xca\x22\x02\x03" // 1.0.9506.2.3
	basicEncoding  = "\x51\x01"             // 2.1.1
	byPassword     = "\x52\x03\x01"         // 2.2.3.1
	callingTitle   = "\x29\x01\x87\x67"     // 1.1.1.999
	usualQualifier = 12
)

// ISO 8823 presentation and ISO 8650 association control (ACSE).
const (
	normalMode           = 0xa2
	contextDefinitions   = 0xa4
	contextResults       = 0xa5
	userData             = 0x61
	singleType           = 0xa0
	presentationSelector = "\x00\x00\x00\x01"

	associateRequest  = 0x60
	associateResponse = 0x61
	userInformation   = 0xbe
	authentication    = 0xac

	initiateRequest  = 0xa8
	initiateResponse = 0xa9
)

// Address picks out a server within a device.
type Address struct {
	// Transport, Session and Presentation are the selectors of those layers.
	Transport, Session, Presentation []byte
	// Title is the application's, as an encoded object identifier.
	Title     []byte
	Qualifier int64
	// Password is sent in the clear, unless it is empty.
	Password string
}

// UsualAddress is the one that most devices answer at. Its title is 1.1.1.999.1.
func UsualAddress() Address {
	return Address{
		Transport: []byte{0, 1}, Session: []byte{0, 1}, Presentation: []byte(presentationSelector),
		Title: []byte(callingTitle + "\x01"), Qualifier: usualQualifier,
	}
}

// association is an open MMS association, from either end.
type association struct {
	*transport
	// context is the presentation context that carries MMS; the caller chooses its number.
	context int64
	// size is the longest MMS message that the peer takes.
	size int
}

// initiate proposes or grants the limits of an association.
func initiate(tag byte, messageSize int64) element {
	return nest(tag,
		integer(0x80, messageSize),
		integer(0x81, 1), integer(0x82, 1), // requests outstanding, each way
		integer(0x83, 5), // depth of structures
		nest(0xa4,
			integer(0x80, 1),         // version
			octets(0x81, 5, 0xf1, 0), // arrays, structures, named variables, alternate access, lists
			// getNameList, identify, read, write, the attributes of variables and of lists, reports and conclude
			octets(0x82, 3, 0x6e, 0x08, 0, 0, 0, 0, 0, 0, 0, 0x01, 0x10)))
}

func presented(context int64, value element) element {
	return nest(userData, nest(tagSequence, integer(tagInteger, context), nest(singleType, value)))
}

func carried(context int64, value element) element {
	return nest(userInformation, nest(tagExternal, integer(tagInteger, context), nest(singleType, value)))
}

// sendHandshake wraps presentation parameters in a session unit.
func (t *transport) sendHandshake(unit byte, selectors []byte, parameters ...element) error {
	data := nest(tagSet, nest(0xa0, integer(0x80, 1)), nest(normalMode, parameters...)).Bytes()
	return t.send(appendParameter(nil, unit, appendParameter(append([]byte(sessionOptions), selectors...), sessionUserData, data)))
}

// receiveHandshake returns the presentation parameters in a session unit.
func (t *transport) receiveHandshake(unit byte) (element, error) {
	message, err := t.receive()
	if err != nil {
		return nil, err
	}
	data := parameter(parameter(message, unit), sessionUserData)
	if data == nil {
		return nil, errors.New("no session was opened")
	}
	set, err := decode(data)
	return find(set, normalMode), err
}

func associate(stream io.ReadWriter, at Address) (*association, error) {
	const acse, mms = 1, 3
	t := newTransport(stream)
	if err := t.connect(at.Transport); err != nil {
		return nil, err
	}
	define := func(context int64, syntax string) element {
		return nest(tagSequence, integer(tagInteger, context), text(tagOID, syntax), nest(tagSequence, text(tagOID, basicEncoding)))
	}
	request := nest(associateRequest,
		nest(0xa1, text(tagOID, contextMMS)),
		nest(0xa2, octets(tagOID, at.Title...)), nest(0xa3, integer(tagInteger, at.Qualifier)),
		nest(0xa6, text(tagOID, callingTitle)), nest(0xa7, integer(tagInteger, usualQualifier)))
	if at.Password != "" {
		request.AppendChild(octets(0x8a, 7, 0x80)) // authentication is required
		request.AppendChild(text(0x8b, byPassword))
		request.AppendChild(nest(authentication, text(0x80, at.Password)))
	}
	request.AppendChild(carried(mms, initiate(initiateRequest, maxMessage)))
	err := t.sendHandshake(sessionConnect, appendParameter([]byte(callingSession), calledSession, at.Session),
		text(0x81, presentationSelector), octets(0x82, at.Presentation...),
		nest(contextDefinitions, define(acse, syntaxACSE), define(mms, syntaxMMS)),
		presented(acse, request))
	if err != nil {
		return nil, err
	}
	parameters, err := t.receiveHandshake(sessionAccept)
	if err != nil {
		return nil, err
	}
	response := find(parameters, userData, tagSequence, singleType, associateResponse)
	if result := number(find(response, 0xa2, tagInteger)); result != 0 {
		return nil, fmt.Errorf("association rejected with result %d", result)
	}
	granted := find(response, userInformation, tagExternal, singleType, initiateResponse)
	if granted == nil {
		return nil, errors.New("MMS initiate refused")
	}
	return &association{t, mms, agreedSize(granted)}, nil
}

func agreedSize(initiation element) int {
	if proposed := number(find(initiation, 0x80)); proposed > 0 {
		return int(min(maxMessage, proposed))
	}
	return maxMessage
}

func acceptAssociation(stream io.ReadWriter, password string) (*association, error) {
	t := newTransport(stream)
	if err := t.accept(); err != nil {
		return nil, err
	}
	parameters, err := t.receiveHandshake(sessionConnect)
	if err != nil {
		return nil, err
	}
	definitions := children(find(parameters, contextDefinitions))
	contexts := map[string]int64{}
	for _, d := range definitions {
		contexts[string(content(find(d, tagOID)))] = number(find(d, tagInteger))
	}
	acse, mms := contexts[syntaxACSE], contexts[syntaxMMS]
	associating := find(parameters, userData, tagSequence, singleType, associateRequest)
	if password != "" && string(content(find(associating, authentication, 0x80))) != password {
		return nil, errors.New("wrong password")
	}
	request := find(associating, userInformation, tagExternal, singleType, initiateRequest)
	if len(definitions) != 2 || acse <= 0 || mms <= 0 || request == nil {
		return nil, errors.New("not an MMS association")
	}
	size := agreedSize(request)
	accepted := nest(tagSequence, integer(0x80, 0), text(0x81, basicEncoding))
	response := nest(associateResponse,
		nest(0xa1, text(tagOID, contextMMS)),
		nest(0xa2, integer(tagInteger, 0)),             // accepted
		nest(0xa3, nest(0xa1, integer(tagInteger, 0))), // by the user, with no diagnostic
		carried(mms, initiate(initiateResponse, int64(size))))
	return &association{t, mms, size}, t.sendHandshake(sessionAccept, appendParameter(nil, calledSession, UsualAddress().Session),
		text(0x83, presentationSelector), nest(contextResults, accepted, accepted), presented(acse, response))
}

func (a *association) sendPDU(pdu element) error {
	return a.send(append([]byte(sessionData), presented(a.context, pdu).Bytes()...))
}

// receivePDU returns io.EOF once the peer releases or aborts the session.
func (a *association) receivePDU() (element, error) {
	message, err := a.receive()
	if err != nil {
		return nil, err
	}
	data, ok := bytes.CutPrefix(message, []byte(sessionData))
	if !ok {
		return nil, io.EOF
	}
	value, err := decode(data)
	if err != nil {
		return nil, err
	}
	pdu := child(find(value, tagSequence, singleType), 0)
	if pdu == nil {
		return nil, fmt.Errorf("%w: no MMS PDU", errMalformed)
	}
	return pdu, nil
}
