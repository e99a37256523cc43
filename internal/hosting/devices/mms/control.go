package mms

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	controlSuffix = "$Oper"
	controlValue  = "$ctlVal"
	// noChecks asks for neither synchronism nor interlocking, and bothChecks for both.
	noChecks, bothChecks = "\x06\x00", "\x06\xc0"
	// lastError names the variable that comes first in the report of a control that failed.
	lastError = "LastApplError"
)

// ControlModel is how a control is operated.
type ControlModel int64

// The models. With enhanced security the answer only accepts a control, and a report later says how it ended.
const (
	Direct ControlModel = 1 + iota
	Selected
	DirectEnhanced
	SelectedEnhanced
)

// IsControl reports whether the name is that of a control, such as GGIO1$CO$SPCSO1$Oper.
func (n Name) IsControl() bool {
	return strings.Contains(n.Item, "$CO$") && strings.HasSuffix(n.Item, controlSuffix)
}

// object names what a control's Oper is part of.
func (n Name) object() Name { return Name{n.Domain, strings.TrimSuffix(n.Item, controlSuffix)} }

// Operation is a control that is ready to be turned on. Either Operate or Cancel must follow.
type Operation struct {
	client  *Client
	control Name
	controlType
	number int64
	began  time.Time
	checks string
}

// Prepare changes nothing. It selects a control that needs it, which the server then holds for its sboTimeout.
func (c *Client) Prepare(control Name) (Operation, error) { return c.prepare(control, noChecks) }

// PrepareClosing is Prepare for a control that closes a switch, which the server is to check first.
func (c *Client) PrepareClosing(control Name) (Operation, error) {
	return c.prepare(control, bothChecks)
}

func (c *Client) prepare(control Name, checks string) (o Operation, err error) {
	c.operated++
	o = Operation{client: c, control: control, number: int64(c.operated), began: time.Now(), checks: checks}
	if o.controlType, err = c.typeOf(control); err != nil {
		return o, err
	}
	switch o.model {
	case Selected:
		var granted []Value
		if granted, err = c.fetch(control.object().member("SBO")); err == nil && granted[0].Data == "" {
			err = fmt.Errorf("selecting %s: %w", control, TemporarilyUnavailable)
		}
	case SelectedEnhanced:
		err = o.send(control.object().member("SBOw"), o.members)
	default:
	}
	return o, err
}

func (o Operation) request(members []member) element {
	request := nest(structure)
	for _, m := range members {
		request.AppendChild(memberValues[m](o))
	}
	return request
}

// send forgets a type that turns out to be wrong. The server may have been booting when it would not describe it.
func (o Operation) send(to Name, members []member) error {
	err := o.client.write(to, o.request(members))
	if errors.Is(err, TypeInconsistent) {
		delete(o.client.types, o.control)
	}
	return err
}

// sent reports whether a request that the server quotes is this one. Without a ctlNum, nothing tells it from an earlier.
func (o Operation) sent(quoted element) bool {
	at := slices.Index(o.members, numberMember)
	return at < 0 || number(child(quoted, at)) == o.number
}

// Selected reports whether the server holds a selection for it.
func (o Operation) Selected() bool { return o.model == Selected || o.model == SelectedEnhanced }

// Cancel gives up a selection, which would keep the next from being made.
func (o Operation) Cancel() error {
	if !o.Selected() {
		return nil
	}
	unchecked := slices.DeleteFunc(slices.Clone(o.members), func(m member) bool { return m.name == "Check" })
	return o.send(o.control.object().member("Cancel"), unchecked)
}

// Operate turns the control on, and waits for its end if the server will tell of that.
func (o Operation) Operate() error {
	c := o.client
	drain(c.endings)
	if err := o.send(o.control, o.members); err != nil || o.model < DirectEnhanced {
		return err
	}
	timeout := time.NewTimer(c.options.Timeout)
	defer timeout.Stop()
	for {
		select {
		case <-timeout.C:
			return fmt.Errorf("%w: %s was accepted, and has not ended", ErrUnusable, o.control)
		case e, open := <-c.endings:
			switch {
			case !open:
				return c.lost
			case e.control != o.control || !o.sent(e.request):
			case e.failed:
				return fmt.Errorf("%w: %s was accepted, and then failed", ErrUnusable, o.control)
			default:
				return nil
			}
		}
	}
}

// ending is a command termination.
type ending struct {
	control Name
	request element
	failed  bool
}

// endingOf reads a report whose last variable is a control. One that failed has its error before that.
func endingOf(pdu element) (ending, bool) {
	report := find(pdu, serviceReport)
	variables, values := children(child(report, 0)), children(child(report, 1))
	if len(variables) == 0 || len(variables) != len(values) {
		return ending{}, false
	}
	last := len(variables) - 1
	e := ending{control: decodeName(find(variables[last], 0xa0)), request: values[last], failed: last > 0}
	return e, e.control.IsControl()
}
