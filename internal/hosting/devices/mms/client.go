package mms

import (
	"errors"
	"fmt"
	"net"
	"time"
)

// Client is an association with one device, for one goroutine. After any error but an
// AccessError it can only be closed.
type Client struct {
	conn    net.Conn
	link    *association
	timeout time.Duration
	invoked uint16
}

// Dial opens an association. The timeout bounds that, and each later request.
func Dial(address string, timeout time.Duration) (*Client, error) {
	conn, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return nil, err
	}
	c := &Client{conn: conn, timeout: timeout}
	if err = conn.SetDeadline(time.Now().Add(timeout)); err == nil {
		c.link, err = associate(conn)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("associating: %w", err), conn.Close())
	}
	return c, nil
}

// Close drops the association.
func (c *Client) Close() error { return c.conn.Close() }

// Read reads variables in one request.
func (c *Client) Read(names ...Name) ([]Value, error) {
	response, err := c.call(serviceRead, nest(0xa1, variableList(names...)))
	if err != nil {
		return nil, err
	}
	results := children(find(response, 0xa1))
	if len(results) != len(names) {
		return nil, fmt.Errorf("%w: %d results for %d variables", errMalformed, len(results), len(names))
	}
	values := make([]Value, len(names))
	for i, result := range results {
		if values[i], err = decodeValue(result); err != nil {
			return nil, fmt.Errorf("reading %s: %w", names[i], err)
		}
	}
	return values, nil
}

// Write writes one variable.
func (c *Client) Write(name Name, value Value) error {
	response, err := c.call(serviceWrite, variableList(name), nest(0xa0, value.encode()))
	switch result := child(response, 0); {
	case err != nil:
		return err
	case is(result, writeSuccess):
		return nil
	case is(result, failure):
		return fmt.Errorf("writing %s: %w", name, AccessError(number(result)))
	}
	return fmt.Errorf("%w: no result of a write", errMalformed)
}

func (c *Client) call(service byte, arguments ...element) (element, error) {
	if err := c.conn.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return nil, err
	}
	c.invoked++
	id := int64(c.invoked)
	if err := c.link.sendPDU(nest(confirmedRequest, integer(tagInteger, id), nest(service, arguments...))); err != nil {
		return nil, err
	}
	for {
		switch pdu, err := c.link.receivePDU(); {
		case err != nil:
			return nil, err
		case is(pdu, unconfirmed): // a report that someone else enabled
		case is(pdu, confirmedResponse) && number(find(pdu, tagInteger)) == id:
			return find(pdu, service), nil
		default:
			return nil, fmt.Errorf("request %d was rejected, or answered out of turn (PDU %d)", id, pdu.Tag)
		}
	}
}
