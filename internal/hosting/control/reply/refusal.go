// Package reply has the words in which every part of the control room answers: refusals and their codes, the outcomes of orders, holds and notices.
package reply

import (
	"errors"
	"fmt"
)

// Code says why a request did not succeed. Programs rely on these, so none is ever renamed.
type Code string

// The codes. After the last six, an order may or may not have taken effect, and can be repeated.
const (
	NotFound         Code = "not_found"
	NotRecorded      Code = "not_recorded"
	NotGoverned      Code = "not_governed"
	BadRequest       Code = "bad_request"
	HasDevice        Code = "has_device"
	NotTaken         Code = "not_taken"
	Superseded       Code = "superseded"
	Late             Code = "late"
	TransferRefused  Code = "transfer_refused"
	TransferConflict Code = "transfer_conflict"
	TransferUnknown  Code = "transfer_unknown"
	TransferDeclined Code = "transfer_declined"
	NoSuchMode       Code = "no_such_mode"
	ModeRefused      Code = "mode_refused"
	FallsShort       Code = "falls_short"
	ModeUnknown      Code = "mode_unknown"
	BypassRefused    Code = "bypass_refused"
	Shed             Code = "shed"
	TooManyHolds     Code = "too_many_holds"
	WhichHold        Code = "which_hold"
	AnothersHold     Code = "anothers_hold"
	AnothersOrder    Code = "anothers_order"
	WhichOrder       Code = "which_order"
	TooManyOrders    Code = "too_many_orders"
	ClockBehind      Code = "clock_behind"
	NotFinished      Code = "not_finished"
	NotBegun         Code = "not_begun"
	Unreachable      Code = "unreachable"
	NotSaved         Code = "not_saved"
	NotPermitted     Code = "not_permitted"
	NotCertified     Code = "not_certified"
)

// Refusal is an error with a code.
type Refusal struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Zones has each zone's outcome of an order for a mode, or of one about a hold that only some may have taken.
	Zones []Ordered `json:"zones,omitempty"`
	// Holds are those that stand in the way of an order about a hold.
	Holds []Hold `json:"hold_list,omitempty"`
}

func (r *Refusal) Error() string { return r.Message + " (" + string(r.Code) + ")" }

// Refuse returns a Refusal.
func Refuse(code Code, format string, args ...any) error {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, args...)}
}

// CodeOf is empty unless an error is a Refusal.
func CodeOf(err error) Code {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Code
	}
	return ""
}

// Adding puts a sentence at the end of a refusal.
func Adding(err error, sentence string) error {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		refusal.Message += ". " + sentence
	}
	return err
}
