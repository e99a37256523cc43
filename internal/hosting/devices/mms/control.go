package mms

import (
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
	// numberAt is the place of ctlNum in a control's request.
	numberAt = 2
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

func (c *Client) model(control Name) (ControlModel, error) {
	if model, known := c.models[control]; known {
		return model, nil
	}
	name := Name{control.Domain, strings.Replace(control.object().Item, "$CO$", "$CF$", 1)}.member("ctlModel")
	values, err := c.fetch(name)
	if err != nil {
		return 0, err
	}
	model := ControlModel(values[0].N)
	if model < Direct || model > SelectedEnhanced {
		return 0, fmt.Errorf("%w: %s is %d, so it cannot be operated", ErrUnusable, name, model)
	}
	c.models[control] = model
	return model, nil
}

// Operation is a control that is ready to be turned on. Either Operate or Cancel must follow.
type Operation struct {
	client  *Client
	control Name
	model   ControlModel
	number  int64
	began   time.Time
	checks  string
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
	if o.model, err = c.model(control); err != nil {
		return o, err
	}
	switch o.model {
	case Selected:
		var granted []Value
		if granted, err = c.fetch(control.object().member("SBO")); err == nil && granted[0].Data == "" {
			err = fmt.Errorf("selecting %s: %w", control, TemporarilyUnavailable)
		}
	case SelectedEnhanced:
		err = c.write(control.object().member("SBOw"), o.request(text(byte(Bits), o.checks)))
	default:
	}
	return o, err
}

func (o Operation) request(checks ...element) element {
	const automaticBay = 4
	return nest(structure, slices.Concat([]element{
		integer(byte(Boolean), 1),
		nest(structure, integer(byte(Integer), automaticBay), text(byte(Octets), "epochrelay")),
		integer(byte(Unsigned), o.number),
		Value{Type: Time, N: o.began.Unix()}.encode(),
		integer(byte(Boolean), 0), // not a test
	}, checks)...)
}

// Selected reports whether the server holds a selection for it.
func (o Operation) Selected() bool { return o.model == Selected || o.model == SelectedEnhanced }

// Cancel gives up a selection, which would keep the next from being made.
func (o Operation) Cancel() error {
	if !o.Selected() {
		return nil
	}
	return o.client.write(o.control.object().member("Cancel"), o.request())
}

// Operate turns the control on, and waits for its end if the server will tell of that.
func (o Operation) Operate() error {
	c := o.client
	drain(c.endings)
	if err := c.write(o.control, o.request(text(byte(Bits), o.checks))); err != nil || o.model < DirectEnhanced {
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
			case e.control != o.control || e.number != o.number:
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
	number  int64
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
	e := ending{control: decodeName(find(variables[last], 0xa0)), number: number(child(values[last], numberAt)), failed: last > 0}
	return e, e.control.IsControl()
}
